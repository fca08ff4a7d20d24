#include "storage/snapshot_reader.h"

#include <algorithm>
#include <utility>

#include "storage/segments.h"

namespace quorate::storage {
namespace {

constexpr std::size_t kStoredBatchBytes = 1 << 20;
constexpr std::size_t kHugeBatchBytes = 8 << 20;  // It holds a huge value, and one such is enough.
// Repeated names can make a piece hundreds of times larger than its block.
constexpr std::size_t kMaxPiecesInBatch = 32;
constexpr std::size_t kBatchesReadAhead = 8;

}  // namespace

SnapshotReader::SnapshotReader(FileSystem& files) {
  if (std::ranges::count(files.list(), kSnapshotName) == 0) return;
  blocks_.emplace(files, kSnapshotName, 0).begin_scan();
  first_ = blocks_->next();
  damaged_ = !first_;
  if (first_) log_start_ = first_->mark;
  if (size() > kStoredBatchBytes) batches_ahead_ = kBatchesReadAhead;
}

SnapshotReader::~SnapshotReader() {
  for (const std::unique_ptr<Batch>& batch : batches_) {
    if (batch->done.valid()) batch->done.wait();
  }
}

std::optional<std::string_view> SnapshotReader::next() {
  if (!exists() || ended_ || damaged_) return std::nullopt;
  std::unique_ptr<Batch> used;
  if (!batches_.empty() && taken_ == batches_.front()->pieces.size()) {
    if (batches_.front()->stored.size() < kHugeBatchBytes) used = std::move(batches_.front());
    batches_.pop_front();
    taken_ = 0;
  }
  while (wants_batch()) read_batch(used ? std::exchange(used, nullptr) : std::make_unique<Batch>());

  const Batch& batch = *batches_.front();
  if (batch.done.valid()) batch.done.get();
  const Piece& piece = batch.pieces[taken_++];
  at_ = piece.at;
  damaged_ = piece.kind == Piece::Kind::kDamaged;
  ended_ = piece.kind == Piece::Kind::kEnd;
  if (damaged_ || ended_) return std::nullopt;
  const std::string_view bytes = piece.kind == Piece::Kind::kPlain ? batch.stored : batch.decompressed;
  return bytes.substr(piece.begin, piece.end - piece.begin);
}

bool SnapshotReader::wants_batch() const {
  return !all_read_ && (batches_.empty() || (batches_.size() <= batches_ahead_ &&
                                             batches_.back()->stored.size() < kHugeBatchBytes));
}

void SnapshotReader::read_batch(std::unique_ptr<Batch> batch) {
  batch->pieces.clear();
  batch->stored.clear();
  batch->done = {};
  const std::size_t most = batches_ahead_ > 0 ? kMaxPiecesInBatch : 1;
  while (!all_read_ && batch->pieces.size() < most && batch->stored.size() < kStoredBatchBytes)
    batch->pieces.push_back(read_piece(batch->stored));

  if (std::ranges::count(batch->pieces, Piece::Kind::kCompressed, &Piece::kind) > 0) {
    if (!batch->decompressor)
      batch->decompressor = of_one_frame_ ? of_one_frame_ : std::make_shared<Decompressor>();
    if (of_one_frame_) batch->before = latest_done_;
    // With no thread to be had, whoever waits for a batch does its work.
    const auto policy =
        batches_ahead_ > 0 ? std::launch::async | std::launch::deferred : std::launch::deferred;
    latest_done_ = batch->done = std::async(policy, &Batch::decompress, batch.get());
  }
  batches_.push_back(std::move(batch));
}

SnapshotReader::Piece SnapshotReader::read_piece(std::string& stored) {
  const std::uint64_t at = first_ ? 0 : blocks_->at();
  const std::optional<Block> block = first_ ? std::exchange(first_, std::nullopt) : blocks_->next();
  const bool sound = block && (block->position & ~kCompressedBlock) == count_++ && block->mark == log_start_;
  all_read_ = !sound || block->payload.empty();
  if (all_read_) return {sound ? Piece::Kind::kEnd : Piece::Kind::kDamaged, at};
  const bool compressed = block->position >= kCompressedBlock;
  if (compressed && !std::exchange(met_compressed_, true) && !is_whole_frame(block->payload))
    of_one_frame_ = std::make_shared<Decompressor>();
  const std::size_t begin = stored.size();
  return {compressed ? Piece::Kind::kCompressed : Piece::Kind::kPlain, at, begin,
          stored.append(block->payload).size()};
}

void SnapshotReader::Batch::decompress() {
  if (before.valid()) std::exchange(before, {}).wait();
  std::size_t filled = 0;
  for (Piece& piece : pieces) {
    if (piece.kind != Piece::Kind::kCompressed) continue;
    const std::string_view bytes = std::string_view(stored).substr(piece.begin, piece.end - piece.begin);
    const std::optional<std::size_t> end = decompressor->next(bytes, decompressed, filled);
    if (!end) {
      piece.kind = Piece::Kind::kDamaged;
      return;
    }
    piece.begin = std::exchange(filled, *end);
    piece.end = *end;
  }
}

}  // namespace quorate::storage
