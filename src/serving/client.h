// An ordered source of requests, as serving sees it: a connection in the node, or a pipeline in the
// simulator.
#pragma once

#include <memory>

#include "serving/pipeline_order.h"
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
  // Where the input ends that has reached this machine.
  virtual std::uint64_t input_end() = 0;

  // These record a refusal for the requests that it has already sent. See PipelineOrder.
  void note_refusal(const Refusal& refusal) { order().add(refusal, input_end()); }
  void note_refused_write() { order().add_write(input_end()); }
  void note_refused_keys(std::optional<Slot> slot, const replication::Footprint& keys) {
    order().add_keys(slot, keys, position, input_end());
  }
  // These say whether it sent its next request before it could see such a refusal.
  bool is_behind_refusal(std::optional<Slot> slot) const {
    return order_ && order_->refusal_before(position, slot) != nullptr;
  }
  bool is_behind_refused_write() const { return order_ && order_->follows_refused_write(position); }
  bool is_behind_refused_key(Slot slot, const replication::Footprint& keys) const {
    return order_ && order_->follows_refused_key(position, slot, keys);
  }

  // Where its next request starts, in all its input. Any unit will do, if input_end() uses it too.
  std::uint64_t position = 0;
  // Since when its next request has waited for the gate.
  Instant waiting_since = kNever;
  // One of its writes was left in doubt. Whoever has told the client so may clear this.
  bool doubted = false;

 protected:
  ~Client() = default;

  // Whether it will send no more.
  virtual bool has_hung_up() const = 0;
  // The oldest `size` bytes of its replies may leave.
  virtual void let_go(std::size_t size) = 0;
  // Lets all its held replies go, oldest first, with some of them replaced.
  virtual void take_back(std::span<const Verdict> verdicts) = 0;

 private:
  friend class Admission;
  friend class Replies;

  PipelineOrder& order() { return *(order_ ? order_ : order_ = std::make_unique<PipelineOrder>()); }

  ReplyQueue held_;
  std::unique_ptr<PipelineOrder> order_;  // Null unless a refusal bears on requests that are still to come.
};

}  // namespace quorate::serving
