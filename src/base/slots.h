// Hash slots and sets of them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"

namespace quorate {

using Slot = std::uint16_t;
inline constexpr Slot kSlotCount = 16384;
// Holds a shard's scripts and functions as ordinary keys, out of clients' reach.
inline constexpr Slot kLibrarySlot = kSlotCount;

// Redis Cluster's rule: CRC16 of the key, or of its first non-empty {hash tag}.
Slot key_slot(std::string_view key);

struct SlotRange {
  Slot first = 0;
  Slot last = 0;  // Inclusive.

  QUORATE_FIXED_FIELDS(first, last)
  friend bool operator==(const SlotRange&, const SlotRange&) = default;
};

// Kept as sorted ranges that neither overlap nor touch.
class SlotSet {
 public:
  SlotSet() = default;
  SlotSet(Slot first, Slot last) : ranges_{{first, last}} {}
  static SlotSet all() { return {0, kSlotCount - 1}; }

  const std::vector<SlotRange>& ranges() const { return ranges_; }
  bool empty() const { return ranges_.empty(); }
  std::size_t size() const;
  bool contains(Slot slot) const;
  std::optional<Slot> first_from(Slot slot) const;  // That slot, or else the next.
  // The smallest superset with no more than this many ranges, which is at least 1.
  SlotSet coarsened(std::size_t most_ranges) const;
  std::string text() const;  // "0-99,200"

  template <typename Visit>
  void for_each(Visit visit) const {
    for (const SlotRange range : ranges_) {
      for (unsigned slot = range.first; slot <= range.last; ++slot) visit(static_cast<Slot>(slot));
    }
  }

  friend SlotSet operator|(const SlotSet& left, const SlotSet& right);
  friend SlotSet operator-(const SlotSet& left, const SlotSet& right);
  friend SlotSet operator&(const SlotSet& left, const SlotSet& right) { return left - (left - right); }
  friend bool operator==(const SlotSet&, const SlotSet&) = default;

  QUORATE_FIXED_FIELDS(ranges_)
  bool valid() const;

 private:
  std::vector<SlotRange> ranges_;
};

// The reverse of SlotSet::text(). Throws std::invalid_argument.
SlotSet parse_slots(std::string_view text);

}  // namespace quorate
