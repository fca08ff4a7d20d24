#include "cluster/state/doubt.h"

#include "base/testing.h"

namespace quorate::cluster {

bool in_question(const Map& map, const Record& record) {
  return !map.roll().vouches_for(record) &&
         (map.roll().level >= kSecondProtocolLevel || !map.has_outlived(record)) &&
         !QUORATE_BROKEN("R5_live");
}

bool all_copies_speak(const Map& map, const Record& record) {
  return std::ranges::all_of(record.in_sync, [&](const Member& member) {
    const NodeEntry* entry = map.node(member.node);
    return entry && !entry->has_lost(member) && map.has_heard_afresh(*entry);
  });
}

bool copies_must_end(const Map& map, const Record& record) {
  return in_question(map, record) &&
         (map.live_copies(record) < record.in_sync.size() || !record.eligible.empty());
}

}  // namespace quorate::cluster
