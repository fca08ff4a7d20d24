#include "replication/backlog.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/entry.h"
#include "base/prefetch.h"

namespace quorate::replication {

namespace {

constexpr std::size_t kMaxSpareChunks = 8;
constexpr std::size_t kWalkAhead = 2048;

}  // namespace

Backlog::Chunk Backlog::new_chunk() {
  if (spare_.empty()) return Chunk(new char[chunk_bytes_]);
  Chunk chunk = std::move(spare_.back());
  spare_.pop_back();
  return chunk;
}

void Backlog::append(std::string_view bytes) {
  while (!bytes.empty()) {
    const std::size_t room = chunks_.size() * chunk_bytes_ - (end_ - start_);
    if (room == 0) {
      chunks_.push_back(new_chunk());
      continue;
    }
    const std::size_t taken = bytes.copy(chunks_.back().get() + chunk_bytes_ - room, room);
    bytes.remove_prefix(taken);
    end_ = end_ + taken;
  }
}

std::string_view Backlog::read(Offset from, Offset to) const {
  QUORATE_CHECK(start_ <= from && from <= to && to <= end_);
  if (from == to) return {};
  const std::size_t within = (from - start_) % chunk_bytes_;
  return {chunk(from).get() + within, std::min(chunk_bytes_ - within, to - from)};
}

void Backlog::copy(Offset from, Offset to, std::string& out) const {
  while (from < to) {
    const std::string_view bytes = read(from, to);
    out.append(bytes);
    from = from + bytes.size();
  }
}

bool Backlog::opens_unfinished_group(Offset at, std::string& scratch) const {
  const auto holds = [&](std::string_view entry) {
    scratch.clear();
    copy(at, std::min(at + entry.size(), end_), scratch);
    return scratch == entry;
  };
  if (!holds(kGroupOpening)) return false;
  while (at < end_ && !holds(kGroupClosing) && scratch.size() == kEntryHeaderSize)
    at = at + entry_size(scratch.data());
  return scratch != kGroupClosing;
}

std::string_view Backlog::entries(Offset from, Offset to, std::string& scratch) const {
  if (opens_unfinished_group(from, scratch)) return {};
  const std::string_view together = read(from, to);
  std::string_view rest = together;
  // Each header is found through the one before, so unaided the walk would take its cache misses one by one.
  while (take_entry(rest) && !rest.starts_with(kGroupOpening))
    prefetch_bytes(rest.data() + std::min(rest.size(), kWalkAhead), 128);
  if (rest.size() < together.size()) return together.substr(0, together.size() - rest.size());

  if (to - from < kEntryHeaderSize) return {};
  scratch.clear();
  copy(from, from + kEntryHeaderSize, scratch);
  const std::size_t size = entry_size(scratch.data());
  if (to - from < size) return {};
  scratch.reserve(size);
  copy(from + kEntryHeaderSize, from + size, scratch);
  return scratch;
}

void Backlog::cut(Offset end) {
  QUORATE_CHECK(start_ <= end && end <= end_);
  end_ = end;
  chunks_.resize((end_ - start_ + chunk_bytes_ - 1) / chunk_bytes_);
  if (chunks_.empty() || chunks_.back().use_count() == 1) return;
  const Chunk shared = std::exchange(chunks_.back(), new_chunk());
  std::copy_n(shared.get(), chunk_bytes_, chunks_.back().get());
}

void Backlog::trim(Offset offset) {
  while (start_ + chunk_bytes_ <= std::min(offset, end_)) {
    if (spare_.size() < kMaxSpareChunks && chunks_.front().use_count() == 1)
      spare_.push_back(std::move(chunks_.front()));
    chunks_.pop_front();
    start_ = start_ + chunk_bytes_;
  }
}

void Backlog::restart(Offset at) {
  chunks_.clear();
  start_ = end_ = at;
}

}  // namespace quorate::replication
