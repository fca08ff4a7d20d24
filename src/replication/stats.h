// A copy's figures, for INFO and metrics.
#pragma once

#include <string>
#include <vector>

#include "replication/control.h"
#include "replication/room.h"

namespace quorate::replication {

// Totals since the process started.
struct Counters {
  std::uint64_t rounds = 0;
  std::uint64_t full_catch_ups = 0;     // Served as a primary.
  std::uint64_t partial_catch_ups = 0;  // Served as a primary.
  std::uint64_t rebuilds = 0;           // Taken as a follower.
  std::uint64_t snapshots = 0;          // Published on this node's disk.
  std::uint64_t snapshot_failures = 0;
  std::uint64_t declined_moves = 0;  // As their target, since the source had other functions.
  std::string differing_library;     // That was the cause of the last, until this node takes an offer.
};

struct FollowerStats {
  Member member;
  bool linked = false;
  bool in_sync = false;
  bool taking_snapshot = false;
  bool other_users = false;  // Than its primary. See ShardCopy::users.
  Offset acknowledged;
};

struct Stats {
  Status status;
  Offset applied;
  Offset committed;
  std::uint64_t backlog_bytes = 0;  // Stream held in memory.
  std::uint64_t log_bytes = 0;
  bool writing_snapshot = false;
  bool disk_short = false;     // Of room for its next snapshot.
  bool memory_short = false;   // Its own machine.
  bool awaits_memory = false;  // To go on loading or catching up.
  Shortage shortage = Shortage::kNone;
  std::int64_t disk_room_besides_free = 0;
  std::optional<std::uint64_t> disk_free_bytes;
  Position tail_end;  // Of `status.tail`, also while that is open.
  Offset tail_synced;
  std::vector<FollowerStats> followers;  // A primary's.
  Counters counters;
};

}  // namespace quorate::replication
