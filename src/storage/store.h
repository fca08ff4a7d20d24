// A copy's log and snapshot on a FileSystem, with a ring in shared memory in front of the log.
// It has no thread of its own: disk() is for the data thread, and each step function is for one other thread.
#pragma once

#include <functional>
#include <memory>

#include "replication/disk.h"
#include "storage/file_system.h"
#include "storage/options.h"

namespace quorate::storage {

// Each asks for a call soon, and may itself be called from any of the three threads.
struct Signals {
  std::function<void()> wake_data;      // ShardCopy::turn
  std::function<void()> wake_log;       // Store::write_log
  std::function<void()> wake_snapshot;  // Store::write_snapshot
};

class Store {
 public:
  // Throws std::runtime_error if the files are of a newer format, or std::system_error if there is no room
  // for a ring. `ring` must be new.
  Store(FileSystem& files, SharedMemory& memory, const Options& options, Signals signals, RingId ring);
  ~Store();

  replication::Disk& disk();

  // Makes the writes to the log that may block.
  void write_log();
  // Writes the snapshot's queued pieces, and publishes it when asked. It also does the cursors' reading.
  void write_snapshot();
  // For a clean exit, after the last step: removes the ring if all of it is synced.
  void close();

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace quorate::storage
