// Tells when the machine or the control group is about to run out of memory.
//
// An automatic maxmemory rests on a count of the machine's nodes, which misses those in other containers or
// of other users, and all other programs. What the kernel has left does not.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace quorate::node {

class MemoryGauge {
 public:
  // Call it in every turn, with the data's size. It measures now and then, and more often as the data grows.
  // Returns whether it did.
  bool measure(std::uint64_t data_bytes, Instant now);
  std::int64_t room() const { return room_; }  // As memory_room().

 private:
  std::int64_t room_ = 0;
  Instant measure_at_{};
  std::uint64_t measure_at_bytes_ = 0;
};

}  // namespace quorate::node
