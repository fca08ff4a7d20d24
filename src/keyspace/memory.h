// Counted allocation. Everything that holds users' data takes its memory here, so that `maxmemory` has one
// number to judge by. The count belongs to the thread: a keyspace lives and dies on one.
#pragma once

#include <bit>
#include <cstddef>
#include <new>
#include <string>
#include <vector>

namespace quorate::keyspace {

inline constinit thread_local std::size_t allocated_bytes = 0;

// What jemalloc hands out for `size` bytes: steps of 16, then four classes to each doubling.
constexpr std::size_t size_class(std::size_t size) {
  const std::size_t step = size <= 128 ? 16 : std::bit_floor(size - 1) / 4;
  return (size + step - 1) & ~(step - 1);
}

// All size_class(size) bytes are usable. Free them with any size of the same class.
inline void* allocate(std::size_t size) {
  allocated_bytes += size_class(size);
  return ::operator new(size_class(size));
}

inline void deallocate(void* memory, std::size_t size) {
  allocated_bytes -= size_class(size);
  ::operator delete(memory, size_class(size));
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

using Bytes = std::basic_string<char, std::char_traits<char>, Allocator<char>>;
template <typename T>
using Vector = std::vector<T, Allocator<T>>;

}  // namespace quorate::keyspace
