// Moves an object's blocks out of the slabs that are being evacuated, a step at a time.
#pragma once

#include "keyspace/heap/evacuation.h"
#include "keyspace/memory.h"

namespace quorate::keyspace {

class Mover {
 public:
  explicit Mover(const Evacuation& evacuation) : evacuation_(evacuation) {}

  // A step ends after this much. Looking at a block or moving one counts as one, as does a KiB moved.
  bool tired() const { return work_ >= kWorkPerStep; }
  void worked(std::size_t work = 1) { work_ += work; }
  std::uint64_t moved() const { return moved_; }

  bool leaving(const void* block) const { return evacuation_.leaving(block); }
  // For plain bytes that are leaving. Returns their new place.
  template <typename Plain>
  Plain* move(Plain* block, std::size_t size) {
    ++moved_;
    worked(1 + size / 1024);
    return static_cast<Plain*>(reallocate(block, size));
  }
  void move_if_leaving(Bytes& bytes) {
    worked();
    if (!leaving(bytes.data())) return;
    ++moved_;
    worked(bytes.size() / 1024);
    Bytes moved;
    moved.reserve(bytes.capacity());
    moved.append(bytes).swap(bytes);
  }
  // Goes on through a HashTable from `bucket`, and returns the next, or zero after the last. `move` gives a
  // node that is leaving its new place.
  template <typename Table, typename Move>
  std::size_t move_table(Table& table, std::size_t bucket, Move move) {
    constexpr std::size_t kBucketsAtOnce = 8;
    do {
      const std::size_t end = std::min(bucket + kBucketsAtOnce, table.bucket_count());
      table.relocate(
          bucket, end, [this](const void* block) { return leaving(block); }, move);
      worked(1 + end - std::min(bucket, end));
      bucket = end == table.bucket_count() ? 0 : end;
    } while (bucket != 0 && !tired());
    return bucket;
  }

 private:
  static constexpr std::size_t kWorkPerStep = 512;

  const Evacuation& evacuation_;
  std::size_t work_ = 0;
  std::uint64_t moved_ = 0;
};

}  // namespace quorate::keyspace
