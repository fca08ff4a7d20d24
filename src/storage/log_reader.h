// Reads the log that earlier runs left: its segments, and then the rest from the last run's ring.
#pragma once

#include <set>

#include "storage/block.h"
#include "storage/segments.h"

namespace quorate::storage {

// Where a new run takes the log up.
struct LogResumption {
  // The part of a file that was loaded, but may never have been synced.
  struct Tail {
    std::string file;
    std::uint64_t from = 0;
    std::uint64_t to = 0;
  };

  Segment segment;      // Its first one, which names no ring yet.
  std::string carried;  // Records from the old ring, which begin that segment.
  std::optional<Tail> tail;
  RingId old_ring;                 // Set if it survived.
  std::set<RingId> earlier_rings;  // All that earlier runs may have left.
};

class LogReader {
 public:
  // Throws std::runtime_error for a newer format.
  LogReader(FileSystem& files, SharedMemory& memory, std::uint64_t start);

  // Whether the folder has segments, but none as early as the start.
  bool start_is_missing() const { return !live_.empty() && live_.front().start > start_; }
  // The next record, valid until the next call.
  std::optional<std::string_view> next();

  // These hold once next() has returned nothing.
  bool gapless() const { return stage_ == Stage::kEnded && gapless_; }
  bool complete() const { return stage_ == Stage::kEnded && old_ring_; }
  // After the last record returned, or before it.
  LogResumption resumption(bool drop_last) const;

 private:
  enum class Stage { kFiles, kRing, kEnded };

  bool read_block();
  void open_segment(std::size_t index);
  void reach_end_of_files();

  FileSystem& files_;
  SharedMemory& memory_;
  const std::uint64_t start_;
  std::uint64_t last_number_ = 0;
  std::vector<Segment> live_;
  std::set<RingId> earlier_rings_;

  Stage stage_ = Stage::kFiles;
  std::size_t index_ = 0;
  std::optional<BlockReader> blocks_;
  std::uint64_t files_end_ = 0;  // Of the blocks read so far.
  std::string_view records_;     // Not yet returned.
  std::uint64_t position_;       // Of records_.
  std::uint64_t last_position_;
  std::optional<LogResumption::Tail> tail_;
  bool gapless_ = false;
  RingId old_ring_;
  std::string from_ring_;
};

}  // namespace quorate::storage
