// Which run of a restore or migration was the last to take each of a shard's slots (M2). The list is a key of
// the library slot, so that every later primary has it too, and it stays when the runs have ended.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/slots.h"

namespace quorate::node {

// A shard's primaries issue these in rising order. They mean nothing to another shard.
struct RunNumber {
  ClusterId cluster;  // A recovery of the roll changes it.
  ShardId shard;
  Tenure tenure;
  std::uint64_t ticket = 0;

  QUORATE_FIELDS(cluster, shard, tenure, ticket)
  friend auto operator<=>(const RunNumber&, const RunNumber&) = default;
};

struct SlotClaim {
  RunNumber run;
  SlotSet slots;

  QUORATE_FIELDS(run, slots)
};

class SlotClaims {
 public:
  // From the key's value, which is empty if it is absent. A tool or standby of release 0.3.0 may have brought
  // another shard's list, so claims that this shard cannot have granted by `latest` are left out.
  SlotClaims(std::string_view value, RunNumber latest);

  // Whether the run is this shard's, and no later run has taken any of those slots.
  bool allow(const SlotClaim& claim) const;
  // The key's value once that claim is granted.
  std::string with(const SlotClaim& claim) const;

 private:
  bool issued(RunNumber run) const {
    return run.cluster == latest_.cluster && run.shard == latest_.shard && run <= latest_;
  }

  RunNumber latest_;
  std::vector<SlotClaim> claims_;  // In the order of their runs. No slot is in two.
};

}  // namespace quorate::node
