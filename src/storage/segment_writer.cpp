#include "storage/segment_writer.h"

#include <algorithm>

#include "base/testing.h"

namespace quorate::storage {
namespace {

// Space is prepared for about this many more blocks of the latest one's size.
constexpr std::uint64_t kBlocksAhead = 256;
// A run that writes little leaves little behind.
constexpr std::uint64_t kMaxGrowth = 8;

std::uint64_t round_up(std::uint64_t bytes, std::size_t unit) { return (bytes + unit - 1) / unit * unit; }

}  // namespace

SegmentWriter::SegmentWriter(FileSystem& files, const Options& options, const LogResumption& resumption,
                             RingId ring)
    : files_(files),
      options_(options),
      earlier_tail_(resumption.tail),
      carried_(resumption.carried),
      segment_{resumption.segment.number, resumption.segment.start, ring},
      durable_{.in_log = segment_.start} {}

void SegmentWriter::write(Parts payload) {
  if (durable_.in_file >= options_.segment_bytes) {
    file_.reset();
    buffer_.restart(0);
    prepared_ = durable_.in_file = 0;
    segment_ = {segment_.number + 1, durable_.in_log, segment_.ring};
  }
  if (earlier_tail_) save_earlier_tail();
  if (!file_) file_ = files_.create(segment_.name());
  lay_out(payload);
  file_->write(buffer_.at(), buffer_.bytes());
  const std::uint64_t written = buffer_.end() > prepared_ ? prepare() : prepared_;
  file_->sync();
  if (durable_.in_file == 0) files_.sync_names();
  prepared_ = written;
  advance();
}

bool SegmentWriter::begin_write(Parts payload) {
  const std::size_t size = kBlockHeaderBytes + payload[0].size() + payload[1].size();
  if (durable_.in_file == 0 || durable_.in_file >= options_.segment_bytes) return false;
  if (size > options_.small_block_bytes || (!instant() && durable_.in_file + size > prepared_)) return false;
  if (!file_->writes_without_blocking()) return false;
  lay_out(payload);
  file_->begin_durable_write(buffer_.at(), buffer_.bytes());
  return true;
}

std::optional<bool> SegmentWriter::poll_write() {
  const std::optional<bool> written = file_->durable_write_result();
  if (written == true) advance();
  return written;
}

void SegmentWriter::lay_out(Parts payload) {
  buffer_.keep(buffer_.at(), durable_.in_file);
  buffer_.add(durable_.in_log, durable_.in_log, {{carried_, payload[0], payload[1]}}, segment_.ring.value);
  pending_ = {durable_.in_log + carried_.size() + payload[0].size() + payload[1].size(), buffer_.end()};
  buffer_.pad_to(round_up(buffer_.end(), file_->sector_bytes()));
}

// Returns how far the file is then written.
std::uint64_t SegmentWriter::prepare() {
  const std::uint64_t from = buffer_.end();
  const std::uint64_t block = pending_.in_file - durable_.in_file;
  if (instant() || block > options_.small_block_bytes || from >= options_.segment_bytes) return from;
  QUORATE_PROBE("log_space_prepared");
  const std::uint64_t most = std::min(options_.prepared_bytes, kZeroBytes);
  const std::uint64_t wanted = std::min(
      {std::clamp(kBlocksAhead * block, most / 4, most), kMaxGrowth * from, options_.segment_bytes - from});
  const std::size_t size = round_up(wanted, file_->sector_bytes());
  file_->write(from, zero_pages().substr(0, size));
  return from + size;
}

void SegmentWriter::advance() {
  durable_ = pending_;
  if (!carried_.empty()) std::string().swap(carried_);
  buffer_.keep(durable_.in_file - durable_.in_file % file_->sector_bytes(), durable_.in_file);
}

// A run that crashed may have left its last bytes in a cache alone. If its sync of them failed, the kernel
// counts them as written, so another sync is not enough.
void SegmentWriter::save_earlier_tail() {
  const LogResumption::Tail& tail = *earlier_tail_;
  const std::unique_ptr<File> file = files_.open(tail.file);
  std::string bytes(tail.to - tail.from, '\0');
  bytes.resize(file->read(tail.from, bytes));
  file->write(tail.from, bytes);
  file->sync();
  files_.remove(kUnfinishedSnapshotName);
  earlier_tail_.reset();
}

}  // namespace quorate::storage
