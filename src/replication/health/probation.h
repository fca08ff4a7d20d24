// How long each node that was dropped for lateness must keep pace before it is waited for again.
#pragma once

#include <map>

#include "base/ids.h"
#include "replication/timing.h"

namespace quorate::replication {

class Probation {
 public:
  explicit Probation(const Timing& timing) : timing_(timing) {}

  // A first one is brief if it may be a false alarm. Each later one is twice as long as the last.
  void begin(const NodeId& node, bool proven_slow, Instant now);
  // The time since the last call counts for the node or, several times over, against it.
  void observe(const NodeId& node, bool kept_pace, Instant now);
  // The node is known to be sick, so its term is no brief one.
  void start_over(const NodeId& node, Instant now);
  // Nothing showed that this copy was slow when its term began. It may have been about to stop.
  void excuse(const NodeId& node, CopyId copy) { terms_.at(node).excused = copy; }
  // An excused copy's term is not held against the node's next copy.
  void meet(const NodeId& node, CopyId copy);

  bool knows(const NodeId& node) const { return terms_.contains(node); }
  bool bars(const NodeId& node) const;

 private:
  struct Term {
    Duration length{};
    Duration left{};
    Instant observed_at;
    CopyId excused{};
  };

  const Timing& timing_;
  std::map<NodeId, Term> terms_;
};

}  // namespace quorate::replication
