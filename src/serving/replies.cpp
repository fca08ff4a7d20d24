#include "serving/replies.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "base/testing.h"

namespace quorate::serving {
namespace {

// A read counts as a write if one follows it. The client would retry a refused read, and the retry could then
// see a write that it had sent afterwards.
std::vector<Reply> with_reads_before_writes_doubted(std::span<const Reply> held) {
  std::vector<Reply> replies(held.begin(), held.end());
  absl::flat_hash_set<Slot> written;
  for (Reply& reply : std::views::reverse(replies)) {
    if (reply.kind == Reply::Kind::kWrite) written.insert(reply.slot);
    if (reply.kind == Reply::Kind::kRead && written.contains(reply.slot)) reply.kind = Reply::Kind::kWrite;
  }
  return replies;
}

}  // namespace

void Replies::hold_messages(const Barrier& barrier, std::size_t bytes, std::function<void(bool send)> end) {
  if (progress_.passes(barrier) || QUORATE_BROKEN("S1_message")) return end(true);
  latest_ = latest_.joined(barrier);
  messages_.push_back({barrier, bytes, std::move(end)});
  message_bytes_ += bytes;
}

void Replies::release(const replication::Progress& progress, Instant now) {
  const replication::Progress before = std::exchange(progress_, progress);
  send_messages();
  if (progress.durable != before.durable) release_among(for_disk_, now);
  if (progress.confirmed != before.confirmed) release_among(for_round_, now);
}

void Replies::send_messages() {
  for (; !messages_.empty() && progress_.passes(messages_.front().barrier); messages_.pop_front()) {
    message_bytes_ -= messages_.front().bytes;
    messages_.front().end(true);
    ++messages_ended_;
  }
}

void Replies::release_among(std::vector<Waiting>& clients, Instant now) {
  visited_.swap(clients);
  for (const auto& [client, barrier] : visited_)
    progress_.passes(barrier) ? release_oldest(*client, now) : await(*client, barrier);
  visited_.clear();
}

void Replies::release_oldest(Client& client, Instant now) {
  std::size_t count = 0;
  std::size_t size = 0;
  for (const Reply& reply : client.held_.all()) {
    if (!progress_.passes(reply.barrier)) {
      await(client, reply.barrier);
      break;
    }
    ++count;
    size += reply.size;
    if (reply.kind != Reply::Kind::kFree) stats_.confirmation_wait.add(now - reply.since);
  }
  client.held_.remove(count);
  client.let_go(size);
}

void Replies::abandon(const std::function<Refusal(Client&, std::optional<Slot>)>& refuse) {
  const std::deque<Messages> dropped = std::exchange(messages_, {});
  messages_ended_ += dropped.size();
  message_bytes_ = 0;
  latest_ = {};
  std::vector<Waiting> all = std::exchange(for_disk_, {});
  std::ranges::copy(std::exchange(for_round_, {}), std::back_inserter(all));
  for (const auto& [client, barrier] : all) {
    std::vector<Verdict> verdicts;
    for (const Reply& reply : with_reads_before_writes_doubted(client->held_.all())) {
      const auto slot = reply.slot == Reply::kNoSlot ? std::nullopt : std::optional(reply.slot);
      Verdict& verdict = verdicts.emplace_back(Verdict{reply.size});
      if (reply.kind == Reply::Kind::kWrite && !QUORATE_BROKEN("S6_redirect")) {
        ++stats_.in_doubt;
        client->doubted = true;
        verdict.instead = {resp::Reason::kUnconfirmedWrite, slot};
      } else if (reply.kind != Reply::Kind::kFree) {
        verdict.instead = refuse(*client, slot);
      }
    }
    client->held_.remove(verdicts.size());
    client->take_back(verdicts);
  }
  for (const Messages& messages : dropped) messages.end(false);
}

}  // namespace quorate::serving
