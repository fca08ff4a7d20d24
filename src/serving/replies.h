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

  explicit Replies(Stats& stats) : stats_(stats) {}

  // `did` has the slot of the command, and whether it wrote.
  void hold(Client& client, std::size_t size, const Barrier& barrier, const Need& did, Instant now) {
    if (progress_.passes(barrier)) return pass(client, size);
    if (client.held_.empty()) await(client, barrier);
    if (&client == gathering_ && gathered_ != 0)
      client.held_.add() = {.barrier = barrier, .size = std::exchange(gathered_, 0)};
    client.held_.add() = {barrier, now, static_cast<std::uint32_t>(size), did.slot.value_or(Reply::kNoSlot),
                          did.write ? Reply::Kind::kWrite : Reply::Kind::kRead};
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
  // Between these two calls, free replies wait for a held one that follows them. So a pipeline that begins
  // with MULTI or WATCH is answered in one packet.
  void begin_pipeline(Client& client) { gathering_ = &client; }
  void end_pipeline() {
    Client& client = *std::exchange(gathering_, nullptr);
    if (gathered_ != 0) client.let_go(std::exchange(gathered_, 0));
  }

  // A command that publishes waits for all that is held, so that messages keep the order of their commands.
  // One that touches no data does so only behind held replies of its own client.
  Barrier barrier_for_messages(const Client& client, const Barrier& own) const {
    return own.round || client.has_held_replies() ? own.joined(latest_) : own;
  }
  // `send` runs once the barrier is passed, and never if it is abandoned. It may call pass().
  void hold_messages(const Barrier& barrier, std::size_t bytes, std::function<void()> send);
  std::size_t message_bytes() const { return message_bytes_; }

  void release(const replication::Progress& progress, Instant now);
  // Leaves every held write in doubt, gives every held read the refusal that `refuse` returns, and drops the
  // messages (S6).
  void abandon(const std::function<Refusal(Client&, std::optional<Slot>)>& refuse);

  bool empty() const { return for_round_.empty() && for_disk_.empty() && messages_.empty(); }

 private:
  struct Waiting {
    Client* client;
    Barrier barrier;  // Of its oldest reply.
  };
  struct Messages {
    Barrier barrier;
    std::size_t bytes;
    std::function<void()> send;
  };

  void await(Client& client, const Barrier& barrier) {
    (barrier.round > progress_.confirmed ? for_round_ : for_disk_).push_back({&client, barrier});
  }
  void send_messages();
  void release_among(std::vector<Waiting>& clients, Instant now);
  void release_oldest(Client& client, Instant now);

  Stats& stats_;
  replication::Progress progress_;
  Barrier latest_;  // Covers all that is held.
  // Each client with held replies is on one list, so that a slow disk costs the rounds of reads nothing.
  std::vector<Waiting> for_round_;
  std::vector<Waiting> for_disk_;
  std::vector<Waiting> visited_;
  std::deque<Messages> messages_;
  std::size_t message_bytes_ = 0;
  Client* gathering_ = nullptr;
  std::uint32_t gathered_ = 0;
};

}  // namespace quorate::serving
