// The storage behind HashTable: linear hashing over buckets of one cache line. The table gains or loses one
// bucket at a time, so it never pauses to rehash and costs about 11 bytes an element at every size.
#pragma once

#include <bit>
#include <cstdint>
#include <functional>
#include <utility>

#include "base/bytes.h"
#include "base/random.h"

namespace quorate::keyspace {

// Up to nine 48-bit words, each with a byte of its hash. In a chained bucket the last word is the next
// bucket. Only a chain's last bucket has room.
struct alignas(64) Bucket {
  static constexpr unsigned kCapacity = 9;
  static constexpr unsigned kLink = kCapacity - 1;
  // These bits of a word belong to Buckets, which keeps more of the hash there.
  static constexpr std::uintptr_t kHashBits = 0b1110;

  static std::uint8_t tag_of(std::uint64_t hash) { return hash >> 56; }

  std::uintptr_t word(unsigned index) const {
    return load<std::uint64_t>(reinterpret_cast<const char*>(this) + 8 + 6 * index) >> 16;
  }
  void set_word(unsigned index, std::uintptr_t word) { std::memcpy(words[index], &word, 6); }
  Bucket* next() const { return chained ? std::bit_cast<Bucket*>(word(kLink)) : nullptr; }

  // A bit for each word that has this tag.
  unsigned matches(std::uint8_t tag) const {
    constexpr std::uint64_t kLow = 0x7f7f7f7f7f7f7f7f;
    const std::uint64_t difference = load<std::uint64_t>(tags) ^ (0x0101010101010101U * tag);
    const std::uint64_t zero_bytes = ~(((difference & kLow) + kLow) | difference | kLow);
    const auto first_eight = static_cast<unsigned>(zero_bytes * 0x0002040810204081 >> 56);
    return (first_eight | static_cast<unsigned>(tags[8] == tag) << 8) & ((1U << count) - 1);
  }

  std::uint8_t tags[kCapacity];
  std::uint8_t count : 4;
  std::uint8_t chained : 1;
  std::uint8_t words[kCapacity][6];
};
static_assert(sizeof(Bucket) == 64);

class Buckets {
 public:
  // Buckets lie in segments of this many. Only the last segment is short, and moves as it grows.
  static constexpr std::size_t kSegment = 128;

  // Writes the hashes of `count` words. It gets several at once so that their cache misses can overlap.
  using Rehash = void (*)(const std::uintptr_t* words, unsigned count, std::uint64_t* hashes);

  Buckets() = default;
  Buckets(Buckets&& other) noexcept { swap(other); }
  Buckets& operator=(Buckets&& other) noexcept {
    swap(other);
    return *this;
  }
  ~Buckets();

  std::size_t size() const { return size_; }
  std::size_t count() const { return count_; }
  Bucket& at(std::size_t index) const {
    return count_ <= kSegment ? static_cast<Bucket*>(root_)[index]
                              : static_cast<Bucket**>(root_)[index / kSegment][index % kSegment];
  }
  // The first bucket of a hash's chain. The table must not be empty.
  Bucket& home(std::uint64_t hash) const {
    const std::size_t index = hash & mask_;
    return at(index < count_ ? index : index & mask_ >> 1);
  }

  void insert(std::uint64_t hash, std::uintptr_t word, Rehash rehash);
  // Removes word `index` of `bucket`, which is in the chain of `hash`.
  void erase(std::uint64_t hash, Bucket& bucket, unsigned index);
  // Discards the last bucket with all that its chain holds. Only this and at() work afterwards.
  void drop_last();
  // Moves those of the allocations that begin at this bucket for which `leaving` holds.
  void relocate(std::size_t index, const std::function<bool(const void*)>& leaving);

  // A cursor is a hash; this is the next one that has another home, or zero after the last. It counts from
  // the high bit down, which keeps its meaning when buckets split or merge.
  std::uint64_t advance(std::uint64_t cursor) const;
  std::uintptr_t pick(Random& random) const;

 private:
  void swap(Buckets& other) noexcept {
    std::swap(root_, other.root_);
    std::swap(size_, other.size_);
    std::swap(count_, other.count_);
    std::swap(mask_, other.mask_);
  }
  // The bits of a hash that choose its home.
  std::uint64_t mask_of(std::uint64_t hash) const;
  void set_count(std::size_t count);
  void split(Rehash rehash);
  void merge();

  void* root_ = nullptr;  // The only segment, or an array of them.
  std::size_t size_ = 0;
  std::uint32_t count_ = 0;
  std::uint32_t mask_ = 0;  // One less than count_ rounded up to a power of two.
};

}  // namespace quorate::keyspace
