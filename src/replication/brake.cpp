#include "replication/brake.h"

#include <algorithm>
#include <utility>

namespace quorate::replication {
namespace {

constexpr std::uint64_t kAllowancesInBacklog = 8;
// Work that goes at this rate or faster can slow writes all the time. So they keep at least half of it.
constexpr std::uint64_t kBytesPerMicrosecondHeld = 2;
constexpr Duration kTryFor = 1s;
constexpr unsigned kTrialsToLose = 3;
constexpr Duration kLetGoFor = 60s;

constexpr Duration kLongestHoldForRoom = 1s;
constexpr Duration kOpenFor = 2ms;

}  // namespace

Brake::Brake(const Options& options, Offset end, Instant trusted_until)
    : allowance_(options.backlog_bytes / kAllowancesInBacklog), end_(end), earned_until_(trusted_until) {}

Offset Brake::write_limit(Offset end, Instant now) {
  const std::uint64_t handled = std::exchange(handled_, 0);
  const std::uint64_t grown = end - std::min(end, std::exchange(end_, end));
  debt_ += grown;
  debt_ -= std::min(debt_, std::exchange(lasting_, 0) / 2);
  // Later writes do not pay for those that came while there was no limit.
  if (now >= earned_until_ || now < let_go_until_ || now >= had_room_at_ + kLongestHold)
    debt_ = std::min(debt_, allowance_);
  if (debt_ <= allowance_) had_room_at_ = now;
  earned_until_ = std::min(std::max(earned_until_, now) + Duration(handled / kBytesPerMicrosecondHeld),
                           now + kLongestHold);
  judge(grown, handled, now);
  if (now >= earned_until_ || now < let_go_until_) return kNoWriteLimit;
  return Offset(end.value + allowance_ - std::min(end.value + allowance_, debt_));
}

void Brake::judge(std::uint64_t grown, std::uint64_t handled, Instant now) {
  if (!pressed() || now < let_go_until_) {
    trial_ = {};
    return;
  }
  trial_ = {std::min(trial_.since, now), trial_.grown + grown, trial_.handled + handled, trial_.lost_before};
  if (now < trial_.since + kTryFor) return;
  const bool outrun = trial_.grown > trial_.handled / 10 * 9;
  trial_ = {.lost_before = outrun ? trial_.lost_before + 1 : 0};
  if (trial_.lost_before == kTrialsToLose) let_go_until_ = now + kLetGoFor;
}

Instant WriteHold::turn(bool wanted, Instant now) {
  if (!wanted || (holding() && now >= since_ + kLongestHoldForRoom)) {
    if (std::exchange(since_, kNever) == kNever) return kNever;
    open_until_ = now + kOpenFor;
    return now;
  }
  if (now < open_until_) return open_until_;
  since_ = std::min(since_, now);
  return since_ + kLongestHoldForRoom;
}

}  // namespace quorate::replication
