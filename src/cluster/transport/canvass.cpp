#include "cluster/transport/canvass.h"

namespace quorate::cluster {

void Canvass::start(Duration first_repeat, Duration longest_repeat) {
  stop();
  timer_.start(timers_.now(), first_repeat, longest_repeat);
}

void Canvass::stop() {
  timer_ = {};
  petitioner_.close();
}

bool Canvass::fire() {
  petitioner_.turn();
  return !petitioner_.is_open() && timer_.fire(timers_);
}

}  // namespace quorate::cluster
