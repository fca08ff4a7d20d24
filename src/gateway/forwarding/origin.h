// A client, as the forwarder sees it.
#pragma once

#include "gateway/forwarding/client_order.h"
#include "gateway/forwarding/large_replies.h"
#include "gateway/forwarding/written_shards.h"
#include "overload/window.h"

namespace quorate::gateway {

struct Profile;

// It must outlive its requests.
class Origin {
 public:
  // What the client's end means for its requests.
  struct Ending {
    // A request was dropped because of that end. Nothing behind it starts, and the client is closed once it
    // has the replies that it is owed.
    void cut_at(std::uint64_t ticket) { last_ticket = std::min(last_ticket, ticket); }
    bool is_cut() const { return last_ticket != UINT64_MAX; }
    bool forbids(const Command& command) const { return gone || command.ticket > last_ticket; }

    Instant patient_until = kNever;  // After this, nothing of its own waits for a shard.
    std::uint64_t last_ticket = UINT64_MAX;
    bool gone = false;        // Nothing more is sent for it.
    bool unblocked = false;   // Its blocking commands get only what is there already.
    bool wait_ended = false;  // One of them has found that it would have to wait.
  };

  // Called once for each command, perhaps from inside send_submitted(). It must not call the forwarder.
  virtual void on_answer(std::uint64_t ticket, std::uint32_t part, std::string_view reply) = 0;

  // on_answer() may soon be called. It may only prefetch, and this much of it has been prefetched.
  static constexpr std::size_t kHotBytes = 640;
  virtual void expect_answer() const {}
  virtual bool has_room_for(std::uint64_t /*ticket*/, std::size_t /*reply_bytes*/) const { return true; }
  // Whether its input is still open, as a blocking pop demands (N11). Asking costs a system call.
  virtual bool awaits_element() const { return true; }
  // A write of its own has been refused, or left in doubt. on_answer() follows.
  virtual void on_write_failed(std::uint64_t /*ticket*/, bool /*in_doubt*/) {}
  // A request has met an error after which its client may send it again. This may give a last word to the
  // requests behind it.
  virtual void on_refusal(const Request& /*refused*/, resp::Reason /*reason*/) {}
  // A tracked read has run without being tracked, or has failed. on_answer() may follow.
  virtual void drop_cache() {}
  virtual void on_tracked_read_failed(const Command& /*read*/) {}
  // The shard has shed so many of its requests. If true, they are refused, and so is all that it has sent for
  // that shard since. Otherwise they are sent again.
  virtual bool consents_to_shedding(ShardIndex /*shard*/, std::size_t /*requests*/, Instant /*now*/) {
    return false;
  }
  // Fields for the slow log, each after a space.
  virtual std::string sender() const { return {}; }

  std::size_t requests() const { return requests_; }
  std::size_t request_bytes() const { return request_bytes_; }
  void add_request(const Command& command) { ++requests_, request_bytes_ += command.size(); }
  void remove_request(const Command& command) { --requests_, request_bytes_ -= command.size(); }

  // A node has given the final reply to the command with this ticket.
  void note_answer(std::uint64_t ticket, ShardIndex shard);
  // Whether the client has a reply, or a command, for a healthy shard behind this command for another one.
  bool is_held_up_by(std::uint64_t ticket, ShardIndex shard, const ShardMap& map) const;

  std::uint64_t id = 0;
  Profile* profile = nullptr;  // It may change only while there is no request.
  ClientOrder order;
  ReplyPace pace;
  Ending ending;
  std::vector<DataLink*> blocked_links;  // The private links of its blocking commands.
  WrittenShards written_shards;
  std::shared_ptr<overload::RequestCost> cost;  // Null until it has used a shard that is behind.
  std::uint64_t writer = 0;       // With NOLOOP, it names the client in the invalidations of its own writes.
  bool doubted = false;           // A write has been left in doubt since its last WAIT or WAITAOF.
  bool denied = false;            // A request has failed because the nodes no longer accept its login.
  std::optional<Slot> held_back;  // The slot of a command that waits for its requests to end.
  bool eager = false;             // Its latest input came right after the one before.
  bool stale_reads = false;       // It has sent STALEREADS. Forwarder::assign() makes that count.
  bool is_internal = false;       // It is no client.

 protected:
  ~Origin() = default;

 private:
  std::size_t requests_ = 0;
  std::size_t request_bytes_ = 0;
  std::uint64_t answered_through_ = 0;  // The highest ticket that a node has answered, plus 1,
  ShardIndex answered_by_ = kNoShard;   // and at which shard.
};

// For what the gateway sends by itself.
struct InternalOrigin : Origin {
  InternalOrigin() { is_internal = true; }
  virtual ~InternalOrigin() = default;
  void on_answer(std::uint64_t /*ticket*/, std::uint32_t /*part*/, std::string_view /*reply*/) override {}
};

inline void Origin::note_answer(std::uint64_t ticket, ShardIndex shard) {
  if (ticket < answered_through_) return;
  answered_through_ = ticket + 1;
  answered_by_ = shard;
}

inline bool Origin::is_held_up_by(std::uint64_t ticket, ShardIndex shard, const ShardMap& map) const {
  if (answered_through_ > ticket + 1 && answered_by_ != shard) return true;
  if (!held_back) return false;
  const ShardIndex next = *held_back == kNoSlot ? map.home() : map.owner(*held_back);
  return next != kNoShard && next != shard && map[next].state == Shard::State::kServing;
}

}  // namespace quorate::gateway
