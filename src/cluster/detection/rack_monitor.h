// Finds out whether a whole rack has fallen silent, which justifies a much shorter wait than one node does.
//
// A poll probes nodes on several of the rack's hosts, and a few controls in other racks or zones. The
// controls show that this node can hear, and how long an answer takes at present. Any message from the rack
// ends the poll.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <string>
#include <vector>

#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class RackMonitor {
 public:
  RackMonitor(const LocalMap& map, const Timing& timing, Timers& timers, Random& random, Outbox& outbox)
      : map_(map), timing_(timing), timers_(timers), random_(random), outbox_(outbox) {}

  // Starts a poll, unless one has run lately. This node's own rack, and one with a single host, get none.
  void poll(const std::string& rack);
  void heard_from(const NodeId& node);
  void answered(const NodeId& node);  // A probe of this node's.
  void turn();

  bool silent(const std::string& rack) const;
  Instant unanswered_since(const std::string& rack) const;  // When its poll began, or never.

 private:
  struct Poll {
    Instant begun;
    Instant next_round;
    std::vector<NodeId> targets;   // Each on another host.
    std::vector<NodeId> controls;  // Those that have yet to answer.
    std::size_t answers_needed = 0;
    Duration wait{};  // Known once enough controls have answered.
    unsigned rounds = 0;
    bool silent = false;
  };
  struct Rack {
    std::optional<Poll> poll;
    Instant next_poll{};
    Duration slack{};  // Added to the wait, since the rack once answered late.
    Instant slack_until{};
  };

  std::vector<NodeId> sample(std::size_t count, absl::FunctionRef<bool(const NodeEntry&)> wanted);
  void tend(Poll& poll);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Random& random_;
  Outbox& outbox_;
  std::map<std::string, Rack> racks_;
};

}  // namespace quorate::cluster
