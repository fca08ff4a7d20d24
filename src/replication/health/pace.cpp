#include "replication/health/pace.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace quorate::replication {

void Pace::update(const Goal& newest, const Progress& progress, Instant now) {
  while (timed_ || std::exchange(newest_, newest.barrier.round) != newest.barrier.round) {
    if (!timed_) timed_ = newest;
    const Duration wait = now - timed_->set_at;
    if (!round_reached_ && progress.confirmed >= timed_->barrier.round) {
      round_reached_ = true;
      last_completed_.round_wait = wait;
      stalls_.observe(timed_->set_at, wait);
      open_.round_wait = std::max(open_.round_wait, wait);
    }
    if (!progress.passes(timed_->barrier)) return;
    last_completed_.wait = wait;
    open_.wait = std::max(open_.wait, wait);
    open_.shortest = std::min(open_.shortest, wait);
    open_.progressed = completed_ = true;
    if (timed_->barrier.durable > last_sync_.barrier.durable) {
      last_sync_ = *timed_;
      last_sync_took_ = wait - last_completed_.round_wait;
    }
    round_reached_ = false;
    timed_.reset();
  }
}

const Pace::Slice* Pace::end_slice(bool busy, Instant now) {
  Slice ended = std::exchange(open_, {});
  if (!std::exchange(completed_, false)) {
    if (!timed_) return nullptr;
    ended = {last_completed_.wait, last_completed_.round_wait,
             ended.progressed};  // A young wait says nothing yet.
  }
  if (timed_) {
    ended.wait = std::max(ended.wait, now - timed_->set_at);
    if (!round_reached_) ended.round_wait = std::max(ended.round_wait, now - timed_->set_at);
  }
  if (busy) add_to_tail(ended.wait);
  return &(slices_[count_++ % kSlices] = ended);
}

void Pace::excuse(std::size_t last) {
  for (std::size_t age = 0; age < std::min({last, count_, kSlices}); ++age)
    slices_[(count_ - 1 - age) % kSlices].excused = true;
}

void Pace::add_to_tail(Duration wait) {
  Duration& block = blocks_[busy_slices_ / kSlicesInBlock % kBlocks];
  block = busy_slices_ % kSlicesInBlock == 0 ? wait : std::max(block, wait);
  if (++busy_slices_ % kSlicesInBlock != 0) return;
  std::array<Duration, kBlocks> sorted = blocks_;
  const std::size_t full = std::min(busy_slices_ / kSlicesInBlock, kBlocks);
  std::nth_element(sorted.begin(), sorted.begin() + full / 2, sorted.begin() + full);
  tail_ = sorted[full / 2];
}

Duration Pace::longest(std::size_t last, std::size_t skipped) const {
  std::array<Duration, kSlices> waits{};
  for (std::size_t age = 0; age < std::min(last, count_); ++age) waits[age] = slice(age).wait;
  std::nth_element(waits.begin(), waits.begin() + skipped, waits.begin() + last, std::greater());
  return waits[skipped];
}

Duration Pace::base(std::size_t last, bool excuses) const {
  std::array<Duration, kSlices> waits{};
  const std::size_t count = std::min(last, count_);
  for (std::size_t age = 0; age < count; ++age)
    waits[age] = excuses && slice(age).excused ? 0us : slice(age).wait;
  std::nth_element(waits.begin(), waits.begin() + count / 4, waits.begin() + count);
  return waits[count / 4];
}

Duration Pace::shortest(std::size_t last) const {
  if (count_ - forgiven_ < last) return {};
  Duration shortest = Duration::max();
  for (std::size_t age = 0; age < last; ++age) shortest = std::min(shortest, slice(age).shortest);
  return count_ended(last) >= 2 ? shortest : Duration::zero();
}

Duration Pace::longest_round(std::size_t last) const {
  Duration longest{};
  for (std::size_t age = 0; age < std::min(last, count_); ++age)
    longest = std::max(longest, slice(age).round_wait);
  return longest;
}

std::size_t Pace::count_ended(std::size_t last) const {
  std::size_t ended = 0;
  for (std::size_t age = 0; age < std::min(last, count_); ++age)
    ended += slice(age).shortest != Duration::max();
  return ended;
}

std::size_t Pace::count_over(std::size_t last, Duration bar) const {
  std::size_t over = 0;
  for (std::size_t age = 0; age < std::min(last, count_ - forgiven_); ++age)
    over += slice(age).wait > bar && !slice(age).excused;
  return over;
}

bool Pace::recurs(std::size_t last, Duration bar) const {
  std::optional<std::size_t> latest;
  for (std::size_t age = 0; age < std::min(last, count_ - forgiven_); ++age) {
    if (slice(age).wait <= bar || !slice(age).progressed) continue;
    latest = latest.value_or(age);
    if (age > *latest + 1) return true;
  }
  return false;
}

bool Pace::waits_for_disk(std::size_t last) const {
  Duration excess{};
  for (std::size_t age = 0; age < std::min(last, count_); ++age)
    excess += slice(age).wait - 2 * slice(age).round_wait;
  return excess > Duration::zero();
}

}  // namespace quorate::replication
