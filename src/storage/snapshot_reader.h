// Reads the published snapshot: a block for each piece, then an empty one. In a large file it reads ahead,
// and other threads decompress.
#pragma once

#include <deque>
#include <future>
#include <vector>

#include "storage/block.h"
#include "storage/compression.h"

namespace quorate::storage {

class SnapshotReader {
 public:
  // Throws std::runtime_error for a newer format.
  explicit SnapshotReader(FileSystem& files);
  ~SnapshotReader();

  bool exists() const { return blocks_.has_value(); }
  // Where in the log its replay begins.
  std::uint64_t log_start() const { return log_start_; }
  // The next piece, valid until the next call.
  std::optional<std::string_view> next();
  bool damaged() const { return damaged_; }
  // Where in the file the latest block that next() came to begins, and where the file ends.
  std::uint64_t at() const { return at_; }
  std::uint64_t size() const { return exists() ? blocks_->size() : 0; }

 private:
  struct Piece {
    enum class Kind { kPlain, kCompressed, kEnd, kDamaged };
    Kind kind;
    std::uint64_t at;       // In the file.
    std::size_t begin = 0;  // In its batch's `stored` or, once it is decompressed, in `decompressed`.
    std::size_t end = 0;
  };
  // Neighbouring blocks, which one thread decompresses.
  struct Batch {
    std::vector<Piece> pieces;
    std::string stored;
    std::string decompressed;
    std::shared_ptr<Decompressor> decompressor;
    std::shared_future<void> before;  // The parts of one frame take turns.
    std::shared_future<void> done;    // Unless nothing in it is compressed.

    void decompress();
  };

  bool wants_batch() const;
  void read_batch(std::unique_ptr<Batch> batch);
  Piece read_piece(std::string& stored);

  std::optional<BlockReader> blocks_;
  std::optional<Block> first_;
  std::uint64_t log_start_ = 0;
  std::uint64_t count_ = 0;
  bool met_compressed_ = false;
  std::shared_ptr<Decompressor> of_one_frame_;  // Set if the file has that form.
  std::shared_future<void> latest_done_;
  bool all_read_ = false;
  std::size_t batches_ahead_ = 0;
  std::deque<std::unique_ptr<Batch>> batches_;
  std::size_t taken_ = 0;  // Pieces of the first batch.
  std::uint64_t at_ = 0;
  bool ended_ = false;
  bool damaged_ = false;
};

}  // namespace quorate::storage
