// Reads parts of the log back for the data thread, on the snapshot's thread.
#pragma once

#include <deque>
#include <mutex>

#include "storage/store.h"

namespace quorate::storage {

class LogFetcher {
 public:
  LogFetcher(FileSystem& files, const Signals& signals) : files_(files), signals_(signals) {}

  // For the data thread. The cursor must not outlive this.
  std::unique_ptr<replication::LogCursor> open_cursor();
  // For the snapshot's thread.
  void step();

 private:
  struct Job;
  class Cursor;

  void post(std::shared_ptr<Job> job);
  std::shared_ptr<Job> take();
  void read(Job& job);
  bool open_segment(Job& job, std::uint64_t position);

  FileSystem& files_;
  const Signals& signals_;
  std::mutex mutex_;
  std::deque<std::shared_ptr<Job>> jobs_;
};

}  // namespace quorate::storage
