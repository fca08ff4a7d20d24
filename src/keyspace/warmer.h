// Warms the cache for a batch of lookups inside values, each of which is a chain of cache misses. It advances
// all the chains a link at a time, so that their misses overlap.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <utility>

#include "keyspace/object.h"

namespace quorate::keyspace {

// What Warmer::add takes. A long name is not worth hashing twice.
inline std::uint64_t hash_member(std::string_view name) { return name.size() <= 128 ? hash_key(name) : 0; }

// No value may change between add() and run(). A wrong object or name only wastes a little time.
class Warmer {
 public:
  void add(const Object& object, std::uint64_t name_hash) {
    if (count_ < lookups_.size()) lookups_[count_++] = {&object, name_hash};
  }

  void run() {
    for (unsigned step = 0; count_ > 0; ++step) {
      const std::size_t count = std::exchange(count_, 0);
      for (std::size_t i = 0; i < count; ++i) {
        if (lookups_[i].object->warm(step, lookups_[i].name_hash)) lookups_[count_++] = lookups_[i];
      }
    }
  }

 private:
  struct Lookup {
    const Object* object;
    std::uint64_t name_hash;
  };

  std::array<Lookup, 64> lookups_;
  std::size_t count_ = 0;
};

}  // namespace quorate::keyspace
