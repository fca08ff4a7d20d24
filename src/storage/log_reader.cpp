#include "storage/log_reader.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/testing.h"
#include "storage/ring.h"

namespace quorate::storage {

LogReader::LogReader(FileSystem& files, SharedMemory& memory, std::uint64_t start)
    : files_(files), memory_(memory), start_(start), position_(start), last_position_(start) {
  const std::vector<Segment> all = list_segments(files);
  live_ = live_segments(all, start);
  if (!all.empty()) last_number_ = all.back().number;
  const std::vector<RingId> listed = memory.list();
  earlier_rings_.insert(listed.begin(), listed.end());
  for (const Segment& segment : all) earlier_rings_.insert(segment.ring);
  for (const Segment& segment : live_) BlockReader(files, segment.name(), segment.ring.value).next();
  if (live_.empty() || start_is_missing()) {
    stage_ = Stage::kEnded;
  } else {
    open_segment(0);
  }
}

void LogReader::open_segment(std::size_t index) {
  index_ = index;
  blocks_.emplace(files_, live_[index].name(), live_[index].ring.value);
  // After a failed sync, the end of the last one may be in the page cache alone.
  if (index + 1 < live_.size()) blocks_->begin_scan();
  files_end_ = live_[index].start;
}

std::optional<std::string_view> LogReader::next() {
  while (records_.empty() && stage_ == Stage::kFiles) {
    if (!read_block()) reach_end_of_files();
  }
  ByteReader reader(records_);
  const std::string_view record = reader.raw(reader.fixed<std::uint32_t>());
  if (!reader.ok()) {
    if (!records_.empty()) {
      gapless_ = false;
      old_ring_ = {};
    }
    stage_ = Stage::kEnded;
    records_ = {};
    return std::nullopt;
  }
  last_position_ = position_;
  position_ += records_.size() - reader.left();
  records_ = reader.rest();
  return record;
}

bool LogReader::read_block() {
  const auto limit = [&] { return index_ + 1 < live_.size() ? live_[index_ + 1].start : UINT64_MAX; };
  if (files_end_ == limit()) open_segment(index_ + 1);
  const std::uint64_t block_at = blocks_->at();
  const std::optional<Block> block = blocks_->next_in_log();
  if (!block || block->position != files_end_) return false;
  if (block_at == 0 || block->mark >= block->position) tail_ = {live_[index_].name(), block_at};
  tail_->to = blocks_->at();
  const std::string_view payload = block->payload.substr(0, limit() - files_end_);
  records_ = payload.substr(std::min(payload.size(), position_ - files_end_));
  files_end_ += payload.size();
  return true;
}

void LogReader::reach_end_of_files() {
  // A later block that calls this part synced shows that the damage is no torn tail.
  gapless_ = index_ + 1 == live_.size() && files_end_ >= start_;
  while (gapless_) {
    const std::optional<Block> later = blocks_->next_after_damage();
    if (!later) break;
    gapless_ = later->mark <= files_end_;
  }
  if (blocks_->missing()) gapless_ = false;
  // So does a surviving ring, which also exposes a folder that was put back from an older copy.
  for (const RingId ring : earlier_rings_) {
    std::string region = memory_.read(ring);
    if (Ring(region).synced() > position_) gapless_ = false;
  }
  if (!gapless_) QUORATE_PROBE("log_gap");

  // A run that died before its first block was written has left the run before it in charge.
  const bool segment_is_empty = files_end_ == live_[index_].start && index_ > 0;
  files_end_ = position_;
  stage_ = Stage::kRing;
  for (const RingId ring : {live_[index_].ring, segment_is_empty ? live_[index_ - 1].ring : RingId()}) {
    std::optional<std::string> rest = ring ? Ring::remainder(memory_.read(ring), position_) : std::nullopt;
    if (!rest) continue;
    if (!rest->empty()) QUORATE_PROBE("log_completed_from_ring");
    old_ring_ = ring;
    records_ = from_ring_ = std::move(*rest);
    return;
  }
}

LogResumption LogReader::resumption(bool drop_last) const {
  const std::uint64_t end = drop_last ? last_position_ : position_;
  const std::uint64_t start = from_ring_.empty() ? end : std::min(end, files_end_);
  return {{last_number_ + 1, start}, from_ring_.substr(0, end - start), tail_, old_ring_, earlier_rings_};
}

}  // namespace quorate::storage
