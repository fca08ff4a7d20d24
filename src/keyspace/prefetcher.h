// Warms the cache for a batch of lookups. Each is a chain of cache misses: a slot, a bucket, an item, and
// then its value or the way to a member. All the chains advance a link at a time, so that their misses
// overlap.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "keyspace/store.h"

namespace quorate::keyspace {

// It keeps only hashes, so the store may change between calls. A wrong key or name only wastes a little time.
class Prefetcher {
 public:
  static constexpr unsigned kMaxMembers = 3;

  explicit Prefetcher(const Store& store) : store_(store) {}

  bool empty() const { return count_ == 0; }
  bool full() const { return count_ == lookups_.size(); }

  // It must not be full. Returns the key's hash.
  std::uint64_t add(Slot slot, std::string_view key);
  // A member that will be looked for in the value of the last key added, kMostMembers at most.
  void add_member(std::string_view name) {
    Lookup& lookup = lookups_[count_ - 1];
    // A long name is not worth hashing twice.
    lookup.members[lookup.member_count++] = name.size() <= 128 ? hash_key(name) : 0;
  }

  // Leaves it empty.
  void run();

 private:
  static constexpr std::size_t kMaxLookups = 64;

  struct Lookup {
    std::uint64_t hash;
    Slot slot;
    std::uint8_t member_count;
    std::array<std::uint64_t, kMaxMembers> members;
  };

  const ItemTable& table(const Lookup& lookup) const { return store_.slot(lookup.slot).table; }

  const Store& store_;
  std::size_t count_ = 0;
  std::array<Lookup, kMaxLookups> lookups_;
};

}  // namespace quorate::keyspace
