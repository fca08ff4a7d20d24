// How long a wait must be to stand out from a healthy peer's.
#pragma once

#include <algorithm>
#include <array>

#include "base/timeouts.h"

namespace quorate::replication {

// `usual` is among the longest waits of the healthy. Once that exceeds the margin and its default, queues are
// forming, and a sound machine is then often several times slower than another for a while. So from there on
// the bar rises steeply at first.
constexpr Duration slow_bar(Duration usual, Duration margin) {
  const Duration queueing = usual - std::max(margin, Timeouts().slow_margin);
  return margin + 2 * usual + std::clamp(4 * queueing, Duration::zero(), 14 * margin);
}

// A copy's base wait is the lower quartile of its longest waits in each of the last `slices`. This compares
// it with another copy's median, so that two copies which are both late most of the time never differ. The
// difference must also hold in the last quarter of the slices, which rules out noise that has just begun or
// ended. The more a copy stands out, the sooner that is known to be no chance.
struct SteadyTest {
  std::size_t slices;
  int factor;
  bool if_host_is_slow = false;  // As in Evict.
  // Unless zero, the other copy must be prompt, and so many times quicker. Where queues form, sound copies
  // differ that much for a moment.
  int contrast = 0;
  // The copy must be slower by so many margins. Busy hosts are often a few times slower than others, and to
  // drop their copies again and again would cost more than the few milliseconds that it saves.
  int margins = 0;

  constexpr Duration bar(Duration other_base, Duration margin) const {
    if (contrast > 0 && other_base > margin) return Duration::max();
    return std::max({margin + factor * other_base, contrast * other_base, other_base + margins * margin});
  }
};
inline constexpr std::array<SteadyTest, 5> kSteadyTests{{
    {.slices = 24, .factor = 2, .contrast = 7},
    {.slices = 72, .factor = 4},
    {.slices = 84, .factor = 3, .margins = 3},
    {.slices = 128, .factor = 2, .margins = 3},
    {.slices = 32, .factor = 2, .if_host_is_slow = true, .margins = 3},
}};

}  // namespace quorate::replication
