// The allocator of the keyspace's small blocks. A chunk is one huge page and holds 32 slabs; a slab holds
// blocks of one size. A block has no header: its address leads to its slab's record.
//
// Each thread has one. Freeing keeps the memory; the Defragmenter is what returns it to the kernel.
#pragma once

#include <sanitizer/asan_interface.h>

#include <array>
#include <bit>
#include <cstdint>
#include <iterator>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "os/pages.h"

namespace quorate::keyspace {

class Heap {
 public:
  static constexpr std::size_t kLargestBlock = 8 << 10;
  static constexpr std::size_t kSlabBytes = 64 << 10;

  // Steps of 16 bytes, then eight sizes to each doubling. A multiple of 64 stays one, and is aligned to 64.
  static constexpr std::size_t block_size(std::size_t size) {
    const std::size_t step = size <= 256 ? 16 : std::bit_floor(size - 1) / 8;
    return (size + step - 1) & ~(step - 1);
  }

  // Both take a result of block_size() other than zero.
  void* allocate(std::size_t size) {
    Class& sized = classes_[class_of(size)];
    Slab& slab = sized.open != nullptr ? *sized.open : open_slab(size);
    void* const block = slab.free != nullptr ? slab.free : slab.start() + slab.used * size;
    ASAN_UNPOISON_MEMORY_REGION(block, size);
    if (slab.free != nullptr) {
      slab.free = load<void*>(block);
    } else if (size <= kLargestPrefetched) {
      prefetch_bytes(static_cast<char*>(block) + 2 * size, size);
    }
    --sized.vacant;
    used_bytes_ += size;
    if (++slab.used == slab.capacity) unlink(slab);
    return block;
  }
  void deallocate(void* block, std::size_t size) {
    Slab& slab = Slab::of(block);
    store(block, slab.free);
    ASAN_POISON_MEMORY_REGION(block, size);
    slab.free = block;
    ++classes_[slab.size_class].vacant;
    used_bytes_ -= size;
    if (slab.used-- == slab.capacity && !slab.leaving) link(slab);
    if (slab.used == 0) close_slab(slab);
  }

  std::size_t used_bytes() const { return used_bytes_; }
  // Counts each slab that is in use as wholly resident.
  std::size_t resident_bytes() const { return (used_slabs_ + idle_slabs_) * kSlabBytes; }
  std::size_t wasted_bytes() const { return resident_bytes() - used_bytes(); }

  // For a Defragmenter, which goes through the chunks from the last to the first.
  static std::size_t chunk_count() { return chunks_.size(); }
  // Returns the chunk's idle slabs to the kernel, unless there are few in all. Returns whether it did.
  bool release(std::size_t chunk);

  // All of one thread's blocks, on their way to another thread's heap.
  struct Parcel;
  Parcel give_up();
  void adopt(Parcel parcel);

 private:
  friend class Evacuation;

  static constexpr std::size_t kSlabsPerChunk = os::kHugePageBytes / kSlabBytes;
  static constexpr std::size_t kLargestPrefetched = 512;
  static constexpr std::size_t kClassCount = 56;
  static constexpr std::uint32_t kAllSlabs = UINT32_MAX;

  struct Header;

  struct Slab {
    static Slab& of(const void* block) {
      return Header::of(block).slabs[std::bit_cast<std::uintptr_t>(block) / kSlabBytes % kSlabsPerChunk];
    }
    std::size_t number() const { return std::distance(std::as_const(Header::of(this).slabs).data(), this); }
    char* start() const {
      return reinterpret_cast<char*>(&Header::of(this)) + std::max(number() * kSlabBytes, sizeof(Header));
    }

    void* free;  // A list through the freed blocks. While it is empty, the first `used` blocks are in use.
    Slab* previous;
    Slab* next;
    std::uint16_t used;
    std::uint16_t capacity;
    std::uint8_t size_class;
    bool leaving;           // It is being evacuated, so nothing new goes into it.
    std::uint8_t stuck_in;  // The campaign in which it could not be emptied.
  };

  // At the start of each chunk, which leaves the first slab a little short.
  struct alignas(64) Header {
    static Header& of(const void* inside) {
      return *std::bit_cast<Header*>(std::bit_cast<std::uintptr_t>(inside) & ~(os::kHugePageBytes - 1));
    }

    std::array<Slab, kSlabsPerChunk> slabs;
    std::size_t chunk;
  };

  // The masks have a bit for each slab.
  struct Chunk {
    Header* header = nullptr;  // Null once it has gone back to the kernel.
    std::uint32_t unused = kAllSlabs;
    std::uint32_t idle = 0;  // Unused, and resident.
    bool leaving = false;
    bool in_evacuation = false;  // Which holds on to its header.
  };

  struct Class {
    Slab* open = nullptr;    // A list of the slabs that have room and are not leaving.
    std::size_t vacant = 0;  // Blocks, in all its slabs.
  };

  static constexpr std::size_t class_of(std::size_t size) {
    const int shift = size <= 256 ? 4 : std::bit_width(size - 1) - 4;
    return 8 * (shift - 4) + ((size - 1) >> shift);
  }

  Slab& open_slab(std::size_t size);
  void close_slab(Slab& slab);
  Chunk& chunk_with_room();
  void link(Slab& slab);
  void unlink(Slab& slab);

  std::array<Class, kClassCount> classes_{};
  std::size_t used_bytes_ = 0;
  std::size_t used_slabs_ = 0;
  std::size_t idle_slabs_ = 0;
  std::size_t first_with_room_ = 0;  // No chunk before this one has an unused slab.
  // Not a member, so that the heap has no destructor and reaching it needs no check.
  static thread_local std::vector<Chunk> chunks_;
};

struct Heap::Parcel {
  Heap heap;
  std::vector<Chunk> chunks;
};

inline constinit thread_local Heap heap;

}  // namespace quorate::keyspace
