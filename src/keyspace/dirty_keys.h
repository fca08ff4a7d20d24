// The keyspace's part in repairing a copy that has applied writes which its shard dropped (N4).
#pragma once

#include <memory>

#include "keyspace/store.h"
#include "replication/dataset.h"

namespace quorate::keyspace {

// These are Dataset::forget and Dataset::snapshot_of. Their results must not outlive the store.
std::unique_ptr<replication::DirtyKeys> forget_touched(Store& store, std::string_view entries);
std::unique_ptr<replication::SnapshotCursor> open_snapshot_of(Store& store, std::string_view names);

}  // namespace quorate::keyspace
