// How long each node that was dropped for lateness must keep pace before it is waited for again.
#pragma once

#include <map>

#include "base/ids.h"
#include "replication/timing.h"

namespace quorate::replication {

class Probation {
 public:
  explicit Probation(const Timing& timing) : timing_(timing) {}

  // Twice as long as the node's last, unless that is forgiven.
  void begin(const NodeId& node, Instant now);
  // The time since the last call counts for the node or, several times over, against it.
  void observe(const NodeId& node, bool kept_pace, Instant now);
  void start_over(const NodeId& node, Instant now);

  bool knows(const NodeId& node) const { return terms_.contains(node); }
  bool bars(const NodeId& node) const;

 private:
  struct Term {
    Duration length{};
    Duration left{};
    Instant observed_at;
  };

  const Timing& timing_;
  std::map<NodeId, Term> terms_;
};

}  // namespace quorate::replication
