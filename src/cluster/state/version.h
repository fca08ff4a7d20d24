// Orders the entries that one node has published.
#pragma once

#include <cstdint>

#include "base/codec.h"

namespace quorate::cluster {

struct Version {
  std::uint64_t incarnation = 0;  // A node starts another when it restarts, or to answer a FAIL.
  std::uint64_t change = 0;       // Within the incarnation.

  Version next() const { return {incarnation, change + 1}; }
  Version next_incarnation() const { return {incarnation + 1, 0}; }

  QUORATE_FIELDS(change, incarnation)
  static constexpr std::size_t kFormat1Fields = 1;
  void complete_format_1() { *this = {change >> 20, change & 0xfffff}; }
  bool valid() const { return (incarnation | change) < (1ULL << 62); }
  friend auto operator<=>(const Version&, const Version&) = default;
};

}  // namespace quorate::cluster
