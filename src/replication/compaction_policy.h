// When a copy replaces its log with a snapshot, and whether its disk has room to go on.
#pragma once

#include "base/random.h"
#include "replication/dataset.h"
#include "replication/disk.h"
#include "replication/options.h"
#include "replication/room.h"

namespace quorate::replication {

class CompactionPolicy {
 public:
  CompactionPolicy(const Options& options, const Dataset& dataset, const Disk& disk, Random& random);

  // Call it in every turn, also while loading.
  void note_data() { most_data_ = std::max(most_data_, dataset_.snapshot_bytes()); }
  void loaded(Instant now) { compacted_at_ = cycle_began_at_ = now; }
  void began();
  void expect_more_log(Instant now);  // After began(), if the log's length was the reason.
  void published(Instant now);
  enum class Due { kNo, kInTurn, kAtOnce };
  Due due(Instant now) const;
  // For the log that snapshots have replaced. That is given up well before anything else is short.
  bool has_room_for_old_log() const;
  // How much of that log may stay as spares, for new log to be written over it.
  std::uint64_t spare_bytes(Instant now) const;

  void judge_room(bool compacting, Instant now);
  Room room() const { return room_; }

 private:
  std::uint64_t reclaimable() const;
  std::uint64_t space_needed(const Disk::Space& space) const;
  bool short_of_space() const;

  const Options& options_;
  const Dataset& dataset_;
  const Disk& disk_;
  Random& random_;
  double slack_;                        // Random, so that a disk's nodes seldom compact together.
  std::uint64_t work_at_snapshot_ = 0;  // Dataset::hidden_work, as the last one began.
  std::uint64_t most_data_ = 0;         // Since then. The files hold that much, though it may be deleted.
  std::uint64_t most_before_ = 0;       // The same, for the snapshot that is being replaced.
  Instant compacted_at_{};              // Or loaded.
  Instant cycle_began_at_{};
  Instant spares_expire_at_{};
  Room room_ = Room::kEnough;
  Instant waited_for_since_ = kNever;
};

}  // namespace quorate::replication
