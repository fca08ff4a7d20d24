#include "cluster/state/dead_shards.h"

#include "cluster/state/tails.h"

namespace quorate::cluster {
namespace {

// The incoming move, as its source's record has it.
const Move* at_source(const Map& map, const Record& record) {
  if (!record.incoming) return nullptr;
  const Record* source = map.record(record.incoming->peer);
  if (!source || source->epoch < record.incoming->begun) return &*record.incoming;
  return source->outgoing && source->outgoing->id == record.incoming->id ? &*source->outgoing : nullptr;
}

}  // namespace

bool holds_nothing(const Map& map, const Record& record) {
  if (!record.slots.empty() || at_source(map, record)) return false;
  const Record* target = record.outgoing ? map.record(record.outgoing->peer) : nullptr;
  return !record.outgoing || (record.outgoing->dropped && target && target->added > record.outgoing->begun);
}

bool is_dead(const Map& map, ShardId shard) {
  const Record* record = map.record(shard);
  return record && !record->retired() && !holds_nothing(map, *record) && map.live_copies(*record) == 0;
}

const Record* record_that_needs(const Map& map, const NodeEntry& node) {
  if (const Record* record = map.recorded(node.id)) return record;
  for (const Record& record : map.active_records()) {
    if (!is_dead(map, record.shard())) continue;
    const bool copy_is_back = std::ranges::any_of(record.in_sync, [&](const Member& member) {
      const NodeEntry* entry = map.node(member.node);
      return entry && entry->alive() && entry->holds_data_of(record.shard());
    });
    // The record does not say which of the shard's nodes a tail fits.
    const bool may_splice = has_logged(node, record) ||
                            (record.anchor && record.eligible.empty() && node.shard == record.shard());
    if (record.names(node.id) || (may_splice && !copy_is_back)) return &record;
  }
  return nullptr;
}

SlotSet slots_at_stake(const Map& map, const Record& record) {
  const Move* move = at_source(map, record);
  return move && move->dropped ? record.slots | move->slots : record.slots;
}

bool awaits_source(const Map& map, const Record& record) {
  const Move* move = at_source(map, record);
  return move && !move->dropped;
}

void add_revival(Record& record, replication::Revival revival) {
  std::vector<replication::Revival>& revivals = record.revivals;
  if (revivals.size() == kMaxRevivals) {
    revivals[1].kept = std::min(revivals[0].kept, revivals[1].kept);
    revivals[1].slots = revivals[0].slots | revivals[1].slots;
    revivals.erase(revivals.begin());
  }
  revivals.push_back(std::move(revival));
}

}  // namespace quorate::cluster
