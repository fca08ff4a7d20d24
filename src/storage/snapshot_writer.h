// Carries a snapshot's pieces from the data thread to its file, publishes it, and removes the log that it
// replaces.
#pragma once

#include <deque>
#include <future>
#include <mutex>
#include <vector>

#include "replication/disk.h"
#include "storage/log_writer.h"
#include "storage/space_gauge.h"

namespace quorate::storage {

class SnapshotWriter {
 public:
  using Fate = replication::Disk::Snapshot;
  struct Piece {
    std::string bytes;
    bool compress = false;
  };

  SnapshotWriter(FileSystem& files, LogWriter& log, SpareSegments& spares, SpaceGauge& gauge,
                 const Options& options, const Signals& signals, std::uint64_t log_start,
                 std::uint64_t bytes);

  // ---- The data thread ----

  void begin();
  void add(Piece piece);
  bool has_room() const;
  void publish();
  void cancel();
  void keep_old_log(bool keep);
  void trim_old_log(std::uint64_t start);
  // What an earlier run has left. It is kept for now.
  void found_old_log(const replication::Disk::OldLog& found);
  replication::Disk::OldLog old_log() const { return {replication::LogMark(old_log_start_), old_log_space_}; }
  Fate fate() const { return fate_.load(); }
  // Of the published snapshot.
  std::uint64_t log_start() const { return published_start_.load(std::memory_order_relaxed); }
  std::uint64_t published_bytes() const { return published_bytes_.load(std::memory_order_relaxed); }
  // The log's overhead when the published snapshot began.
  std::uint64_t overhead_before() const { return overhead_before_.load(std::memory_order_relaxed); }

  // ---- The snapshot's thread ----

  void step();

 private:
  // What the data thread wants.
  struct Job {
    std::uint64_t number = 0;
    std::uint64_t log_start = 0;
    std::uint64_t overhead = 0;
    std::optional<std::uint64_t> publish_after;  // Once the log is synced to here.
    std::deque<Piece> pieces;
  };

  // Neighbouring pieces, which one thread compresses in place.
  struct Parcel {
    std::vector<Piece> pieces;
    std::future<void> packed;  // Its destructor waits.

    void pack();
  };

  bool take_parcel();
  void replace_job(Fate fate);
  // The snapshot's thread is woken for this much, and writes this much at a time.
  std::size_t batch_bytes() const { return options_.queued_piece_bytes / 4 + 1; }
  void write(const Piece& piece, std::uint64_t log_start);
  void finish(std::uint64_t log_start, std::uint64_t overhead);
  std::uint64_t wanted_start() const;
  void remove_old_log();
  void measure_space() { gauge_.measure(log_.written(), unwritten_.at() + spares_.bytes()); }
  void conclude(Fate fate);
  void abandon_file();

  FileSystem& files_;
  LogWriter& log_;
  SpareSegments& spares_;
  SpaceGauge& gauge_;
  const Options& options_;
  const Signals& signals_;

  std::mutex mutex_;  // Never held across a disk call.
  Job job_;
  std::atomic<Fate> fate_ = Fate::kNone;
  std::atomic<std::size_t> queued_bytes_ = 0;
  std::atomic<std::uint64_t> published_start_;
  std::atomic<std::uint64_t> published_bytes_;
  std::atomic<std::uint64_t> overhead_before_ = 0;
  std::atomic<bool> keeps_old_log_ = false;
  std::atomic<std::uint64_t> old_log_start_;
  std::atomic<std::uint64_t> trimmed_to_ = 0;
  std::atomic<std::uint64_t> old_log_space_ = 0;

  // The snapshot thread's.
  bool named_durably_ = false;  // Of the published snapshot.
  std::uint64_t number_ = 0;
  std::unique_ptr<File> file_;
  std::uint64_t blocks_ = 0;
  BlockBuffer unwritten_;
  std::deque<Parcel> parcels_;
  std::uint64_t synced_size_ = 0;
};

}  // namespace quorate::storage
