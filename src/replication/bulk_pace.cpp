#include "replication/bulk_pace.h"

#include <algorithm>
#include <array>
#include <utility>

namespace quorate::replication {
namespace {

constexpr Duration kBulkStepEvery = 200us;
constexpr double kSmallestStep = 8 << 10;
constexpr double kSlowestRate = 0.05;
// A flow makes up for this much of a late turn, and for up to the longest if turns are usually that long.
constexpr Duration kShortestBurst = 500us;
constexpr Duration kLongestBurst = 20ms;
constexpr double kBurstsDrainAt = 1.25;  // Times the rate.

constexpr Duration kStandingQueue = 2ms;  // One that goes sooner was a burst.
constexpr int kGrowthsToLearnDelay =
    128;  // Any quicker, and it would take its own queue for the path's delay.
constexpr Duration kGrowEvery = 4ms;
constexpr double kBoldGrowth = 1.15;
constexpr double kWaryGrowth = 1.01;
constexpr unsigned kGrowthsToTrustCut = 8;

}  // namespace

struct BulkPace::Manners {
  Duration queue;       // The longest that it lets stand.
  double kept;          // Of the path's rate, after a cut.
  double fastest;       // Bytes in a microsecond.
  double thread_share;  // Its time in a turn, as a multiple of all other work's.
};

Instant BulkPace::turn(Urgency urgency, absl::FunctionRef<Delivery()> look, Step step) {
  constexpr std::array kByUrgency{Manners{300us, 0.7, 400, 0.25}, Manners{1500us, 0.85, 4000, 0.5},
                                  Manners{1500us, 0.85, 4000, 4}};
  const Manners manners = kByUrgency[static_cast<std::size_t>(urgency)];
  Delivery delivery = look();
  const Instant began = delivery.at;
  if (!credited_at_) credited_at_ = turn_ended_ = grown_at_ = began - kShortestBurst;
  usual_gap_ += (std::min(began - turn_ended_, kLongestBurst) - usual_gap_) / 16;
  note_sent(delivery);
  adapt(delivery, manners);
  rate_ = std::min(rate_, manners.fastest);

  const Duration burst = std::clamp(2 * usual_gap_, kShortestBurst, kLongestBurst);
  credit_ = std::min(credit_ + bytes_in(began - *std::exchange(credited_at_, began)), bytes_in(burst));
  const double wanted = std::max(bytes_in(kBulkStepEvery), kSmallestStep);
  const auto window = static_cast<std::uint64_t>(bytes_in(2 * bearable_delay(manners) + burst) + wanted);
  for (;;) {
    const Instant now = turn_ended_ = delivery.at;
    // Nothing tells of a delivery, so it looks again, and less often the longer the path has stalled.
    if (!marks_.empty() && delivery.sent - delivery.delivered > window)
      return now + std::clamp((now - marks_.front().at) / 4, kBulkStepEvery, kLongestBurst);
    if (credit_ < 0) {
      rate_was_limit_ = true;
      return now + std::min(time_for(-credit_) + 1us, kGrowEvery);
    }
    if (now - began > manners.thread_share * usual_gap_) return now;
    const std::optional<std::size_t> sent = step(static_cast<std::size_t>(wanted));
    if (!sent) return kNever;
    took_step(*sent);
    note_sent(delivery = look());
  }
}

std::optional<Instant> BulkPace::waits_until(Urgency urgency, const Delivery& delivery) {
  const Instant next = turn(
      urgency, [&] { return delivery; }, [](std::size_t) { return std::nullopt; });
  return next == kNever ? std::nullopt : std::optional(next);
}

void BulkPace::note_sent(const Delivery& delivery) {
  const std::uint64_t from = std::max(std::exchange(marked_, delivery.sent), delivery.delivered);
  if (delivery.sent <= from) return;
  const Instant start = marks_.empty() ? delivery.at : std::max(delivery.at, marks_.back().at);
  marks_.push_back(
      {delivery.sent, start + time_for(static_cast<double>(delivery.sent - from) / kBurstsDrainAt)});
}

// The flows that share a path leave it with no queue for over a quarter of the time. Returns whether any step
// has been delivered.
bool BulkPace::note_delivered(const Delivery& delivery) {
  const auto oldest_is_delivered = [&] {
    return !marks_.empty() && marks_.front().sent <= delivery.delivered;
  };
  if (!oldest_is_delivered()) return false;
  const Micros delay = std::max(delivery.at - marks_.front().at, Duration::zero());
  while (oldest_is_delivered()) marks_.pop_front();
  if (const std::optional<Instant> last = std::exchange(delivered_at_, delivery.at)) {
    const Micros move =
        (calm_delay_ + kBulkStepEvery) *
        std::min(Micros(delivery.at - *last) / (kGrowthsToLearnDelay * (kGrowEvery + calm_delay_)), 0.1);
    calm_delay_ = std::clamp(delay, calm_delay_ - 3 * move, calm_delay_ + move);
    calm_delay_ = std::min<Micros>(calm_delay_, 4 * delay + kLongestBurst);  // The path has been mended.
  } else {
    calm_delay_ = delay;
  }
  return true;
}

// A slow flow bears more than a fast one, which evens out the flows that share a queue.
Duration BulkPace::bearable_delay(const Manners& manners) const {
  const Micros beyond_calm = std::max<Micros>(manners.queue + end_.batching, end_.spread * calm_delay_);
  return std::chrono::duration_cast<Duration>(calm_delay_ + beyond_calm) + time_for(kSmallestStep);
}

void BulkPace::grow(Instant now) {
  if (now - grown_at_ < kGrowEvery + calm_delay_) return;
  grown_at_ = now;
  if (std::exchange(rate_was_limit_, false)) rate_ *= wary_growths_ > 0 ? kWaryGrowth : kBoldGrowth;
  if (wary_growths_ > 0) --wary_growths_;
}

// After a stall or a lost packet, the steps that follow are quick again. Behind a queue, they are late too.
void BulkPace::adapt(const Delivery& delivery, const Manners& manners) {
  const bool advanced = note_delivered(delivery);
  const Duration delay = marks_.empty() ? Duration::zero() : delivery.at - marks_.front().at;
  if (delay <= bearable_delay(manners)) {
    queue_seen_.reset();
    return grow(delivery.at);
  }
  if (!queue_seen_ && advanced) queue_seen_ = delivery;
  if (!queue_seen_ || delivery.delivered < queue_seen_->sent ||
      delivery.at < queue_seen_->at + kStandingQueue)
    return;
  const double carried = static_cast<double>(delivery.delivered - queue_seen_->delivered) /
                         Micros(delivery.at - queue_seen_->at).count();
  // Two stalls in a row look like a queue on a very slow path, so that is believed only if it lasts.
  const double least = wary_growths_ + kGrowthsToTrustCut > end_.wary_growths ? 0 : rate_ / 2;
  rate_ = std::max({kSlowestRate, least, manners.kept * std::min(carried, rate_)});
  credit_ = std::min(credit_, 0.0) - rate_ * (delay - calm_delay_).count();  // It lets the queue drain.
  wary_growths_ = end_.wary_growths;
  queue_seen_.reset();
}

}  // namespace quorate::replication
