// Finds a machine that stutters: it stops answering, is then prompt, and soon stops again. A queue that
// swells delays every answer for a while, and a sound machine stalls only now and then, so neither looks like
// that.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <utility>

#include "base/time.h"

namespace quorate::replication {

class Stalls {
 public:
  static constexpr int kInAStutter = 4;
  struct Stutter {
    Duration span;  // Since the first of the stalls began.
    Duration mean;

    std::string describe() const {
      return fmt::format("it stalled {} times in {} ms, for about {} ms each, while another replica answered",
                         kInAStutter, to_millis(span), to_millis(mean));
    }
  };

  // Takes the wait for each answer, in the order of the questions.
  void observe(Instant asked, Duration wait) {
    if (wait >= kShortest && wait > open_.length) {
      open_ = {asked, wait};
    } else if (kContrast * wait < open_.length) {
      std::shift_left(ended_.begin(), ended_.end(), 1);
      ended_.back() = std::exchange(open_, {});
    }
  }

  // The latest stalls, if they have filled half of the time since they began.
  std::optional<Stutter> stutter(Instant now) const {
    Duration total{};
    for (const Stall& stall : ended_) total += stall.length;
    const Duration span = now - ended_.front().began;
    if (ended_.front().length == Duration::zero() || 2 * total < span) return std::nullopt;
    return Stutter{span, total / kInAStutter};
  }

 private:
  static constexpr Duration kShortest = 40ms;  // Several turns of a busy scheduler.
  static constexpr int kContrast = 8;          // A stall ends with an answer that is so many times quicker.

  struct Stall {
    Instant began{};
    Duration length{};
  };

  Stall open_;
  std::array<Stall, kInAStutter> ended_;  // Oldest first.
};

}  // namespace quorate::replication
