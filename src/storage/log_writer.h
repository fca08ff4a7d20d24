// Carries the log from the data thread, through the ring, to its segments.
//
// Records stay in the ring until they are durable. The ring is private, and a SharedRing has what must
// outlive the process. One write is under way at a time, and takes all that has gathered. The data thread
// starts it: by itself if that cannot block, and otherwise on the log's thread.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "storage/ring.h"
#include "storage/segment_writer.h"
#include "storage/shared_ring.h"
#include "storage/store.h"

namespace quorate::storage {

class LogWriter {
 public:
  LogWriter(FileSystem& files, SharedMemory& memory, SpareSegments& spares, const Options& options,
            const Signals& signals, RingId ring);

  // ---- The data thread ----

  void start(const LogResumption& resumption);
  std::uint64_t append(std::string_view head, std::string_view body, const std::shared_ptr<char[]>& owner);
  std::uint64_t end() const { return end_; }
  void note_snapshot_start() { snapshot_start_ = end_; }
  std::uint64_t keep();
  void encrypt_ring();
  void set_ring_dispensable(bool dispensable) { shared_.set_dispensable(dispensable); }
  std::uint64_t overhead() const { return segments_ ? segments_->overhead() : 0; }
  void set_thrift(const replication::Disk::Thrift& thrift) { thrift_ = thrift; }
  void request_sync();
  void begin_turn();
  Instant end_turn(Instant now);
  void forget_earlier_rings();

  // ---- Any thread ----

  std::uint64_t synced() const { return synced_.load(); }
  // How much of the log, with its overhead, is in files. It must have started.
  std::uint64_t written() const { return std::max(synced(), started_at_) + segments_->overhead(); }
  bool failing() const { return failing_.load(std::memory_order_relaxed); }
  std::string failure() const;
  // The next sync signals the snapshot's thread too.
  void wake_snapshot_after_sync() { snapshot_waits_ = true; }

  // ---- The log's thread ----

  void step();
  void close();

 private:
  // Who is writing. The log's thread may use `segments_` only as kThread, and the data thread otherwise.
  enum class Writer { kNone, kKernel, kThread };
  // A record in two parts, of which the second lies in `owner`.
  struct Waiting {
    std::string copied;
    std::string_view shared;
    std::shared_ptr<char[]> owner;
  };

  bool push(std::initializer_list<std::string_view> parts);
  void refill_ring();
  bool filling() const { return ring_.head() - ring_.tail() >= ring_.capacity() / 4; }
  void begin_write();
  void poll_write();
  void hand_to_thread();
  void write_until_room();
  void save_key();
  void note_synced(std::uint64_t position);
  void set_failure(std::string why);

  FileSystem& files_;
  SharedMemory& memory_;
  SpareSegments& spares_;
  const Options& options_;
  const Signals& signals_;
  const RingId ring_id_;
  RingKey key_;
  SharedRing shared_;
  Ring ring_;
  std::set<RingId> earlier_rings_;  // Fixed once started,
  std::uint64_t started_at_ = 0;    // and so is this.

  // The data thread's.
  std::uint64_t end_ = 0;
  std::deque<Waiting> overflow_;  // Records that wait for room in the ring.
  std::uint64_t sync_wanted_ = 0;
  std::uint64_t writing_to_ = 0;  // As kKernel.
  replication::Disk::Thrift thrift_;
  Instant write_at_ = kNever;
  bool earlier_rings_forgotten_ = false;

  // Shared.
  std::atomic<Writer> writer_ = Writer::kNone;
  std::optional<SegmentWriter> segments_;
  bool heavily_used_ = false;
  RingId old_ring_;  // The last run's, until its records are in a segment.
  std::atomic<std::uint64_t> synced_ = 0;
  std::atomic<std::uint64_t> snapshot_start_ = 0;
  std::atomic<bool> snapshot_waits_ = false;
  std::atomic<bool> forget_rings_ = false;
  std::atomic<bool> failing_ = false;
  mutable std::mutex failure_mutex_;
  std::string failure_;
};

}  // namespace quorate::storage
