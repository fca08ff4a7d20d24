#include "cluster/state/witnesses.h"

#include "base/testing.h"

namespace quorate::cluster {
namespace {

// Of the in-sync copies of all shards.
struct Attendance {
  std::size_t copies = 0;
  std::size_t heard = 0;
  bool any_live = false;     // One has not restarted, so it is no older folder.
  bool whole_shard = false;  // So if that shard has an intact copy, it has spoken.
  bool every_node = false;   // Spares too, since one may have replaced a copy in a forgotten record.
};

Attendance attendance_of(const Map& map, const std::set<NodeId>& present) {
  std::set<std::string> births;  // A node that was born at an address speaks for the folder that was there.
  for (const NodeId& id : present) {
    const NodeEntry* entry = map.node(id);
    if (entry && entry->first_run && map.has_heard(*entry)) births.insert(entry->address.text());
  }
  Attendance attendance;
  attendance.every_node = std::ranges::all_of(map.nodes(), [&](const NodeEntry& entry) {
    return present.contains(entry.id) || births.contains(entry.address.text());
  });
  for (const Record& record : map.active_records()) {
    std::size_t heard = 0;
    bool live = false;
    for (const Member& member : record.in_sync) {
      const NodeEntry* entry = map.node(member.node);
      if (!entry) continue;
      if (!present.contains(entry->id)) {
        heard += births.contains(entry->address.text());
      } else if (map.has_heard(*entry)) {
        ++heard;
        live |= entry->copy == member.copy;
      }
    }
    attendance.copies += record.in_sync.size();
    attendance.heard += heard;
    attendance.any_live |= live;
    attendance.whole_shard |=
        heard == record.in_sync.size() && heard >= map.min_copies() && !record.slots.empty();
  }
  return attendance;
}

// The first to answer may lack a record that a slower seat has.
bool all_in_reach_answer(const Map& map, const Tally& voters, const std::set<NodeId>& present) {
  const std::vector<Seat>& seats = map.roll().seats;
  for (std::size_t seat = 0; seat < seats.size(); ++seat) {
    if (present.contains(seats[seat].node) && !voters.has(seat)) return false;
  }
  return true;
}

}  // namespace

bool may_renew(const Map& map, const Tally& voters, const std::set<NodeId>& present) {
  if (voters.majority() || voters.is_trusted()) return true;
  // With no seated run, the margin keeps a few nodes that a recovery left out from starting by themselves.
  if (voters.remembers() && (voters.seated() > 0 || voters.has_cold_quorum())) return true;
  if (!voters.enough_folders()) return false;
  if (QUORATE_BROKEN("R2_witnesses") && voters.has_cold_quorum()) return true;
  const auto [copies, heard, any_live, whole_shard, every_node] = attendance_of(map, present);
  // Then each shard compares its logs (R3, R5), so it does no harm if the voters have forgotten a record.
  if (heard == copies &&
      (voters.has_cold_quorum() || (every_node && all_in_reach_answer(map, voters, present))))
    return true;
  return voters.has_cold_quorum() && 2 * heard > copies && (any_live || whole_shard);
}

}  // namespace quorate::cluster
