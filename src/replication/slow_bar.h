// How long a wait must be to stand out from a healthy peer's.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace quorate::replication {

// `usual` is among the longest waits of the healthy. Once that exceeds the margin, queues are forming, and a
// sound machine is then often several times slower than another for a while. So from there on the bar rises
// steeply at first.
constexpr Duration slow_bar(Duration usual, Duration margin) {
  return margin + 2 * usual + std::clamp(4 * (usual - margin), Duration::zero(), 14 * margin);
}

}  // namespace quorate::replication
