#include "replication/brake.h"

#include <algorithm>
#include <utility>

namespace quorate::replication {
namespace {

constexpr std::uint64_t kAllowancesInBacklog = 8;
constexpr Duration kOpenFor = 2ms;
constexpr int kHoldsInTrial = 10;
constexpr Duration kLetGoFor = 60s;

}  // namespace

Brake::Brake(const Options& options, Offset end, Strength strength)
    : strength_(strength), allowance_(options.backlog_bytes / kAllowancesInBacklog), end_(end) {}

Instant Brake::holds_until(Offset end, Instant now) {
  const std::uint64_t handled = std::exchange(handled_, 0);
  const std::uint64_t lasting = std::exchange(lasting_, 0);
  const std::uint64_t grown = end - std::min(end, std::exchange(end_, end));
  debt_ += grown;
  debt_ = std::min(debt_ - std::min(debt_, lasting / 2), 2 * allowance_);
  earned_until_ = std::min(std::max(earned_until_, now) + Duration(handled / strength_.bytes_per_microsecond),
                           now + longest_hold());
  if (debt_ <= allowance_ || now < let_go_until_) {
    trial_ = {};
    return {};
  }
  trial_ = {std::min(trial_.since, now), trial_.grown + grown, trial_.handled + handled};
  if (now >= trial_.since + kHoldsInTrial * longest_hold()) {
    if (trial_.grown >= trial_.handled / 10 * 9) let_go_until_ = now + kLetGoFor;
    trial_ = {};
  }
  return earned_until_;
}

void WriteHold::open(Instant now) {
  since_ = kNever;
  open_until_ = now + kOpenFor;
}

Instant WriteHold::turn(Instant wanted_until, Instant now, Duration longest) {
  if (holding()) wanted_until = std::min(wanted_until, since_ + longest);
  if (now >= wanted_until) {
    if (!holding()) return kNever;
    open(now);
    return now;
  }
  if (now < open_until_) return open_until_;
  since_ = std::min(since_, now);
  return std::min(wanted_until, since_ + longest);
}

}  // namespace quorate::replication
