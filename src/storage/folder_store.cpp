#include "storage/folder_store.h"

#include <pthread.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "os/clock.h"
#include "os/entropy.h"
#include "storage/posix_file_system.h"
#include "storage/posix_shared_memory.h"
#include "storage/store.h"

namespace quorate::storage {
namespace {

// A thread that calls a step function when woken, or when the step asked to be called.
class Worker {
 public:
  void start(const char* name, std::function<Instant()> step) {
    thread_ = std::thread([this, step = std::move(step)] {
      for (Instant next = step(); wait_until(next);) next = step();
    });
    ::pthread_setname_np(thread_.native_handle(), name);
  }

  void wake() { raise(woken_); }

  void stop() {
    raise(stopping_);
    thread_.join();
  }

 private:
  void raise(bool& flag) {
    {
      const std::lock_guard lock(mutex_);
      flag = true;
    }
    changed_.notify_one();
  }

  bool wait_until(Instant deadline) {
    std::unique_lock lock(mutex_);
    changed_.wait_until(lock, std::min(deadline, os::now() + 1h), [&] { return woken_ || stopping_; });
    woken_ = false;
    return !stopping_;
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  bool woken_ = false;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace

struct FolderStore::Parts {
  Parts(const std::filesystem::path& folder, const Options& options, std::function<void()> wake_data)
      : files(folder),
        memory(options.ring_folder, folder),
        store(files, memory, options,
              {std::move(wake_data), [this] { log_worker.wake(); }, [this] { snapshot_worker.wake(); }},
              RingId(os::entropy() | 1)) {}

  Worker log_worker;
  Worker snapshot_worker;
  PosixFileSystem files;
  PosixSharedMemory memory;
  Store store;
};

FolderStore::FolderStore(const std::filesystem::path& folder, const Options& options,
                         std::function<void()> wake_data)
    : parts_(std::make_unique<Parts>(folder, options, std::move(wake_data))) {
  Store& store = parts_->store;
  parts_->log_worker.start("log", [&store] { return store.write_log(os::now()); });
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
