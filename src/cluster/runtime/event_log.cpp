#include "cluster/runtime/event_log.h"

namespace quorate::cluster {

void EventLog::add(Event event) {
  event.time_us = unix_offset_us_ + timers_.now().time_since_epoch().count();
  ++counts_[event.kind];
  fresh_.push_back(event);
  keep(std::move(event));
}

void EventLog::remember(std::vector<Event> earlier) {
  for (const Event* const event : kept()) earlier.push_back(*event);
  kept_.clear();
  for (Event& event : earlier) keep(std::move(event));
}

void EventLog::keep(Event event) {
  auto& of_kind = kept_[event.kind];
  if (of_kind.size() == most_kept(event.kind)) of_kind.pop_front();
  of_kind.emplace_back(added_++, std::move(event));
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
