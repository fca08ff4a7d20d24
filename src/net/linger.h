// When a connection that has ended its output may close. Closing it while the peer still sends resets it, and
// what the peer has not acknowledged by then is lost.
#pragma once

#include <cstdint>
#include <utility>

#include "net/stream.h"

namespace quorate::net {

class Linger {
 public:
  // The kernel does not say when the peer acknowledges, so ask this often.
  static constexpr Duration kAskEvery = 20ms;

  // A peer that takes nothing for `patience` is given up on.
  bool over(const Stream& stream, Duration patience, Instant now) {
    const std::size_t left = stream.undelivered();
    if (std::exchange(left_, left) != left) until_ = now + (left == 0 ? kAfterDelivery : patience);
    return now >= until_ || (stream.unsent() == 0 && stream.input_ended());
  }

 private:
  static constexpr Duration kAfterDelivery = 1s;

  std::size_t left_ = SIZE_MAX;
  Instant until_ = kNever;
};

}  // namespace quorate::net
