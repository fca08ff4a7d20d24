#include "replication/brake.h"

#include <algorithm>
#include <utility>

namespace quorate::replication {
namespace {

constexpr std::uint64_t kAllowancesInBacklog = 8;
// Work that goes at this rate or faster can hold writes all the time.
constexpr std::uint64_t kBytesPerMicrosecondHeld = 8;
constexpr Duration kOpenFor = 2ms;

}  // namespace

Brake::Brake(const Options& options, Offset end)
    : allowance_(options.backlog_bytes / kAllowancesInBacklog), end_(end) {}

Instant Brake::holds_until(Offset end, Instant now) {
  const std::uint64_t handled = std::exchange(handled_, 0);
  debt_ += end - std::min(end, std::exchange(end_, end));
  debt_ = std::min(debt_ - std::min(debt_, handled / 2), 2 * allowance_);
  earned_until_ = std::min(std::max(earned_until_, now) + Duration(handled / kBytesPerMicrosecondHeld),
                           now + kLongestHold);
  return debt_ > allowance_ ? earned_until_ : Instant();
}

Instant WriteHold::turn(Instant wanted_until, Instant now, Duration longest) {
  if (holding()) wanted_until = std::min(wanted_until, since_ + longest);
  if (now >= wanted_until) {
    if (std::exchange(since_, kNever) == kNever) return kNever;
    open_until_ = now + kOpenFor;
    return now;
  }
  if (now < open_until_) return open_until_;
  since_ = std::min(since_, now);
  return std::min(wanted_until, since_ + longest);
}

}  // namespace quorate::replication
