// How long a wait must be to stand out from a healthy peer's.
#pragma once

#include <algorithm>

#include "base/timeouts.h"

namespace quorate::replication {

// `usual` is among the longest waits of the healthy. Once that exceeds the margin and its default, queues are
// forming, and a sound machine is then often several times slower than another for a while. So from there on
// the bar rises steeply at first.
constexpr Duration slow_bar(Duration usual, Duration margin) {
  const Duration queueing = usual - std::max(margin, Timeouts().slow_margin);
  return margin + 2 * usual + std::clamp(4 * queueing, Duration::zero(), 14 * margin);
}

}  // namespace quorate::replication
