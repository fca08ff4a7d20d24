// Storage's settings.
#pragma once

#include <cstddef>
#include <string>

#include "base/time.h"

namespace quorate::storage {

struct Options {
  std::string ring_folder = "/dev/shm";  // Must be on tmpfs.
  // At least twice the largest record, which is replication's frame_bytes or 2 KiB, whichever is larger.
  std::size_t ring_bytes = 4 << 20;
  std::size_t segment_bytes = 32 << 20;  // The log moves to a new file past this.
  // A larger block of the log is written by the log's thread, from the ring, and no space is prepared for it.
  std::size_t small_block_bytes = 128 << 10;
  std::size_t prepared_bytes = 2 << 20;      // The most zeros written ahead of the log's end.
  std::size_t unsynced_bytes = 16 << 20;     // A snapshot is synced when this much of it is not.
  std::size_t queued_piece_bytes = 8 << 20;  // A snapshot pauses while this much of it waits for the disk.
  Duration sync_every = 200ms;               // How long records may stay in the ring alone when nobody asks.
  Duration retry_after = 250ms;              // The pause after a failed write.
};

}  // namespace quorate::storage
