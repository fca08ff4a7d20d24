#include "cluster/runtime/event_log.h"

namespace quorate::cluster {

void EventLog::add(Event event) {
  event.time_us = unix_offset_us_ + timers_.now().time_since_epoch().count();
  ++counts_[event.kind];
  auto& of_kind = kept_[event.kind];
  if (of_kind.size() == (is_echo(event.kind) ? kEchoesKept : kEventsKept)) of_kind.pop_front();
  of_kind.emplace_back(added_++, event);
  fresh_.push_back(std::move(event));
}

std::vector<const Event*> EventLog::kept() const {
  std::vector<std::pair<std::uint64_t, const Event*>> numbered;
  for (const auto& [kind, events] : kept_) {
    for (const auto& [number, event] : events) numbered.emplace_back(number, &event);
  }
  std::ranges::sort(numbered);
  const auto events = numbered | std::views::values;
  return {events.begin(), events.end()};
}

void EventLog::flush(Output& output) {
  output.events = std::exchange(fresh_, {});
  output.claimed = std::exchange(claimed_, {});
  output.chosen = std::exchange(chosen_, {});
}

}  // namespace quorate::cluster
