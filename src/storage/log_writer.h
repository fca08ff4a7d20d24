// Carries the log from the data thread, through the ring, to its segments.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "storage/log_reader.h"
#include "storage/ring.h"
#include "storage/store.h"

namespace quorate::storage {

class LogWriter {
 public:
  LogWriter(FileSystem& files, SharedMemory& memory, const Options& options, const Signals& signals,
            RingId ring);

  // ---- The data thread ----

  void start(LogResumption resumption);
  std::uint64_t append(std::string_view head, std::string_view body);
  std::uint64_t end() const { return end_; }
  std::uint64_t kept() const { return overflow_.empty() ? end_ : ring_.head(); }
  void refill_ring();
  void request_sync();
  void forget_earlier_rings();

  // ---- Any thread ----

  std::uint64_t synced() const { return synced_.load(); }
  bool failing() const { return failing_.load(std::memory_order_relaxed); }
  std::string failure() const;
  // The next sync signals the snapshot's thread too.
  void wake_snapshot_after_sync() { snapshot_waits_ = true; }

  // ---- The log's thread ----

  Instant step(Instant now);
  void close();

 private:
  void announce();
  bool drain();
  void save_earlier_tail();
  void write();
  void sync();
  void set_failure(std::string why);

  FileSystem& files_;
  SharedMemory& memory_;
  const Options& options_;
  const Signals& signals_;
  const RingId ring_id_;
  Ring ring_;

  // The data thread's.
  std::uint64_t end_ = 0;
  std::deque<std::string> overflow_;  // Records that wait for room in the ring.
  bool earlier_rings_forgotten_ = false;

  // Shared.
  std::atomic<bool> started_ = false;
  std::atomic<std::uint64_t> wake_at_ = 0;  // The data thread signals when the head gets here.
  std::atomic<std::uint64_t> sync_wanted_ = 0;
  std::atomic<std::uint64_t> synced_ = 0;
  std::atomic<bool> room_wanted_ = false;
  std::atomic<bool> snapshot_waits_ = false;
  std::atomic<bool> forget_rings_ = false;
  std::atomic<bool> failing_ = false;
  mutable std::mutex failure_mutex_;
  std::string failure_;

  // The log thread's, once started.
  LogResumption resumption_;
  Segment segment_;
  std::unique_ptr<File> file_;
  BlockBuffer unsynced_;       // The end of the segment's file, kept because a failed sync may drop it.
  std::size_t written_ = 0;    // Of unsynced_.
  std::uint64_t drained_ = 0;  // The log's end in unsynced_.
  Instant sync_at_ = kNever;
  Instant retry_at_{};
};

}  // namespace quorate::storage
