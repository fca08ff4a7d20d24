// Counted allocation. Everything that holds users' data takes its memory here, so that `maxmemory` has one
// number to judge by. The count belongs to the thread: a keyspace lives and dies on one.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstring>
#include <new>
#include <string>

#include "keyspace/heap/heap.h"

namespace quorate::keyspace {

inline constinit thread_local std::size_t allocated_bytes = 0;
inline constinit thread_local std::size_t bytes_ever_pinned = 0;  // By PinnedAllocator.

// What is handed out for `size` bytes: one of the heap's blocks, or else one of jemalloc's, which has four
// sizes to each doubling.
constexpr std::size_t size_class(std::size_t size) {
  if (size <= Heap::kLargestBlock) return Heap::block_size(size);
  const std::size_t step = std::bit_floor(size - 1) / 4;
  return (size + step - 1) & ~(step - 1);
}

// From 16 KiB on, jemalloc starts a block at a random place in a further page. Past 32 KiB, the unused end of
// an average block makes up for that.
constexpr std::size_t charge_for(std::size_t size_class) {
  return size_class + (size_class >= 16 << 10 && size_class <= 32 << 10 ? os::kSmallPageBytes / 2 : 0);
}

// All size_class(size) bytes are usable. Free them with any size of the same class.
inline void* allocate(std::size_t size) {
  size = size_class(std::max<std::size_t>(size, 1));
  allocated_bytes += charge_for(size);
  return size <= Heap::kLargestBlock ? heap.allocate(size) : ::operator new(size);
}

inline void deallocate(void* memory, std::size_t size) {
  size = size_class(std::max<std::size_t>(size, 1));
  allocated_bytes -= charge_for(size);
  size <= Heap::kLargestBlock ? heap.deallocate(memory, size) : ::operator delete(memory, size);
}

// Moves the bytes to a new allocation.
inline void* reallocate(void* memory, std::size_t size) {
  void* const moved = std::memcpy(allocate(size), memory, size);
  deallocate(memory, size);
  return moved;
}

// A base class that makes `new` and `delete` count.
struct Counted {
  static void* operator new(std::size_t size) { return allocate(size); }
  static void operator delete(void* memory, std::size_t size) { deallocate(memory, size); }
};

template <typename T>
struct Allocator {
  using value_type = T;

  Allocator() = default;
  template <typename Other>
  Allocator(const Allocator<Other>&) {}  // NOLINT(google-explicit-constructor)

  T* allocate(std::size_t count) { return static_cast<T*>(keyspace::allocate(count * sizeof(T))); }
  void deallocate(T* memory, std::size_t count) { keyspace::deallocate(memory, count * sizeof(T)); }
  friend bool operator==(Allocator, Allocator) { return true; }
};

// For the nodes of a library's container, which the Defragmenter cannot move. In the heap, each would keep a
// whole slab.
template <typename T>
struct PinnedAllocator {
  using value_type = T;

  PinnedAllocator() = default;
  template <typename Other>
  PinnedAllocator(const PinnedAllocator<Other>&) {}  // NOLINT(google-explicit-constructor)

  T* allocate(std::size_t count) {
    allocated_bytes += size_class(count * sizeof(T));
    bytes_ever_pinned += size_class(count * sizeof(T));
    return std::allocator<T>().allocate(count);
  }
  void deallocate(T* memory, std::size_t count) {
    allocated_bytes -= size_class(count * sizeof(T));
    std::allocator<T>().deallocate(memory, count);
  }
  friend bool operator==(PinnedAllocator, PinnedAllocator) { return true; }
};

using Bytes = std::basic_string<char, std::char_traits<char>, Allocator<char>>;

}  // namespace quorate::keyspace
