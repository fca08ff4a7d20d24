#include "replication/brake.h"

#include <algorithm>
#include <utility>

namespace quorate::replication {
namespace {

constexpr std::uint64_t kAllowancesInBacklog = 8;
// Work that goes at this rate or faster can hold writes all the time.
constexpr std::uint64_t kBytesPerMicrosecondHeld = 8;
constexpr Duration kOpenFor = 2ms;
constexpr Duration kTryFor = 2s;
constexpr Duration kLetGoFor = 60s;

}  // namespace

Brake::Brake(const Options& options, Offset end)
    : allowance_(options.backlog_bytes / kAllowancesInBacklog), end_(end) {}

Instant Brake::holds_until(Offset end, Instant now) {
  const std::uint64_t handled = std::exchange(handled_, 0);
  const std::uint64_t lasting = std::exchange(lasting_, 0);
  const std::uint64_t grown = end - std::min(end, std::exchange(end_, end));
  debt_ += grown;
  debt_ = std::min(debt_ - std::min(debt_, lasting / 2), 2 * allowance_);
  earned_until_ = std::min(std::max(earned_until_, now) + Duration(handled / kBytesPerMicrosecondHeld),
                           now + kLongestHold);
  if (debt_ <= allowance_ || now < let_go_until_) {
    trial_ = {};
    return {};
  }
  trial_ = {std::min(trial_.since, now), trial_.grown + grown, trial_.handled + handled};
  if (now >= trial_.since + kTryFor) {
    if (trial_.grown >= trial_.handled / 10 * 9) let_go_until_ = now + kLetGoFor;
    trial_ = {};
  }
  return earned_until_;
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
