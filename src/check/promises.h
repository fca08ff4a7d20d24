// The checks of a finished history, one for each promise. Each returns what it finds broken.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "check/history.h"
#include "check/linearizability.h"

namespace quorate::check {

using Violations = std::vector<Violation>;

struct History {
  Instant origin;  // Evidence shows times since this.
  // Operations on objects. The last on each is a read after all faults have ended.
  std::deque<Operation> operations;
  // `HSET ledger entry 1` with an entry that is never used again, and a closing HKEYS for each ledger.
  std::deque<Operation> ledger;
};

// Every object's operations have one order that explains them. A search that gives up counts as a failure.
Violations check_linearizable(const History& history, const SearchOptions& options);

// A ledger ends with every acknowledged entry, no refused one, and none that was never sent.
Violations check_ledgers(const History& history);

// What is pipelined behind a refused request for the same slot does not run.
Violations check_pipelines(const History& history);

// One node answers for a slot in an epoch, and none answers in an epoch older than one already seen.
Violations check_fences(const History& history);

struct Outage {
  Instant from;
  Instant until;

  Duration length() const { return until - from; }
};

// The longest time between `from` and `until` with no acknowledgement. `acknowledged` is sorted.
Outage longest_outage(const std::vector<Instant>& acknowledged, Instant from, Instant until);

}  // namespace quorate::check
