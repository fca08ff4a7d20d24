#include "cluster/runtime/event_log.h"

namespace quorate::cluster {

void EventLog::add(Event event) {
  event.time_us = unix_offset_us_ + timers_.now().time_since_epoch().count();
  ++counts_[event.kind];
  if (kept_.size() == kEventsKept) kept_.pop_front();
  kept_.push_back(event);
  fresh_.push_back(std::move(event));
}

void EventLog::flush(Output& output) {
  output.events = std::exchange(fresh_, {});
  output.claimed = std::exchange(claimed_, {});
  output.chosen = std::exchange(chosen_, {});
}

}  // namespace quorate::cluster
