// What this node has seen and decided: events for the operator, and ballots' values for the simulator's
// checks.
#pragma once

#include <deque>
#include <map>

#include "cluster/output.h"
#include "cluster/runtime/timers.h"

namespace quorate::cluster {

class EventLog {
 public:
  // Of each kind, so that suspicions and notes never push out a decision.
  static constexpr std::size_t kEventsKept = 512;
  static constexpr std::size_t kEchoesKept = 2048;  // A lost rack of a large cluster brings hundreds.
  static std::size_t most_kept(EventKind kind) { return is_echo(kind) ? kEchoesKept : kEventsKept; }

  // `unix_us` is the wall clock at this moment.
  EventLog(const Timers& timers, std::int64_t unix_us)
      : timers_(timers), unix_offset_us_(unix_us - timers.now().time_since_epoch().count()) {}

  std::int64_t unix_us() const { return unix_offset_us_ + timers_.now().time_since_epoch().count(); }
  std::uint64_t unix_ms() const { return unix_us() > 0 ? unix_us() / 1000 : 0; }

  void set_offset(Duration offset) { unix_offset_us_ = offset.count(); }  // From the monotonic clock.
  void add(Event event);
  void remember(std::vector<Event> earlier);  // They go before those of this run.
  void claimed(Proposal proposal) { claimed_.push_back(std::move(proposal)); }
  void chosen(const Record& record) { chosen_.push_back(record); }
  void flush(Output& output);  // Hands over all that is new.

  std::vector<const Event*> kept() const;  // Oldest first.
  std::uint64_t count(EventKind kind) const { return counts_.contains(kind) ? counts_.at(kind) : 0; }

 private:
  void keep(Event event);

  const Timers& timers_;
  std::int64_t unix_offset_us_;
  std::map<EventKind, std::deque<std::pair<std::uint64_t, Event>>> kept_;  // Each with its number.
  std::uint64_t added_ = 0;
  std::map<EventKind, std::uint64_t> counts_;
  std::vector<Event> fresh_;
  std::vector<Proposal> claimed_;
  std::vector<Record> chosen_;
};

}  // namespace quorate::cluster
