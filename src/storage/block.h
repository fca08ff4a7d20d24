// Log and snapshot files are runs of checksummed blocks. See docs/dev/file-formats.md.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "storage/file_system.h"
#include "storage/pages.h"

namespace quorate::storage {

inline constexpr std::uint32_t kFormatVersion = 2;

inline constexpr std::size_t kBlockHeaderBytes = 40;
// As a position in a log: the block only takes up space.
inline constexpr std::uint64_t kPaddingBlock = UINT64_MAX;

struct Block {
  std::uint64_t position = 0;  // In a log, the payload's place in it. In a snapshot, the block's number.
  std::uint64_t mark = 0;      // In a log, how much was synced already. In a snapshot, where its log begins.
  std::string_view payload;
};

// The header that goes before the block's payload. `salt` ties the checksum to one run's files.
std::string block_header(std::uint64_t position, std::uint64_t mark,
                         std::span<const std::string_view> payload, std::uint64_t salt);
inline std::string block_header(const Block& block, std::uint64_t salt) {
  return block_header(block.position, block.mark, {&block.payload, 1}, salt);
}

// Blocks on their way to a file, laid out in memory as File::write likes them.
class BlockBuffer {
 public:
  // Adds a block whose payload is `parts` joined.
  void add(std::uint64_t position, std::uint64_t mark, std::span<const std::string_view> parts,
           std::uint64_t salt);
  void append(std::string_view bytes) { bytes.copy(extend(bytes.size()), bytes.size()); }
  std::string_view bytes() const { return {start(), size_}; }
  bool empty() const { return size_ == 0; }
  // Where in the file the bytes begin and end.
  std::uint64_t at() const { return at_; }
  std::uint64_t end() const { return at_ + size_; }
  // Forgets the blocks. The next one goes to `at`.
  void restart(std::uint64_t at);

 private:
  char* start() const { return memory_ ? memory_.get() + at_ % kPageBytes : nullptr; }
  char* extend(std::size_t bytes);

  Pages memory_;
  std::size_t capacity_ = 0;
  std::size_t size_ = 0;
  std::uint64_t at_ = 0;
};

class BlockReader {
 public:
  // A missing file has no blocks. Any call throws std::runtime_error for a newer format or a failed read:
  // what cannot be read now may be read later, so it must not pass for damage and be replaced.
  BlockReader(FileSystem& files, const std::string& name, std::uint64_t salt);

  // Speeds up reading a file that is known to be synced.
  void begin_scan();
  // The next block, valid until the next call; none at the end of the file or at a damaged block.
  std::optional<Block> next();
  // The same, past any padding.
  std::optional<Block> next_in_log();
  void skip(std::uint64_t bytes) { at_ += std::min(bytes, size_ - at_); }
  // Where in the file the next block begins.
  std::uint64_t at() const { return at_; }
  // Whether a log's block for that position begins here, sound or not.
  bool at_block(std::uint64_t position);
  bool at_blank();  // At the end of the file, or where no block was ever begun.
  // Skips damage to the next sound block, if there is one.
  std::optional<Block> next_after_damage();
  std::uint64_t size() const { return size_; }
  bool missing() const { return missing_; }

 private:
  std::string_view peek(std::size_t size);

  std::unique_ptr<File> file_;
  std::uint64_t salt_;
  std::uint64_t size_ = 0;
  std::uint64_t at_ = 0;
  bool missing_ = false;
  std::string buffer_;
  std::uint64_t buffer_at_ = 0;
};

}  // namespace quorate::storage
