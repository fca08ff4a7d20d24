#include "cluster/transport/canvass.h"

#include "base/testing.h"

namespace quorate::cluster {

void Canvass::start(Duration first_repeat, Duration longest_repeat) {
  stop();
  timer_.start(timers_.now(), first_repeat, longest_repeat);
}

void Canvass::stop() {
  timer_ = {};
  spared_.clear();
  follow_up_at_ = kNever;
}

void Canvass::ask(std::vector<NodeId> voters, Message request) {
  spared_ = repeated() ? std::vector<NodeId>() : outbox_.spare_some(voters);
  request_ = std::move(request);
  outbox_.ask(voters, request_, timer_);
}

// On a slow network answers go on trickling in. If they stop, too many of those asked are dead.
void Canvass::answered(std::size_t so_far) {
  if (4 * so_far >= map_.roll().majority()) follow_up_at_ = timers_.now() + timing_.follow_up_after;
}

void Canvass::follow_up() {
  if (spared_.empty() || !timers_.reached_or_wake(follow_up_at_)) return;
  QUORATE_PROBE("spared_voters_asked");
  outbox_.ask(std::exchange(spared_, {}), request_, timer_);
}

}  // namespace quorate::cluster
