// Reads the published snapshot: a block for each piece, then an empty one.
#pragma once

#include "storage/block.h"
#include "storage/compression.h"

namespace quorate::storage {

class SnapshotReader {
 public:
  // Throws std::runtime_error for a newer format.
  explicit SnapshotReader(FileSystem& files);

  bool exists() const { return blocks_.has_value(); }
  // Where in the log its replay begins.
  std::uint64_t log_start() const { return log_start_; }
  // The next piece, valid until the next call.
  std::optional<std::string_view> next();
  bool damaged() const { return damaged_; }
  // Where in the file the latest block that it tried to read begins, and where the file ends.
  std::uint64_t at() const { return at_; }
  std::uint64_t size() const { return exists() ? blocks_->size() : 0; }

 private:
  std::optional<BlockReader> blocks_;
  std::optional<Block> first_;
  std::optional<Decompressor> decompressor_;
  std::uint64_t log_start_ = 0;
  std::uint64_t count_ = 0;
  std::uint64_t at_ = 0;
  bool ended_ = false;
  bool damaged_ = false;
};

}  // namespace quorate::storage
