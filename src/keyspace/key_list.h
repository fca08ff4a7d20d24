// The keys that one command wrote or read, as hashes, for as long as they are few.
#pragma once

#include <xxhash.h>

#include <array>
#include <string_view>

#include "replication/progress.h"

namespace quorate::keyspace {

inline std::uint64_t footprint_of(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

class KeyList {
 public:
  void clear() { size_ = 0; }
  void add(std::string_view key) {
    if (size_ < kMaxKeys) hashes_[size_] = footprint_of(key);
    ++size_;
  }
  void add_every_key() { size_ = kMaxKeys + 1; }

  // Valid until the list changes.
  replication::Footprint footprint() const {
    return size_ > kMaxKeys ? replication::Footprint() : replication::Keys(hashes_.data(), size_);
  }

 private:
  static constexpr std::size_t kMaxKeys = 512;

  std::size_t size_ = 0;
  std::array<std::uint64_t, kMaxKeys> hashes_{};
};

}  // namespace quorate::keyspace
