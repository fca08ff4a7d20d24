#include "storage/segment_writer.h"

#include <algorithm>

#include "base/testing.h"
#include "storage/space_gauge.h"

namespace quorate::storage {
namespace {

// Space is prepared for about this many more blocks of the latest one's size.
constexpr std::uint64_t kBlocksAhead = 256;
// A run that writes little leaves little behind.
constexpr std::uint64_t kMaxGrowth = 8;

std::uint64_t round_up(std::uint64_t bytes, std::size_t unit) { return (bytes + unit - 1) / unit * unit; }

}  // namespace

SegmentWriter::SegmentWriter(FileSystem& files, SpareSegments& spares, const Options& options,
                             const LogResumption& resumption, RingId ring)
    : files_(files),
      spares_(spares),
      options_(options),
      damage_(resumption.damage),
      carried_(resumption.carried),
      segment_{resumption.segment.number, resumption.segment.start, ring},
      durable_{.in_log = segment_.start},
      overhead_(resumption.overhead) {}

void SegmentWriter::write(const Ring::Slice& payload) {
  if (durable_.in_file != 0 && segment_has_ended()) {
    file_.reset();
    durable_ = {.in_log = durable_.in_log};
    segment_ = {segment_.number + 1, durable_.in_log, segment_.ring};
  }
  const bool first = durable_.in_file == 0;
  if (!tidied_) {
    files_.remove(kUnfinishedSnapshotName);
    if (const auto space = files_.space(); space && space->free < kReserveBytes) files_.remove(kReserveName);
    if (damage_) files_.set_aside(damage_->files, damage_->what);
    tidied_ = true;
  }
  if (first) {
    std::unique_ptr<File> spare = thrift_.blank_end ? nullptr : spares_.take_as(kUnfinishedSegmentName);
    prepared_ = spare ? options_.segment_bytes : 0;
    file_ = spare ? std::move(spare) : files_.create(kUnfinishedSegmentName);
  }
  if (thrift_.physical_sectors) file_->use_physical_sectors();
  if (payload.size() > options_.small_block_bytes && carried_.empty()) {
    const std::vector<std::string_view> parts = lay_out_in_place(payload);
    file_->write_sectors(buffer_.at(), parts);
  } else {
    lay_out(payload);
    file_->write_sectors(buffer_.at(), {{buffer_.bytes()}});
  }
  const std::uint64_t written = pending_.in_file > prepared_ ? prepare() : prepared_;
  if (!QUORATE_BROKEN("N2_thread_not_synced")) file_->sync();
  if (first) {
    files_.rename(kUnfinishedSegmentName, segment_.name());
    files_.sync_names();
    file_->renamed(segment_.name());
    in_spare_ = prepared_ != 0;
  }
  prepared_ = written;
  advance();
}

bool SegmentWriter::begin_write(const Ring::Slice& payload) {
  const std::size_t size = kBlockHeaderBytes + payload.size();
  const std::uint64_t reach = durable_.in_file + size + kBlockHeaderBytes;  // With its padding.
  if (durable_.in_file == 0 || segment_has_ended()) return false;
  if (size > options_.small_block_bytes || (!instant() && reach > prepared_)) return false;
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

void SegmentWriter::lay_out(const Ring::Slice& payload) {
  buffer_.restart(durable_.in_file);
  buffer_.add(durable_.in_log, durable_.in_log, {{carried_, payload.parts[0], payload.parts[1]}},
              segment_.ring.value);
  end_layout(payload, 0);
}

// The buffer gets only the sectors that do not lie whole in the ring. For the rest to do so, a padding block
// first brings the file into step with the ring.
std::vector<std::string_view> SegmentWriter::lay_out_in_place(const Ring::Slice& payload) {
  QUORATE_PROBE("log_written_from_the_ring");
  const std::size_t sector = file_->sector_bytes();
  buffer_.restart(durable_.in_file);
  // The format has no two padding blocks in a row.
  if (sector > 1) buffer_.add(durable_.in_log, durable_.in_log, {}, segment_.ring.value);
  add_padding(payload.offset - kBlockHeaderBytes);
  buffer_.append(block_header(durable_.in_log, durable_.in_log, payload.parts, segment_.ring.value));

  std::vector<std::pair<std::size_t, std::string_view>> in_place;  // Each with its place in the buffer.
  std::uint64_t skipped = 0;
  for (std::string_view part : payload.parts) {
    const std::string_view before = part.substr(0, -buffer_.end() % sector);
    part.remove_prefix(before.size());
    const std::string_view whole = part.substr(0, part.size() - part.size() % sector);
    buffer_.append(before);
    if (!whole.empty()) in_place.emplace_back(buffer_.bytes().size(), whole);
    skipped += whole.size();
    buffer_.append(part.substr(whole.size()));
  }
  end_layout(payload, skipped);

  std::vector<std::string_view> parts;
  std::size_t taken = 0;
  for (const auto& [place, whole] : in_place) {
    parts.insert(parts.end(), {buffer_.bytes().substr(taken, place - taken), whole});
    taken = place;
  }
  parts.push_back(buffer_.bytes().substr(taken));
  std::erase(parts, "");
  return parts;
}

// Makes the buffer end as far into a sector as `to` is.
void SegmentWriter::add_padding(std::uint64_t to) {
  const std::size_t sector = file_->sector_bytes();
  const std::uint64_t lag = to - buffer_.end();
  if (lag % sector == 0) return;
  const std::string_view zeros = zero_pages().substr(0, (lag - kBlockHeaderBytes) % sector);
  buffer_.add(kPaddingBlock, durable_.in_log, {{zeros}}, segment_.ring.value);
}

// `skipped` bytes of the block are not in the buffer.
void SegmentWriter::end_layout(const Ring::Slice& payload, std::uint64_t skipped) {
  add_padding(0);
  pending_.in_log = durable_.in_log + carried_.size() + payload.size();
  pending_.in_file = buffer_.end() + skipped;
}

// Returns how far the file is then written.
std::uint64_t SegmentWriter::prepare() {
  const std::uint64_t from = pending_.in_file;
  const std::uint64_t block = pending_.in_file - durable_.in_file;
  if (instant() || block > options_.small_block_bytes || from >= options_.segment_bytes) return from;
  QUORATE_PROBE("log_space_prepared");
  const std::uint64_t most = std::min(options_.prepared_bytes, kZeroBytes);
  const std::uint64_t wanted = std::min(
      {std::clamp(kBlocksAhead * block, most / 4, most), kMaxGrowth * from, options_.segment_bytes - from});
  const std::size_t size = round_up(wanted, file_->sector_bytes());
  file_->write_sectors(from, {{zero_pages().substr(0, size)}});
  return from + size;
}

void SegmentWriter::advance() {
  overhead_ += (pending_.in_file - durable_.in_file) - (pending_.in_log - durable_.in_log);
  durable_ = pending_;
  if (carried_.empty()) return;
  std::string().swap(carried_);
  buffer_ = {};
}

}  // namespace quorate::storage
