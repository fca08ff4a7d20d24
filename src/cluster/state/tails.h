// What the tails of loggers mean for a shard that has lost its primary (L4, L5).
#pragma once

#include "cluster/state/map.h"

namespace quorate::cluster {

// The node keeps a tail of the record's shard.
bool has_logged(const NodeEntry& entry, const Record& record);
// The node's tail, if that is of the record's tenure or of a later one of its shard.
const replication::TailSummary* tail_of(const NodeEntry& entry, const Record& record);

// What came of this copy's splice of that logger's tail. Null if it has made none.
const replication::Spliced* splice_of(const IdleData& data, CopyId logger);

// What the record's logger could prove of its tail, if this copy has spliced all of that.
replication::TailProof proof_by_logger(const Record& record, const IdleData& data);

// A live node whose tail this node's copy has yet to splice, or null. A tail that no record names proves
// nothing, but it may hold writes that a comparison of logs or an operator's recovery should keep.
const NodeEntry* unspliced_tail(const Map& map, const Record& record, const NodeEntry& entry);
// The same, if the node can do that now.
const NodeEntry* tail_to_splice(const Map& map, const Record& record, const NodeEntry& entry);

// The record names a logger, and nothing shows that it has ended.
bool has_live_logger(const Map& map, const Record& record);

}  // namespace quorate::cluster
