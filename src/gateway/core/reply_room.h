// The memory for replies and messages that links have received only in part. No client holds those yet.
#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

namespace quorate::gateway {

class ReplyRoom {
 public:
  // A reply is copied once it is whole, and its buffer moves as it grows.
  void allow(std::size_t bytes) { limit_ = bytes / 5 * 2; }
  std::size_t held() const { return held_; }
  bool could_hold(std::size_t reply_bytes) const { return reply_bytes <= limit_; }

  // A link, whose share of the total is `counted`, now holds that many bytes. Returns false if it must give
  // them up: the room is overdrawn, and the link holds no less than the average.
  bool count(std::size_t& counted, std::size_t bytes) {
    if (bytes <= kUncounted) bytes = 0;
    holders_ += std::size_t{bytes > 0} - std::size_t{counted > 0};
    held_ += bytes - std::exchange(counted, bytes);
    return held_ <= limit_ || bytes * holders_ < held_;
  }

 private:
  static constexpr std::size_t kUncounted = 16 << 10;

  std::size_t limit_ = SIZE_MAX;
  std::size_t held_ = 0;
  std::size_t holders_ = 0;
};

}  // namespace quorate::gateway
