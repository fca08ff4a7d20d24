// One client's replies that may not leave yet, oldest first. Their bytes are with the client.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "base/time.h"
#include "replication/progress.h"
#include "serving/refusal.h"

namespace quorate::serving {

struct Reply {
  // It decides what the client is told if the reply is abandoned.
  enum class Kind : std::uint8_t {
    kFree,   // The same, since it depends on no data.
    kRead,   // That it was refused.
    kWrite,  // That it is in doubt.
  };

  replication::Barrier barrier;
  Instant since;
  std::uint32_t size = 0;  // Zero if the client has turned its replies off.
  Slot slot = kNoSlot;
  Kind kind = Kind::kFree;

  static constexpr Slot kNoSlot = 0xffff;
};

class ReplyQueue {
 public:
  bool empty() const { return replies_.empty(); }
  std::span<const Reply> all() const { return std::span(replies_).subspan(first_); }
  Reply& oldest() { return replies_[first_]; }
  Reply& add() { return replies_.emplace_back(); }

  // Removes the oldest.
  void remove(std::size_t count) {
    first_ += count;
    if (first_ < replies_.size() - first_) return;
    replies_.erase(replies_.begin(), replies_.begin() + std::exchange(first_, 0));
    if (replies_.empty() && replies_.capacity() > kLargestKept) replies_ = std::vector<Reply>();
  }

 private:
  static constexpr std::size_t kLargestKept = 64;

  std::vector<Reply> replies_;
  std::size_t first_ = 0;
};

}  // namespace quorate::serving
