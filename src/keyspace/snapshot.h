// Turns data into effects.
#pragma once

#include <memory>
#include <set>

#include "keyspace/store.h"
#include "replication/dataset.h"

namespace quorate::keyspace {

// Records the effect that replaces a key with this item's value and deadline. For a boxed item that value is
// empty, and the object's walk gives the rest.
void describe(const Item& item, Recorder out);

// As Dataset::repeats_names. Streams and packed hashes share names.
bool repeats_names(std::string_view piece);

// The cursor covers the library slot too, and must not outlive the store. It scans `width` slots by turns, a
// piece of each.
std::unique_ptr<replication::SnapshotCursor> open_snapshot(Store& store, const SlotSet& slots,
                                                           std::size_t width = 1);
// One that covers only these keys, and the gateways' sessions.
using KeySet = std::set<std::pair<Slot, std::string>>;
std::unique_ptr<replication::SnapshotCursor> open_snapshot(Store& store, KeySet keys);
// One that covers that key alone.
std::unique_ptr<replication::SnapshotCursor> open_snapshot_of_key(Store& store, KeySet::value_type key);

}  // namespace quorate::keyspace
