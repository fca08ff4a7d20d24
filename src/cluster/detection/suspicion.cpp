#include "cluster/detection/suspicion.h"

#include "base/testing.h"

namespace quorate::cluster {
namespace {

constexpr std::size_t kSampleSize = 8;
constexpr std::size_t kSampleVerdict = 5;

}  // namespace

Duration time_to_check(const Context& context, bool refused) {
  return (refused ? 0ms : context.options.probe_window()) + context.options.probe_every() +
         500us * context.map.roll().seats.size();
}

bool Suspicion::needs_sample() const {
  if (!context_->large_roll() || reports_.total() >= kSampleVerdict) return false;
  if (!grounds_.shard_peer) return true;
  return !grounds_.refused && (sampling_ || timer_.repeated() || grounds_.wary);
}

void Suspicion::start_asking() {
  sampling_ = false;
  timer_.start(context_->now, time_to_check(*context_, grounds_.refused), context_->options.node_timeout / 2);
}

const Tally* Suspicion::count(const NodeId& reporter) {
  const Roll& roll = context_->map.roll();
  const auto seat = roll.seat_of(reporter);
  if (!seat || roll_ != roll.number) return nullptr;
  reports_.count(*seat);
  if (sampling_ && !needs_sample()) start_asking();
  return reports_.majority() ? &reports_ : nullptr;
}

bool Suspicion::likely_true() {
  return !sampling_ && !timer_.repeated() &&
         (grounds_.refused || context_->due(since_ + context_->options.probe_window() / 2));
}

void Suspicion::turn(Grounds grounds) {
  Context& context = *context_;
  const Roll& roll = context.map.roll();
  grounds_ = grounds;
  const bool new_roll = std::exchange(roll_, roll.number) != roll.number;
  if (new_roll) start_asking();
  if (!timer_.fire(context)) return;
  if (new_roll || context.now - since_ > 2 * context.options.node_timeout) {
    if (!new_roll) QUORATE_PROBE("reports_expired");
    since_ = context.now;
    reports_ = Tally(roll);
  }
  std::vector<NodeId> voters;
  for (std::size_t seat = 0; seat < roll.seats.size(); ++seat) {
    if (!reports_.has(seat) && roll.seats[seat].node != suspect_->id) voters.push_back(roll.seats[seat].node);
  }
  sampling_ = needs_sample();
  if (sampling_) {
    QUORATE_PROBE("jury_asked");
    const std::size_t size = std::min(kSampleSize, voters.size());
    for (std::size_t i = 0; i < size; ++i)
      std::swap(voters[i], voters[i + context.random.below(voters.size() - i)]);
    voters.resize(size);
  }
  context.ask(voters, Check{suspect_->id, suspect_->run, grounds.refused}, timer_);
}

}  // namespace quorate::cluster
