// Copying a running cluster's data to a folder.
#pragma once

#include <atomic>
#include <filesystem>

#include "client/client.h"

namespace quorate::tools {

// Updated as the work goes on, for another thread to show.
struct BackupProgress {
  std::atomic<std::size_t> shards = 0;
  std::atomic<std::size_t> shards_done = 0;
  std::atomic<std::uint64_t> bytes = 0;
};

struct BackupJob {
  Address seed;
  client::Access access;
  std::filesystem::path folder;
  unsigned parallel = 8;  // Shards at a time.
  bool as_is = false;     // Also saves the slots of an unfinished restore or migration.
};

// Each shard is saved as of one confirmed position. The folder must be new or empty.
void back_up(const BackupJob& asked, BackupProgress& progress);

}  // namespace quorate::tools
