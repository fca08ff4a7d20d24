// A primary's data for some slots as one run of entries: a snapshot, woven into the changes made meanwhile.
// Applied in order to empty slots, the run gives their state at the moment of the last call. That state may
// hold unconfirmed writes, so it counts only once a round that was opened after the call is released.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "replication/brake.h"
#include "replication/bulk_pace.h"
#include "replication/dataset.h"

namespace quorate::replication {

class Copy;

class Export {
 public:
  enum class Step {
    kMore,
    kDone,  // Up to date. Later calls give later changes.
    kLost,  // The tenure ended, the shard's slots changed, or the reader fell too far behind.
  };

  Export(Copy& copy, SlotSet slots);
  // With no snapshot: every entry after `from`. It is lost from the start unless the backlog holds that
  // place.
  Export(Copy& copy, Position from);

  // For one with a snapshot, of which nothing has been read: begins at the stream's present end, unless it is
  // lost. `trusted_until` is for its Brake.
  void start_over(Instant trusted_until = {});
  // Appends whole entries, about a frame's worth at most, and possibly none.
  Step next(std::string& entries);

  // The oldest part of the stream that it still needs, unless it is lost.
  std::optional<Offset> needs() const;
  void lose();
  Position position() const;  // How far it has come in the stream. It must not be lost.
  bool has_snapshot() const { return has_snapshot_; }
  // It has been up to date, or has no end to reach.
  bool finished() const { return finished_; }
  Urgency urgency() const { return brake_.pressed() ? Urgency::kUrgent : Urgency::kRoutine; }
  // As Brake::write_limit.
  Offset write_limit(Instant now);

 private:
  Copy* copy_;  // Null once lost.
  SlotSet slots_;
  Offset sent_;
  std::unique_ptr<SnapshotCursor> cursor_;
  bool pinned_ = false;
  bool has_snapshot_ = true;
  bool finished_ = !has_snapshot_;
  Brake brake_;
};

}  // namespace quorate::replication
