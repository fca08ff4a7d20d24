// Moves a state machine's timers away from what the settings give, so that nothing comes to rest on their
// exact values or on two of them being equal.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <span>
#include <type_traits>

#include "base/random.h"
#include "base/timeouts.h"

namespace quorate::sim {

// A Timing is its Timeouts and then nothing but Durations, so a new timer is perturbed with no change here.
// Half of them stay, and the others end between two thirds and three halves of what they were.
// Timers draw in the order of their fields, but those at the offsets in `last` draw after all the others.
template <typename Timing>
void perturb(Random& random, Timing& timing, std::span<const std::size_t> last = {}) {
  static_assert(std::has_unique_object_representations_v<Timing>, "padding would be read as a timer");
  auto timers = std::bit_cast<std::array<Duration, sizeof(Timing) / sizeof(Duration)>>(timing);
  const auto draw = [&](std::size_t offset) {
    Duration& timer = timers.at(offset / sizeof(Duration));
    if (random.chance(0.5)) timer = random.between(timer * 2 / 3, timer * 3 / 2);
  };
  for (std::size_t offset = sizeof(Timeouts); offset < sizeof(Timing); offset += sizeof(Duration)) {
    if (std::ranges::find(last, offset) == last.end()) draw(offset);
  }
  std::ranges::for_each(last, draw);
  timing = std::bit_cast<Timing>(timers);
}

}  // namespace quorate::sim
