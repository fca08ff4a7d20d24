// Faults of one node's disk and clock. The drill maps them from a file, and so does a small library that is
// preloaded into the node (preload.cc). The node itself has no test hooks.
#pragma once

#include <atomic>
#include <cstdint>

namespace quorate::drill {

inline constexpr const char* kMachineFaultsVariable = "DRILL_MACHINE_FAULTS";

struct MachineFaults {
  std::atomic<std::int64_t> clock_offset_ms;
  std::atomic<std::int64_t> sync_delay_ms;
  std::atomic<bool> disk_full;  // Every write, allocation and sync under `folder` fails with ENOSPC.
  bool direct_io;  // If set, the log may be written through io_uring, which the two above do not reach.
  char folder[2048];
};

// Before a node writes to a file in its folder, the library appends one of these, and the bytes that are
// about to be overwritten, to FOLDER.unsynced/INODE. Syncing the file removes that record of it.
inline constexpr const char* kUnsyncedSuffix = ".unsynced";

struct UnsyncedWrite {
  std::int64_t offset;
  std::int64_t old_file_size;
  std::int64_t old_bytes;
};

}  // namespace quorate::drill
