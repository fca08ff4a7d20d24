#include "cluster/transport/petitioner.h"

#include <utility>

#include "base/testing.h"

namespace quorate::cluster {
namespace {

constexpr unsigned kCoordinatorsTried = 2;

}  // namespace

void Petitioner::open(Petition::Request request, bool urgent) {
  petition_ = {std::move(request), urgent, outbox_.next_nonce()};
  coordinator_ = nullptr;
  passed_over_ = 0;
  until_ = timers_.now() + timing_.petition_lasts;
  turn();
}

bool Petitioner::on(const Ruling& ruling) {
  if (!petition_ || ruling.nonce != petition_->nonce) return false;
  timer_.start(timers_.now() + pause() / 2, pause(), pause());
  pass_over_at_ = timers_.now() + 4 * pause();
  doubted_ = false;
  if (ruling.outcome != Ruling::Outcome::kAtWork) close();
  return true;
}

void Petitioner::turn_to(const NodeEntry* coordinator) {
  if (coordinator_ == coordinator) return;
  doubted_ = std::exchange(coordinator_, coordinator) != nullptr;
  pass_over_at_ = timers_.now() + timing_.repeat_first + (1 + 2 * passed_over_) * pause();
  timer_.start(timers_.now(), timing_.repeat_first + 4 * outbox_.round_trip(), pause() / 2);
}

void Petitioner::turn() {
  if (!petition_) return;
  CoordinatorChoice& choice = outbox_.coordinators();
  if (coordinator_ && timers_.reached_or_wake(pass_over_at_)) {
    QUORATE_PROBE("coordinator_passed_over");
    choice.pass_over(coordinator_->id);
    ++passed_over_;
  }
  if (!coordinator_ || !choice.is_sound(*coordinator_)) turn_to(choice.choose());
  if (!coordinator_ || passed_over_ == kCoordinatorsTried || timers_.reached(until_)) {
    QUORATE_PROBE("no_coordinator_answers");
    timers_.wake_by(timers_.now());
    return close();
  }
  if (!timer_.fire(timers_)) return;
  // Linux rations the ICMP messages that would tell of a dead coordinator.
  if (std::exchange(doubted_, true)) outbox_.knock(coordinator_->address);
  petition_->repeat = timer_.repeated();
  outbox_.send(coordinator_->id, *petition_);
}

}  // namespace quorate::cluster
