// Who may succeed a shard's primary, as far as the map shows.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cluster/state/map.h"

namespace quorate::cluster {

// The live in-sync replicas that could lead, in the order in which they stand.
std::vector<const NodeEntry*> live_candidates(const Map& map, const Record& record);

// Why this restarted node's disk holds every write that its copy in the record acknowledged (S14), or "".
std::string_view proof_of_log(const Map& map, const Record& record, const NodeEntry& entry);

// The nodes that have such a proof, the furthest log first.
std::vector<const NodeEntry*> restarted_candidates(const Map& map, const Record& record);

struct Condition {
  enum class State { kOk, kShort, kReadOnly, kElecting, kDown };
  State state;
  std::string why;  // Empty for kOk.

  bool led() const { return state <= State::kReadOnly; }
};

Condition condition_of(const Map& map, const Record& record);

}  // namespace quorate::cluster
