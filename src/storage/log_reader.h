// Reads the log that earlier runs left: its segments, and then the rest from the last run's ring.
#pragma once

#include <set>

#include "replication/disk.h"
#include "storage/block.h"
#include "storage/segments.h"

namespace quorate::storage {

// Where reading the log stopped, if that was not at its end.
struct LogDamage {
  std::string what;                // A sentence without its full stop, which names the file and the offset.
  std::vector<std::string> files;  // Those that hold the part that was not loaded.
};

// Where a new run takes the log up.
struct LogResumption {
  Segment segment;  // Its first one, which names no ring yet.
  // The records that begin that segment: those of the files that may never have been synced, and the old
  // ring's.
  std::string carried;
  std::uint64_t overhead = 0;       // The headers and padding that were read.
  RingId old_ring;                  // Set if it survived.
  std::set<RingId> earlier_rings;   // All that earlier runs may have left.
  std::optional<LogDamage> damage;  // To be set aside, before new files hide or replace it.
};

class LogReader {
 public:
  // Throws std::runtime_error for a newer format.
  LogReader(FileSystem& files, SharedMemory& memory, std::uint64_t start);

  // Whether the folder has segments, but none as early as the start.
  bool start_is_missing() const { return !live_.empty() && live_.front().start > start_; }
  const replication::Disk::OldLog& old_log() const { return old_log_; }
  // The next record, valid until the next call.
  std::optional<std::string_view> next();
  std::uint64_t position() const { return position_; }  // Of the next record.
  // At most, in the files.
  std::uint64_t bytes_left() const { return files_bound_ - std::min(files_bound_, position_); }
  void mark_record() { marked_position_ = last_position_; }

  // These hold once next() has returned nothing.
  bool gapless() const { return stage_ == Stage::kEnded && gapless_; }
  bool complete() const { return stage_ == Stage::kEnded && old_ring_; }
  const std::optional<LogDamage>& damage() const { return damage_; }
  // Where the log ends in a block that is not whole, as a write that was cut short leaves it. Else empty.
  const std::string& torn_block() const { return torn_block_; }
  bool frayed() const { return frayed_; }
  // The file and the offset of the last record's block.
  std::string place() const;
  // After the last record returned, or before it.
  LogResumption resumption(bool before_mark) const;

 private:
  enum class Stage { kFiles, kRing, kEnded };

  bool read_block();
  void open_segment(std::size_t index);
  void reach_end_of_files();
  std::uint64_t furthest_synced();
  void note_damage(std::string_view what, std::uint64_t end);

  FileSystem& files_;
  SharedMemory& memory_;
  const std::uint64_t start_;
  std::uint64_t last_number_ = 0;
  std::vector<Segment> live_;
  std::uint64_t files_bound_ = 0;
  replication::Disk::OldLog old_log_{replication::LogMark(start_)};
  std::set<RingId> earlier_rings_;

  Stage stage_ = Stage::kFiles;
  std::size_t index_ = 0;
  std::optional<BlockReader> blocks_;
  std::uint64_t block_at_ = 0;  // Where in its file the latest block that it tried to read begins.
  std::uint64_t overhead_ = 0;
  std::uint64_t called_synced_ = 0;  // By any block that was read, even out of its place.
  std::uint64_t files_end_ = 0;      // Of the blocks read so far.
  std::string_view records_;         // Not yet returned.
  std::uint64_t position_;           // Of records_.
  std::uint64_t last_position_;
  std::uint64_t marked_position_ = 0;
  // The last records read, from the latest place that a block calls synced. It ends with records_.
  std::string tail_;
  bool gapless_ = false;
  std::optional<LogDamage> damage_;
  std::string torn_block_;
  bool frayed_ = false;
  RingId old_ring_;
};

}  // namespace quorate::storage
