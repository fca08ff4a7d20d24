// A Store on a real folder and real shared memory, with its two disk threads.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "os/async_writer.h"
#include "replication/disk.h"
#include "storage/options.h"

namespace quorate::storage {

class FolderStore {
 public:
  // The folder must exist, and the caller must hold its lock. Files of other names in it are left alone.
  // `writer` is the data thread's, and `wake_data` is called from the disk threads. Throws as Store does.
  FolderStore(const std::filesystem::path& folder, const NodeId& node, const Options& options,
              os::AsyncWriter& writer, std::function<void()> wake_data);
  // Joins the threads, and removes the ring if all of it is synced.
  ~FolderStore();

  replication::Disk& disk();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace quorate::storage
