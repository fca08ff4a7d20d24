// Who may succeed a shard's primary, as far as the map shows.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cluster/state/map.h"

namespace quorate::cluster {

// The live in-sync replicas that could lead, in the order in which they stand.
std::vector<const NodeEntry*> live_candidates(const Map& map, const Record& record);

// How far the shard's stream had got, by the beats of nodes that have come back with doubted folders (F3).
Position known_committed(const Map& map, const Record& record);

// Some of the record's live nodes have its data, and each of their folders may be an older one (F3).
bool has_only_doubted_logs(const Map& map, const Record& record);

// The nodes whose logs must be compared before any of them leads, and that have not yet shown theirs (R3).
std::vector<NodeId> awaited_logs(const Map& map, const Record& record);

// A shard that has come back from folders older than a move still has the slots that it gave away. Otherwise
// two records share slots only while this map is behind.
const Record* rival_for_slots(const Map& map, const Record& record);

// Whether a node that was born at its address, as its `saved` entry says, may still have to show a shard that
// the folder which was there is gone. The map is the one that it saved.
bool stands_for_emptied_folder(const Map& map, const NodeEntry& saved);

// Why this restarted node's disk holds every write that the record's copies acknowledged (S14), or "".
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
