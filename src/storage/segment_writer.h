// Adds blocks to the log's segments, each with one write that ends only when the block is durable.
//
// A write into space that a file has written before changes none of its metadata, so it needs no journal
// commit. A segment is therefore a spare one if possible. Otherwise small blocks go into zeros that an
// earlier write has put after the file's end. A large block goes to the disk straight from the ring.
//
// A power cut may garble any sector that is being written, so none that is durable is ever written again.
// Each write is padded to whole sectors, and a segment gets its name only once its first block is durable.
//
// It is for one thread at a time.
#pragma once

#include <atomic>

#include "storage/log_reader.h"
#include "storage/options.h"
#include "storage/ring.h"
#include "storage/spare_segments.h"

namespace quorate::storage {

class SegmentWriter {
 public:
  SegmentWriter(FileSystem& files, SpareSegments& spares, const Options& options,
                const LogResumption& resumption, RingId ring);

  // Makes the next part of the log durable, and blocks meanwhile. If it throws std::system_error, try again
  // with at least the same bytes.
  void write(const Ring::Slice& payload);
  // Starts the same without blocking, if that is possible: the block is small, and its space is prepared.
  bool begin_write(const Ring::Slice& payload);
  // None while that is under way. After false, try again with write().
  std::optional<bool> poll_write();

  void set_thrift(const replication::Disk::Thrift& thrift) { thrift_ = thrift; }
  // Whether a write is due even with nothing to add, to move the log's end out of a spare.
  bool must_leave_spare() const { return in_spare_ && thrift_.blank_end; }

  // Whether begin_write() ends at once, as it does in a folder that is held in memory.
  bool instant() const { return file_ && file_->sector_bytes() == 1; }
  // How many bytes it has written besides the log's own, with those that were loaded. Any thread may ask.
  std::uint64_t overhead() const { return overhead_.load(std::memory_order_relaxed); }

 private:
  bool segment_has_ended() const { return durable_.in_file >= options_.segment_bytes || must_leave_spare(); }
  void lay_out(const Ring::Slice& payload);
  std::vector<std::string_view> lay_out_in_place(const Ring::Slice& payload);
  void add_padding(std::uint64_t to);
  void end_layout(const Ring::Slice& payload, std::uint64_t skipped);
  std::uint64_t prepare();
  void advance();

  FileSystem& files_;
  SpareSegments& spares_;
  const Options& options_;
  replication::Disk::Thrift thrift_;
  bool tidied_ = false;  // Of what the last run left.
  std::optional<LogDamage> damage_;
  std::string carried_;  // Goes before the first payload.
  Segment segment_;
  bool in_spare_ = false;  // Old blocks follow the last durable one.

  // How far the durable blocks reach, and how far the one being written does.
  struct End {
    std::uint64_t in_log = 0;
    std::uint64_t in_file = 0;
  };
  End durable_;
  End pending_;
  std::uint64_t prepared_ = 0;  // The file has been written, and synced, up to here.
  std::atomic<std::uint64_t> overhead_;
  BlockBuffer buffer_;
  std::unique_ptr<File> file_;  // Last, since its destructor waits for a write from the buffer.
};

}  // namespace quorate::storage
