// Whether more than a few requests come from clients that send the next one as soon as they have a reply. Any
// delay slows such clients down, so a primary does not rest between rounds for them.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace quorate {

struct Eagerness {
  // A rest adds at most about a tenth to the cycle of a client that is silent for longer than this.
  static constexpr Duration kWithin = 3ms;
  static constexpr std::int64_t kArrivalsPerEager = 4;

  void count(bool is_eager) {
    ++arrivals;
    eager += is_eager ? 1 : 0;
  }
  bool is_rare() const { return eager * kArrivalsPerEager < arrivals; }

  std::int64_t arrivals = 0;
  std::int64_t eager = 0;
};

}  // namespace quorate
