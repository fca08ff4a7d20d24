// Whether a command may run now.
#pragma once

namespace quorate::replication {

enum class Gate {
  kOpen,
  kWait,          // Hold it unexecuted, and ask again after the next turn.
  kNotMine,       // This copy does not lead the slot's shard.
  kTooFewCopies,  // A write, with fewer than min-copies in sync.
  kLoneWrite,     // A read that may see a write which too few copies hold (N10).
  kDiskFailing,   // A write, while the log cannot be written.
  kRestoring,     // It would be open, but the slot, or one of the shard's, is only partly restored.
  kMigrating,     // The same, for a slot that a migration holds.
  kStandby,       // The same, for a slot of a standby, or one that has stopped for a promotion.
  kUncopied,      // A read of a standby's slot that holds no state of its source's.
  kUnchecked,     // It would be open, but the slot's standby may have been promoted (B11).
};

}  // namespace quorate::replication
