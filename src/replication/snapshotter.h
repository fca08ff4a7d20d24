// Takes one snapshot at a time to the disk: from a walk of this copy's own data, or as a primary sends it.
#pragma once

#include <functional>

#include "replication/brake.h"
#include "replication/disk.h"
#include "replication/stream.h"

namespace quorate::replication {

using ProcessorClock = std::function<Duration()>;  // As Host::processor_time.

class Snapshotter {
 public:
  enum class Outcome { kPending, kPublished, kFailed };

  Snapshotter(const Options& options, Stream& stream, Disk& disk, ProcessorClock clock);

  bool idle() const { return state_ == State::kIdle; }
  // All pieces are made, and some write in them is not confirmed yet.
  bool awaits_commit() const { return state_ == State::kCollected && stream_.commit < stamp_; }
  // `start` is an encoded log::SnapshotStart. With no `walk`, pieces come through add() and end().
  void begin(std::string start, bool walk);
  void add(std::string_view entries);
  void end();
  void cancel();

  // Makes the next pieces of a walk, if they are due. Returns when to call again.
  Instant walk(Instant now);
  Offset write_limit(Instant now) { return cursor_ ? brake_.write_limit(stream_.end(), now) : kNoWriteLimit; }
  // All pieces are made and every write in them is confirmed, so the snapshot holds nothing that may be cut.
  bool may_publish(Offset commit) const;
  void publish();
  // Reports each snapshot's end once.
  Outcome poll();

 private:
  enum class State { kIdle, kCollecting, kCollected, kPublishing };

  std::string stamped();
  void step(std::size_t bytes);
  void fit_steps(std::uint64_t bytes, Duration took);
  void pass_on(std::string piece);

  const Options& options_;
  Stream& stream_;
  Disk& disk_;
  ProcessorClock clock_;
  std::size_t step_bytes_;  // Unless the stream calls for more.
  State state_ = State::kIdle;
  Offset stamp_;  // Of the latest piece.
  std::unique_ptr<SnapshotCursor> cursor_;
  bool pinned_ = false;
  Instant stepped_at_{};
  Offset stepped_to_;
  Brake brake_{options_, {}};
};

}  // namespace quorate::replication
