#include "storage/snapshot_reader.h"

#include <algorithm>
#include <utility>

#include "storage/segments.h"

namespace quorate::storage {

SnapshotReader::SnapshotReader(FileSystem& files) {
  if (std::ranges::count(files.list(), kSnapshotName) == 0) return;
  blocks_.emplace(files, kSnapshotName, 0).begin_scan();
  first_ = blocks_->next();
  damaged_ = !first_;
  if (first_) log_start_ = first_->mark;
}

std::optional<std::string_view> SnapshotReader::next() {
  if (!exists() || ended_ || damaged_) return std::nullopt;
  if (!first_) at_ = blocks_->at();
  const std::optional<Block> block = first_ ? std::exchange(first_, std::nullopt) : blocks_->next();
  damaged_ = !block || block->position != count_++ || block->mark != log_start_;
  ended_ = !damaged_ && block->payload.empty();
  return damaged_ || ended_ ? std::nullopt : std::optional(block->payload);
}

}  // namespace quorate::storage
