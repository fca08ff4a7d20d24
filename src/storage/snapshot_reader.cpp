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
  damaged_ = !block || (block->position & ~kCompressedBlock) != count_++ || block->mark != log_start_;
  ended_ = !damaged_ && block->payload.empty();
  if (damaged_ || ended_) return std::nullopt;
  if (block->position < kCompressedBlock) return block->payload;
  if (!decompressor_) decompressor_.emplace();
  const std::optional<std::string_view> piece = decompressor_->next(block->payload);
  damaged_ = !piece;
  return piece;
}

}  // namespace quorate::storage
