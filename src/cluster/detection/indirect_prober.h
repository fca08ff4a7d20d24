// A voter's part in failure detection: asked to check a run, it reports once the run's port has refused or it
// has been silent for a probe window. That is longer while other suspects have been slow to answer, and much
// shorter once this voter finds the whole rack silent too.
//
// A report always rests on this voter's own probe or knock (E1). A check that comes by a relay is first made
// by that relay. The other voters of its host drop the check if the run answered the relay, knock if it
// refused, and probe if they have heard neither halfway through the window.
#pragma once

#include <map>
#include <vector>

#include "cluster/detection/rack_monitor.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

// A report for a node that has also asked for a promise. The acceptor sends it.
struct DueReport {
  Sender asker;
  Unreachable report;
  Prepare prepare;
};

class IndirectProber {
 public:
  IndirectProber(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox,
                 RackMonitor& racks)
      : map_(map), timing_(timing), timers_(timers), outbox_(outbox), racks_(racks) {}

  void on(const Sender& from, const Check& check);
  // For a round, whose Voter begins a check, and then asks whether the run is unreachable. Nothing means
  // that the check goes on.
  void check(const NodeEntry& entry, const Accusation& accusation);
  std::optional<bool> finding(const NodeEntry& entry) const;
  // The run has answered. Returns whether someone was waiting for a report on it.
  bool clear(const NodeId& node, RunId run);
  void confirm_refusal(const NodeId& node, RunId run);  // A relay has found its port closed.
  void refused(const Address& address);
  void refused(std::uint64_t key);
  // Silence before `punctual_since` does not count.
  void turn(Instant punctual_since);

  std::vector<DueReport> take_due_reports() { return std::exchange(due_reports_, {}); }
  bool busy() const { return !inquiries_.empty(); }

 private:
  struct Asker {
    Sender sender;
    std::optional<Prepare> prepare;
  };
  struct Inquiry {
    const NodeEntry* entry = nullptr;
    RunId run;
    Instant since;
    Instant until;
    Instant next_probe;
    Instant next_knock;              // Not before this, and only when asked again.
    Instant unanswered_at = kNever;  // When the first probe has had the least time to be answered.
    bool refused = false;
    bool rack = false;      // The asker found its whole rack silent.
    Duration head_start{};  // By which that rack's silence was in question before this run's.
    bool lost = false;
    bool first_hand = false;
    bool owes_finding = false;
    std::vector<Asker> askers;  // Waiting for the report.
  };

  Inquiry* find(const NodeId& node, RunId run);
  Inquiry& open(const NodeEntry& entry, bool rack);
  void go_first_hand(Inquiry& inquiry, bool refused);
  Duration slack() const;
  void report(Inquiry& inquiry);
  void share_finding(Inquiry& inquiry, bool refused);
  bool tend(Inquiry& inquiry, Instant punctual_since);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  RackMonitor& racks_;
  std::vector<DueReport> due_reports_;
  std::map<std::uint64_t, Inquiry> inquiries_;  // By key_of.
  Duration slowest_answer_{};                   // Of a suspect, lately.
  Instant slowest_at_{};
};

}  // namespace quorate::cluster
