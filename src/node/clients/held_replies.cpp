#include "node/clients/held_replies.h"

#include <absl/container/flat_hash_set.h>

#include "base/testing.h"

namespace quorate::node {
namespace {

constexpr std::string_view kInDoubt =
    "INDOUBT This node could not confirm the command with its replicas; it may or may not have taken effect";

}  // namespace

void HeldReplies::release(replication::Round round, Instant now) {
  released_ = std::max(released_, round);
  for (; !replies_.empty() && replies_.front().round <= released_; replies_.pop_front()) {
    const Reply& reply = replies_.front();
    --reply.client->held;
    let_go(*reply.client, reply.size);
    if (reply.kind != Kind::kFree) stats_.confirmation_wait.add(now - reply.since);
  }
}

// A client would retry a refused read, and the retry could then see a write that it had sent afterwards.
void HeldReplies::doubt_reads_before_writes() {
  absl::flat_hash_set<std::pair<Connection*, Slot>> written;
  for (auto reply = replies_.rbegin(); reply != replies_.rend(); ++reply) {
    const std::pair place(reply->client, reply->slot);
    if (reply->kind == Kind::kWrite) written.insert(place);
    if (reply->kind == Kind::kRead && written.contains(place)) reply->kind = Kind::kWrite;
  }
}

void HeldReplies::abandon(const std::function<std::string(Connection&, std::optional<Slot>)>& refuse) {
  doubt_reads_before_writes();
  struct Withdrawn {
    std::string bytes;
    std::size_t used = 0;
  };
  absl::flat_hash_map<Connection*, Withdrawn> withdrawn;
  for (const Reply& reply : std::exchange(replies_, {})) {
    Connection& client = *reply.client;
    --client.held;
    if (!client.is_open()) continue;
    resp::Buffer& out = client.out();
    const auto [entry, first] = withdrawn.try_emplace(&client);
    Withdrawn& old = entry->second;
    if (first) {
      old.bytes = out.view().substr(out.size() - client.unreleased());
      out.truncate(out.size() - old.bytes.size());
    }
    const std::string_view original = std::string_view(old.bytes).substr(old.used, reply.size);
    old.used += reply.size;
    if (reply.kind == Kind::kFree || original.empty()) {
      out.append(original);
    } else if (reply.kind == Kind::kWrite && !QUORATE_BROKEN("S6_redirect")) {
      ++stats_.in_doubt;
      ++client.doubts;
      resp::Writer(out).error(kInDoubt);
    } else {
      resp::Writer(out).error(
          refuse(client, reply.slot == kNoSlot ? std::nullopt : std::optional(reply.slot)));
    }
    client.release(client.unreleased());
  }
}

}  // namespace quorate::node
