#include "keyspace/heap/heap.h"

#include <algorithm>
#include <new>
#include <utility>

namespace quorate::keyspace {
namespace {

// A small dataset is resident only as far as it reaches.
constexpr std::size_t kChunksOfSmallPages = 2;
// Releasing part of a chunk breaks up its huge page, so one slab in this many may stay idle.
constexpr std::size_t kSlabsPerIdleSlab = 128;

}  // namespace

thread_local std::vector<Heap::Chunk> Heap::chunks_;

Heap::Slab& Heap::open_slab(std::size_t size) {
  static_assert(class_of(kLargestBlock) == kClassCount - 1 && kSlabsPerChunk == 32);
  Chunk& chunk = chunk_with_room();
  const int number = std::countr_zero(chunk.idle != 0 ? chunk.idle : chunk.unused);
  idle_slabs_ -= chunk.idle != 0 ? 1 : 0;
  ++used_slabs_;
  chunk.unused &= ~(1U << number);
  chunk.idle &= chunk.unused;

  Slab& slab = chunk.header->slabs[number];
  const std::size_t bytes = number == 0 ? kSlabBytes - sizeof(Header) : kSlabBytes;
  slab = {.capacity = static_cast<std::uint16_t>(bytes / size),
          .size_class = static_cast<std::uint8_t>(class_of(size))};
  ASAN_POISON_MEMORY_REGION(slab.start(), bytes);
  classes_[slab.size_class].vacant += slab.capacity;
  link(slab);
  return slab;
}

void Heap::close_slab(Slab& slab) {
  if (!std::exchange(slab.leaving, false)) unlink(slab);
  classes_[slab.size_class].vacant -= slab.capacity;
  const std::size_t index = Header::of(&slab).chunk;
  Chunk& chunk = chunks_[index];
  chunk.unused |= 1U << slab.number();
  chunk.idle |= 1U << slab.number();
  --used_slabs_;
  ++idle_slabs_;
  first_with_room_ = std::min(first_with_room_, index);
}

// The earliest, so that the last ones can empty.
Heap::Chunk& Heap::chunk_with_room() {
  while (first_with_room_ < chunks_.size() && chunks_[first_with_room_].unused == 0) ++first_with_room_;
  std::size_t index = first_with_room_;
  while (index < chunks_.size() && (chunks_[index].unused == 0 || chunks_[index].leaving)) ++index;
  Chunk& chunk = index < chunks_.size() ? chunks_[index] : chunks_.emplace_back();
  if (chunk.header != nullptr) return chunk;

  void* const huge = index >= kChunksOfSmallPages ? os::take_huge_page() : nullptr;
  chunk.header = new (huge != nullptr ? huge : os::take_small_pages()) Header{.chunk = index};
  chunk.idle = huge != nullptr ? kAllSlabs : 0;
  idle_slabs_ += std::popcount(chunk.idle);
  return chunk;
}

bool Heap::release(std::size_t index) {
  Chunk& chunk = chunks_[index];
  const bool empty = chunk.header != nullptr && chunk.unused == kAllSlabs && !chunk.in_evacuation;
  const bool many = idle_slabs_ > kSlabsPerChunk + used_slabs_ / kSlabsPerIdleSlab;
  if (!empty && !(many && chunk.idle != 0)) return false;

  idle_slabs_ -= std::popcount(chunk.idle);
  char* const start = reinterpret_cast<char*>(chunk.header);
  if (empty) {
    ASAN_UNPOISON_MEMORY_REGION(start, os::kHugePageBytes);
    os::give_back_pages(start);
    chunk = {};
  }
  while (chunk.idle != 0) {
    const int first = std::countr_zero(chunk.idle);
    const int end = first + std::countr_one(chunk.idle >> first);
    const std::size_t offset = std::max(first * kSlabBytes, os::kSmallPageBytes);  // Spares the header.
    os::release_pages(start + offset, end * kSlabBytes - offset);
    chunk.idle &= static_cast<std::uint32_t>(std::uint64_t{kAllSlabs} << end);
  }
  return true;
}

Heap::Parcel Heap::give_up() { return {std::exchange(*this, {}), std::exchange(chunks_, {})}; }

void Heap::adopt(Parcel parcel) {
  for (const Chunk& chunk : parcel.chunks) {
    if (chunk.header != nullptr) chunk.header->chunk = chunks_.size();
    chunks_.push_back(chunk);
  }
  Heap& other = parcel.heap;
  for (std::size_t index = 0; index < kClassCount; ++index) {
    while (Slab* const slab = other.classes_[index].open) {
      other.unlink(*slab);
      link(*slab);
    }
    classes_[index].vacant += other.classes_[index].vacant;
  }
  used_bytes_ += other.used_bytes_;
  used_slabs_ += other.used_slabs_;
  idle_slabs_ += other.idle_slabs_;
}

void Heap::link(Slab& slab) {
  slab.previous = nullptr;
  slab.next = std::exchange(classes_[slab.size_class].open, &slab);
  if (slab.next != nullptr) slab.next->previous = &slab;
}

void Heap::unlink(Slab& slab) {
  (slab.previous != nullptr ? slab.previous->next : classes_[slab.size_class].open) = slab.next;
  if (slab.next != nullptr) slab.next->previous = slab.previous;
}

}  // namespace quorate::keyspace
