// Keeps every client's replies, and the messages that their commands publish, from leaving before their
// barriers are passed (S1).
#pragma once

#include <deque>
#include <functional>

#include "serving/client.h"
#include "serving/stats.h"

namespace quorate::serving {

// Each call takes the last `size` bytes of the client's output. A client's replies leave in order, and wait
// for no other client's.
class Replies {
 public:
  using Barrier = replication::Barrier;

  // `awaited` hears of each barrier that a client with no other held reply begins to wait for.
  Replies(Stats& stats, std::function<void(const Barrier&)> awaited)
      : stats_(stats), awaited_(std::move(awaited)) {}

  // `did` has the slot of the command, and whether it wrote.
  void hold(Client& client, std::size_t size, const Barrier& barrier, const Need& did, Instant now) {
    if (progress_.passes(barrier)) return pass(client, size);
    if (&client == gathering_) {
      if (gathered_ != 0) client.held_.add().size = std::exchange(gathered_, 0);
      gathered_barrier_ = gathered_barrier_.joined(barrier);
    } else if (client.held_.empty()) {
      begin_waiting(client, barrier);
    }
    // Field by field, since copying a Reply that has just been built stalls the processor.
    Reply& reply = client.held_.add();
    reply.barrier = barrier;
    reply.since = now;
    reply.size = static_cast<std::uint32_t>(size);
    reply.slot = did.slot.value_or(Reply::kNoSlot);
    reply.kind = did.write ? Reply::Kind::kWrite : Reply::Kind::kRead;
    latest_ = latest_.joined(barrier);
  }
  // For output that depends on no data.
  void pass(Client& client, std::size_t size) {
    if (!client.held_.empty()) {
      client.held_.add().size = size;
    } else if (&client == gathering_) {
      gathered_ += size;
    } else {
      client.let_go(size);
    }
  }
  // The replies between these two calls leave together, unless the client has earlier ones held. So a
  // pipeline is answered in one packet, though it may begin with MULTI or with a read that needs no disk.
  void begin_pipeline(Client& client) { gathering_ = client.held_.empty() ? &client : nullptr; }
  void end_pipeline() {
    Client* const client = std::exchange(gathering_, nullptr);
    if (gathered_ != 0) client->let_go(std::exchange(gathered_, 0));
    if (!gathered_barrier_.round) return;
    client->held_.oldest().barrier = gathered_barrier_;
    begin_waiting(*client, std::exchange(gathered_barrier_, {}));
  }

  // A command that publishes waits for all that is held, so that messages keep the order of their commands.
  // One that touches no data does so only behind held replies of its own client.
  Barrier barrier_for_messages(const Client& client, const Barrier& own) const {
    return own.round || client.has_held_replies() ? own.joined(latest_) : own;
  }
  // `end` gets true once the barrier is passed, or false if it is abandoned. It may call pass().
  void hold_messages(const Barrier& barrier, std::size_t bytes, std::function<void(bool send)> end);
  // Counts of the calls of hold_messages() that had to wait, and of those that have ended since.
  std::uint64_t messages_begun() const { return messages_ended_ + messages_.size(); }
  std::uint64_t messages_ended() const { return messages_ended_; }
  std::size_t message_bytes() const { return message_bytes_; }

  void release(const replication::Progress& progress, Instant now);
  // Leaves every held write in doubt, gives every held read the refusal that `refuse` returns, and drops the
  // messages (S6).
  void abandon(const std::function<Refusal(Client&, std::optional<Slot>)>& refuse);

  // How much of the stream held replies wait for.
  std::uint64_t awaited_bytes() const {
    return std::max(latest_.durable, progress_.durable) - progress_.durable;
  }
  bool empty() const { return for_round_.empty() && for_disk_.empty() && messages_.empty(); }

 private:
  struct Waiting {
    Client* client;
    Barrier barrier;  // Of its oldest reply.
  };
  struct Messages {
    Barrier barrier;
    std::size_t bytes;
    std::function<void(bool send)> end;
  };

  void begin_waiting(Client& client, const Barrier& barrier) {
    await(client, barrier);
    awaited_(barrier);
  }
  void await(Client& client, const Barrier& barrier) {
    (barrier.round > progress_.confirmed ? for_round_ : for_disk_).push_back({&client, barrier});
  }
  void send_messages();
  void release_among(std::vector<Waiting>& clients, Instant now);
  void release_oldest(Client& client, Instant now);

  Stats& stats_;
  const std::function<void(const Barrier&)> awaited_;
  replication::Progress progress_;
  Barrier latest_;  // Covers all that is held.
  // Each client with held replies is on one list, so that a slow disk costs the rounds of reads nothing.
  std::vector<Waiting> for_round_;
  std::vector<Waiting> for_disk_;
  std::vector<Waiting> visited_;
  std::deque<Messages> messages_;
  std::size_t message_bytes_ = 0;
  std::uint64_t messages_ended_ = 0;
  Client* gathering_ = nullptr;
  std::uint32_t gathered_ = 0;  // Free bytes, before its first held reply.
  Barrier gathered_barrier_;
};

}  // namespace quorate::serving
