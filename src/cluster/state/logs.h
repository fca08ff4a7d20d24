// What the logs of a shard's nodes prove, as far as the map shows (S14, S18, R3, F3, F4, L4, L5).
// succession.h draws the conclusion.
#pragma once

#include <vector>

#include "cluster/state/map.h"

namespace quorate::cluster {

// Why a copy has every write that its shard has acknowledged.
enum class Proof {
  kInSync,       // S9
  kEligible,     // S18
  kSplicedTail,  // L4
  kCompleteLog,  // S14's first,
  kLatestLog,    // second
  kMark,         // and third.
  kTrustedLogs,  // F4
};

// For a copy that is not in sync.
std::optional<Proof> proof_from_logs(const Map& map, const Record& record, const NodeEntry& entry);

// The record's nodes, and the others that hold its shard: they may have been in sync later than it shows, or
// have been dropped later than anyone saw. One that was drained rejoins when it next starts.
bool is_holder(const Record& record, const NodeEntry& entry);

// The nodes whose logs must be compared before any of them leads, and that have not yet shown theirs (R3).
std::vector<NodeId> awaited_logs(const Map& map, const Record& record);
// Enough sound logs are at hand to go on without those, once they are trusted (F4).
bool will_do_without(const Map& map, const Record& record, const std::vector<NodeId>& silent);
// The node's log has all that its in-sync copy acknowledged, unless its disk was rolled back unseen.
bool has_sound_log(const Map& map, const Record& record, const NodeEntry& entry);
// The node has a log of the shard, and has yet to check its folder with the voters (F3).
bool is_being_judged(const Record& record, const NodeEntry& entry);

// How far the shard's stream had got, by the beats of nodes that have come back with doubted folders (F3).
Position known_committed(const Map& map, const Record& record);
// No log reaches that far.
bool lacks_committed_writes(const Map& map, const Record& record);
// Some of the record's live nodes have its data, and each of their folders may be an older one (F3).
bool has_only_doubted_logs(const Map& map, const Record& record);

// The node with the latest log, if it cannot write. The others may be older folders, so they wait for it.
const NodeEntry* unwritable_latest_log(const Map& map, const Record& record);
// That node, if this one has yet to copy the end of its log.
const NodeEntry* unwritable_log_to_splice(const Map& map, const Record& record, const NodeEntry& entry);
// The shard has lost a lone primary, and the node's log goes beyond what that one inherited (S18).
bool is_eligible_if_cut(const Map& map, const Record& record, const NodeEntry& entry);
// The node that has shown a later log than any live node has, and has failed since.
const NodeEntry* failed_latest_log(const Map& map, const Record& record);

// Whether a node that was born at its address, as its `saved` entry says, may still have to show a shard that
// the folder which was there is gone. The map is the one that it saved.
bool stands_for_emptied_folder(const Map& map, const NodeEntry& saved);

}  // namespace quorate::cluster
