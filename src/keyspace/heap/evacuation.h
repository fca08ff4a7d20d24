// One attempt to empty some of the heap's slabs and chunks. It picks only as many as the gaps in the others
// can take in, so it needs no more memory and moves no more bytes than it frees.
//
// Call consider() for each chunk, from the last to the first. Then move each block for which leaving() holds
// to a new allocation, and call finish() until it returns true. Other work may go on in between.
#pragma once

#include <unordered_set>
#include <vector>

#include "keyspace/heap/heap.h"

namespace quorate::keyspace {

class Evacuation {
 public:
  // Slabs that the same campaign has failed to empty are left alone, and take in blocks instead. Not zero.
  explicit Evacuation(std::uint8_t campaign);
  Evacuation(const Evacuation&) = delete;
  ~Evacuation();

  void consider(std::size_t chunk);
  // The address need not be the heap's.
  bool leaving(const void* block) const {
    return filter_[place_in_filter(block)] && chunks_.contains(&Heap::Header::of(block)) &&
           Heap::Slab::of(block).leaving;
  }
  // Reopens what is left in one chunk. Returns true if none remains.
  bool finish();

  std::size_t chosen_slabs() const { return chosen_slabs_; }
  std::size_t stuck_slabs() const { return stuck_slabs_; }

 private:
  std::size_t place_in_filter(const void* block) const {
    return std::bit_cast<std::uintptr_t>(block) / Heap::kSlabBytes & (filter_size_ - 1);
  }
  void choose(Heap::Slab& slab);

  const std::uint8_t campaign_;
  // The room that is not yet spoken for: blocks of each size, and whole slabs.
  std::array<std::size_t, Heap::kClassCount> vacant_blocks_;
  std::size_t idle_slabs_;
  std::unordered_set<Heap::Header*> chunks_;
  // Set for each chosen slab, and by chance for a few others. It answers nearly every call of leaving().
  const std::size_t filter_size_;
  std::vector<bool> filter_;
  std::size_t chosen_slabs_ = 0;
  std::size_t stuck_slabs_ = 0;
};

}  // namespace quorate::keyspace
