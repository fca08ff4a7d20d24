#include "cluster/state/witnesses.h"

#include <utility>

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

bool is_running(const Map& map, const Member& member, const std::set<NodeId>& present) {
  const NodeEntry* entry = map.node(member.node);
  return entry && present.contains(entry->id) && map.has_heard(*entry) && entry->copy == member.copy;
}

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
    for (const Member& member : record.in_sync) {
      const NodeEntry* entry = map.node(member.node);
      if (!entry) continue;
      heard += present.contains(entry->id) ? map.has_heard(*entry) : births.contains(entry->address.text());
      attendance.any_live |= is_running(map, member, present);
    }
    attendance.copies += record.in_sync.size();
    attendance.heard += heard;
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

// D6: older folders would need the slow clock to pass what they have forgotten, but that clock may be fast.
bool awaits_time(const Map& map, const Tally& voters) {
  if (!map.clock_is_beyond_proof || QUORATE_BROKEN("D6_wait")) return false;
  const auto is_silent = [&](const NodeEntry& node) { return !map.has_heard(node) && !node.left_out(); };
  return !voters.is_sound() || (!map.restart_without_silent && std::ranges::any_of(map.nodes(), is_silent));
}

}  // namespace

bool most_seats_run(const Map& map) {
  const auto runs = [&](const Seat& seat) {
    const NodeEntry* entry = map.node(seat.node);
    return entry && entry->alive() && entry->run == seat.run;
  };
  return std::cmp_greater_equal(std::ranges::count_if(map.roll().seats, runs), map.roll().majority());
}

bool each_shard_runs(const Map& map) {
  return std::ranges::all_of(map.active_records(),
                             [&](const Record& record) { return map.live_copies(record) > 0; });
}

bool forgets_nothing(const Map& map, const Tally& voters, const std::set<NodeId>& present,
                     const std::map<ShardId, Record>& accepted) {
  if (voters.majority() || (voters.has_receipts() && QUORATE_BROKEN("F3_receipt"))) return true;
  const auto runs = [&](const Member& member) {
    return !map.gone(member) && is_running(map, member, present);
  };
  const auto is_watched = [&](const Record& record) {
    return record.epoch < map.epoch(record.shard()) || record.retired() ||
           std::ranges::any_of(record.in_sync, runs);
  };
  return voters.has_receipts() && std::ranges::all_of(map.active_records(), is_watched) &&
         std::ranges::all_of(map.roll().pending, is_watched) &&
         std::ranges::all_of(accepted | std::views::values, is_watched);
}

bool may_renew(const Map& map, const Tally& voters, const std::set<NodeId>& present,
               const std::map<ShardId, Record>& accepted) {
  if (voters.majority()) return true;
  // With no seated run, the margin keeps a few nodes that a recovery left out from starting by themselves.
  if (forgets_nothing(map, voters, present, accepted) && (voters.seated() > 0 || voters.has_cold_quorum()))
    return true;
  if (awaits_time(map, voters)) return false;
  if (voters.is_trusted()) return true;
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
