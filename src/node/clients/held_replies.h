// Replies that wait in their connections' buffers for a round to be confirmed (S1).
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "node/clients/connection.h"
#include "node/stats.h"
#include "replication/host.h"

namespace quorate::node {

// Each call takes the last `size` bytes of the connection's output. A connection's replies leave in order.
class HeldReplies {
 public:
  explicit HeldReplies(Stats& stats) : stats_(stats) {}

  void hold(Connection& client, std::size_t size, replication::Round round, std::optional<Slot> slot,
            bool wrote, Instant now) {
    if (round <= released_) return pass(client, size);
    if (&client == gathering_ && gathered_ != 0)
      add(client, std::exchange(gathered_, 0), round, kNoSlot, Kind::kFree, {});
    add(client, size, round, slot.value_or(kNoSlot), wrote ? Kind::kWrite : Kind::kRead, now);
  }
  // For output that depends on no data.
  void pass(Connection& client, std::size_t size) {
    if (client.held > 0) return add(client, size, {}, kNoSlot, Kind::kFree, {});
    if (&client != gathering_) return let_go(client, size);
    gathered_ += size;
  }
  // Between these two calls, free replies wait for a held one that follows them. So a pipeline that begins
  // with MULTI or WATCH is answered in one packet.
  void begin_pipeline(Connection& client) { gathering_ = &client; }
  void end_pipeline() {
    Connection& client = *std::exchange(gathering_, nullptr);
    if (gathered_ != 0) let_go(client, std::exchange(gathered_, 0));
  }

  void release(replication::Round round, Instant now);
  // Replaces every held write's reply with INDOUBT, and every held read's with the error that `refuse` gives
  // (S6).
  void abandon(const std::function<std::string(Connection&, std::optional<Slot>)>& refuse);

  bool empty() const { return replies_.empty(); }

 private:
  static constexpr Slot kNoSlot = 0xffff;
  enum class Kind : std::uint8_t { kFree, kRead, kWrite };
  struct Reply {
    Connection* client;
    replication::Round round;
    Instant since;
    std::uint32_t size;
    Slot slot;
    Kind kind;
  };

  void add(Connection& client, std::size_t size, replication::Round round, Slot slot, Kind kind,
           Instant now) {
    ++client.held;
    replies_.emplace_back(&client, round, now, static_cast<std::uint32_t>(size), slot, kind);
  }
  void let_go(Connection& client, std::size_t size) {
    stats_.client_bytes_out += size;
    if (client.is_open()) client.release(size);
  }
  void doubt_reads_before_writes();

  Stats& stats_;
  std::deque<Reply> replies_;  // Rounds never decrease along it, free replies aside.
  replication::Round released_;
  Connection* gathering_ = nullptr;
  std::size_t gathered_ = 0;
};

}  // namespace quorate::node
