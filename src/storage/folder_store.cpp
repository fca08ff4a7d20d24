#include "storage/folder_store.h"

#include "os/entropy.h"
#include "os/worker.h"
#include "storage/posix_file_system.h"
#include "storage/posix_shared_memory.h"
#include "storage/store.h"

namespace quorate::storage {

struct FolderStore::Parts {
  Parts(const std::filesystem::path& folder, const NodeId& node, const Options& options,
        os::AsyncWriter& writer, std::function<void()> wake_data)
      : files(folder, PosixFileSystem::Mode::kReadWrite, &writer),
        memory(options.ring_folder, folder, node),
        store(files, memory, options,
              {std::move(wake_data), [this] { log_worker.wake(); }, [this] { snapshot_worker.wake(); }},
              RingId(os::entropy() | 1)) {}

  os::Worker log_worker;
  os::Worker snapshot_worker;
  PosixFileSystem files;
  PosixSharedMemory memory;
  Store store;
};

FolderStore::FolderStore(const std::filesystem::path& folder, const NodeId& node, const Options& options,
                         os::AsyncWriter& writer, std::function<void()> wake_data)
    : parts_(std::make_unique<Parts>(folder, node, options, writer, std::move(wake_data))) {
  Store& store = parts_->store;
  parts_->log_worker.start("log", [&store] {
    store.write_log();
    return kNever;
  });
  parts_->snapshot_worker.start("snapshot", [&store] {
    store.write_snapshot();
    return kNever;
  });
}

FolderStore::~FolderStore() {
  parts_->log_worker.stop();
  parts_->snapshot_worker.stop();
  parts_->store.close();
}

replication::Disk& FolderStore::disk() { return parts_->store.disk(); }

}  // namespace quorate::storage
