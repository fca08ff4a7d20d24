// Who may succeed a shard's primary, as far as the map shows. Ballots, status and recovery all go by
// judge_succession.
#pragma once

#include <variant>
#include <vector>

#include "cluster/state/logs.h"

namespace quorate::cluster {

// The candidate may take over, given a cause.
struct Lead {
  Proof proof;
};

// The shard needs only time.
struct Await {
  enum class For {
    kPrimary,      // It is not gone.
    kCandidates,   // The nodes are about to stand.
    kFolderCheck,  // That takes only a majority of the voters, as an election does.
    kSplice,       // The first node appends the tail of the second.
    kLoading,
    kRestartWait,  // Or for the silent nodes, if they are sooner.
  };
  For what;
  std::vector<NodeId> nodes;
};

// Someone must start a node, mend a disk or recover the shard.
struct NeedsOperator {
  enum class Reason {
    kExposed,
    kFailingDisks,
    kAllFailed,
    kRivalForSlots,
    kOlderFolders,
    kDoubtedFolders,
    kUnwritableLog,  // Of the node.
    kSilentLogs,     // Of the nodes.
    kNoProof,
  };
  Reason reason;
  std::vector<NodeId> nodes;
};

using Succession = std::variant<Lead, Await, NeedsOperator>;

// Whether the candidate may lead and, if not, what the shard is waiting for. It may be null.
Succession judge_succession(const Map& map, const Record& record, const NodeEntry* candidate);

inline bool may_lead(const Map& map, const Record& record, const NodeEntry& candidate) {
  return std::holds_alternative<Lead>(judge_succession(map, record, &candidate));
}

// The live in-sync replicas that could lead, in the order in which they stand.
std::vector<const NodeEntry*> live_candidates(const Map& map, const Record& record);

// The other nodes that may lead, the furthest log first.
std::vector<const NodeEntry*> restarted_candidates(const Map& map, const Record& record);

// A shard that has come back from folders older than a move still has the slots that it gave away. Otherwise
// two records share slots only while this map is behind.
const Record* rival_for_slots(const Map& map, const Record& record);

}  // namespace quorate::cluster
