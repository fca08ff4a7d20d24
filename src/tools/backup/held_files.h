// Keeps the files of a backup readable from a restore's check until its end, whoever removes their names
// meanwhile (M3). Safe from any thread.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "os/fd.h"
#include "storage/block.h"

namespace quorate::tools {

class HeldFiles {
 public:
  HeldFiles();

  // Reads the file that had this name at the first call for it. A missing file has no blocks.
  storage::BlockReader read(const std::filesystem::path& path);
  // Also makes remove_unless_pinned() spare the file. That reaches the other machines of a network file
  // system, where an open descriptor keeps nothing.
  void pin(const std::filesystem::path& path);

 private:
  const os::Fd* hold(const std::filesystem::path& path);

  const std::size_t most_;  // Further files are read by their names, since descriptors have run short.
  std::mutex mutex_;
  std::map<std::filesystem::path, os::Fd> files_;
  std::map<std::filesystem::path, os::Fd> pins_;
};

// A missing file has no blocks.
storage::BlockReader read_blocks(const std::filesystem::path& path);
// Returns whether the file is gone.
bool remove_unless_pinned(const std::filesystem::path& path);

}  // namespace quorate::tools
