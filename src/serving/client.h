// An ordered source of requests, as serving sees it: a connection in the node, or a pipeline in the
// simulator.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "serving/reply_queue.h"

namespace quorate::serving {

// What becomes of a reply that was held.
struct Verdict {
  std::size_t size = 0;
  std::optional<Refusal> instead;  // None if it leaves as it is.
};

// It must stay at one address, and alive, while it has held replies. None of its virtual functions may call
// back into serving.
class Client {
 public:
  Client() = default;
  Client(const Client&) = delete;

  bool has_held_replies() const { return !held_.empty(); }
  // Whether a request for this slot that it sent before seeing a refusal may lie ahead.
  bool is_behind_refusal(Slot slot) const {
    if (!unaware_) return false;
    const auto earlier = unaware_->by_slot.find(slot);
    return earlier != unaware_->by_slot.end() && position < earlier->second.until;
  }

  // Where its next request starts, in all its input. Any unit will do, if input_end() uses it too.
  std::uint64_t position = 0;
  // Since when its next request has waited for the gate.
  Instant waiting_since = kNever;
  // One of its writes was left in doubt. Whoever has told the client so may clear this.
  bool doubted = false;

 protected:
  ~Client() = default;

  // Where the input ends that has reached this machine.
  virtual std::uint64_t input_end() = 0;
  // Whether it will send no more.
  virtual bool has_hung_up() const = 0;
  // The oldest `size` bytes of its replies may leave.
  virtual void let_go(std::size_t size) = 0;
  // Lets all its held replies go, oldest first, with some of them replaced.
  virtual void take_back(std::span<const Verdict> verdicts) = 0;

 private:
  friend class Admission;
  friend class Replies;

  // The requests that it sent before it could have seen a refusal.
  struct Unaware {
    struct Earlier {
      std::uint64_t until = 0;
      Refusal refusal;
    };
    absl::flat_hash_map<Slot, Earlier> by_slot;
    std::uint64_t until = 0;            // The latest of all.
    std::uint64_t impatient_until = 0;  // Requests before this have already waited behind one that was held.
  };

  ReplyQueue held_;
  std::unique_ptr<Unaware> unaware_;
};

}  // namespace quorate::serving
