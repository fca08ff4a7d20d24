#include "storage/log_reader.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/testing.h"
#include "storage/shared_ring.h"

namespace quorate::storage {

LogReader::LogReader(FileSystem& files, SharedMemory& memory, std::uint64_t start)
    : files_(files), memory_(memory), start_(start), position_(start), last_position_(start) {
  const std::vector<Segment> all = list_segments(files);
  live_ = live_segments(all, start);
  if (!all.empty()) last_number_ = all.back().number;
  for (const Segment& segment : live_segments(all, 0)) {
    old_log_.start = std::min(old_log_.start, replication::LogMark(segment.start));
    if (segment.start < live_.front().start) old_log_.space += BlockReader(files, segment.name(), 0).size();
  }
  for (const Segment& segment : all) earlier_rings_.insert(segment.ring);
  for (const RingId ring : memory.list()) {
    if (earlier_rings_.contains(ring)) continue;
    // A run that died before it had synced anything has acknowledged nothing.
    std::string region = memory.read(ring);
    if (SharedRing(region).synced() == 0) {
      memory.remove(ring);
    } else {
      earlier_rings_.insert(ring);
    }
  }
  for (const Segment& segment : live_) BlockReader(files, segment.name(), segment.ring.value).next();
  if (!live_.empty() && !start_is_missing()) {
    files_bound_ = live_.back().start + BlockReader(files, live_.back().name(), 0).size();
    open_segment(0);
    return;
  }
  stage_ = Stage::kEnded;
  if (start_is_missing()) {
    note_damage(fmt::format("the log before {} is missing", live_.front().name()), live_.front().start);
  } else if (start > 0) {
    damage_ = {"every log file is missing, and with them all writes since the snapshot"};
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
      note_damage(place() + " holds a malformed record", position_ + records_.size());
      tail_.resize(tail_.size() - records_.size());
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
  const std::uint64_t padding_at = blocks_->at();
  const std::optional<Block> block = blocks_->next_in_log();
  block_at_ = blocks_->at() - (block ? kBlockHeaderBytes + block->payload.size() : 0);
  if (!block) return false;
  called_synced_ = std::max(called_synced_, block->mark);
  const bool stale = block->position < files_end_ && QUORATE_BROKEN("N2_stale_block");
  if (block->position != files_end_ && !stale) return false;
  if (padding_at == 0 || block->mark >= block->position) tail_.clear();
  const std::string_view payload = block->payload.substr(0, limit() - files_end_);
  records_ = payload.substr(std::min(payload.size(), position_ - files_end_));
  tail_ += records_;
  if (!records_.empty()) overhead_ += block_at_ + kBlockHeaderBytes - padding_at;
  files_end_ += payload.size();
  return true;
}

std::string LogReader::place() const {
  return stage_ == Stage::kFiles ? fmt::format("{} at byte {}", live_[index_].name(), block_at_)
                                 : "the end of the log";
}

// As far as the snapshot, the last segment's name and later blocks tell.
std::uint64_t LogReader::furthest_synced() {
  std::uint64_t synced = std::max({start_, live_.back().start, called_synced_});
  while (const std::optional<Block> later = blocks_->next_after_damage())
    synced = std::max(synced, later->mark);
  return synced;
}

// `end` is as far as the log is known to have reached.
void LogReader::note_damage(std::string_view what, std::uint64_t end) {
  BlockReader last(files_, live_.back().name(), live_.back().ring.value);
  while (const std::optional<Block> block = last.next_after_damage()) {
    if (block->position != kPaddingBlock) end = std::max(end, block->position + block->payload.size());
  }
  damage_ = {fmt::format("{}, so the last {} bytes of the log were not loaded", what,
                         std::max({end, live_.back().start, position_}) - position_)};
  for (std::size_t i = index_; i < live_.size(); ++i) damage_->files.push_back(live_[i].name());
}

void LogReader::reach_end_of_files() {
  const bool at_block = blocks_->at_block(files_end_);
  frayed_ = at_block || !blocks_->at_blank();
  // Whatever calls this part synced shows that the damage is no torn tail.
  const std::uint64_t synced = furthest_synced();
  std::string own_ring = memory_.read(live_.back().ring);
  const std::uint64_t ring_synced = SharedRing(own_ring).synced();
  gapless_ = synced <= files_end_ && !blocks_->missing();
  if (!gapless_) {
    note_damage(fmt::format("{} is damaged or cut short at byte {}", live_[index_].name(), block_at_),
                std::max(synced, ring_synced));
  } else if (ring_synced > position_) {
    note_damage(fmt::format("{} is an older copy, or is damaged or cut short at byte {}",
                            live_[index_].name(), block_at_),
                ring_synced);
  } else if (at_block) {
    torn_block_ = place();
  }
  // Any surviving ring exposes a folder that was put back from an older copy.
  for (const RingId ring : earlier_rings_) {
    std::string region = memory_.read(ring);
    if (SharedRing(region).synced() > position_) gapless_ = false;
  }
  if (!gapless_) QUORATE_PROBE("log_gap");

  // A run that died before its first block was written has left the run before it in charge.
  const bool segment_is_empty = files_end_ == live_[index_].start && index_ > 0;
  stage_ = Stage::kRing;
  RingKey key(files_);
  for (const RingId ring : {live_[index_].ring, segment_is_empty ? live_[index_ - 1].ring : RingId()}) {
    std::optional<std::string> rest =
        ring ? SharedRing::remainder(memory_.read(ring), position_, key, ring) : std::nullopt;
    if (!rest) continue;
    if (!rest->empty()) QUORATE_PROBE("log_completed_from_ring");
    old_ring_ = ring;
    tail_ += *rest;
    records_ = std::string_view(tail_).substr(tail_.size() - rest->size());
    return;
  }
}

// A run that crashed may have left its last block in a cache alone. If its sync failed, the kernel counts the
// block as written, so another sync is not enough.
LogResumption LogReader::resumption(bool before_mark) const {
  const std::uint64_t end = before_mark ? marked_position_ : position_;
  const std::uint64_t start = std::min(end, position_ + records_.size() - tail_.size());
  return {{last_number_ + 1, start}, tail_.substr(0, end - start), overhead_, old_ring_, earlier_rings_};
}

}  // namespace quorate::storage
