// The cursor of SCAN and its family, as a client sees it:
//   bits 0-13: the slot   bits 14-35: the position in its table   bits 36-52: a check   bits 53-63: zero
// So it survives being held as a double, and a proxy can use the top bits. A position is a prefix of a hash,
// and so means the same on every node that hashes alike. The check makes any other node refuse the cursor.
#pragma once

#include <algorithm>
#include <optional>

#include "base/slots.h"
#include "keyspace/hashing.h"

namespace quorate::commands {

struct ScanCursor {
  static constexpr int kSlotBits = 14;
  static constexpr int kPositionBits = 22;
  static constexpr int kCheckBits = 17;

  // Which of the scan's slots are part of the check. Those from the cursor's onwards always are, because keys
  // that leave before the scan gets to them would be missed. The others are too if its pages come from
  // several nodes, since the node that began it may not have known of them all.
  enum class Checks : bool { kSlotsAhead, kAllSlots };

  // `slots` are those that the scan covers, if it goes from slot to slot.
  std::uint64_t encode(const SlotSet& slots, Checks checks = Checks::kSlotsAhead) const {
    if (slot == 0 && position == 0) return 0;
    keyspace::Digest check;
    // The start of a slot is the same everywhere, so a gateway's scan passes between shards that hash apart.
    check.add(position == 0 ? 0 : keyspace::hash_key("cursor"));
    for (const SlotRange range : slots.ranges()) {
      if (checks == Checks::kAllSlots) check.add(std::uint64_t{range.first} << 16 | range.last);
      if (range.last >= slot) check.add(std::uint64_t{std::max(range.first, slot)} << 16 | range.last);
    }
    return slot | position << kSlotBits | check.value() >> (64 - kCheckBits) << (kSlotBits + kPositionBits);
  }

  static std::optional<ScanCursor> decode(std::uint64_t number, const SlotSet& slots,
                                          Checks checks = Checks::kSlotsAhead) {
    const ScanCursor cursor{static_cast<Slot>(number % kSlotCount),
                            (number >> kSlotBits) % (1 << kPositionBits)};
    return cursor.encode(slots, checks) == number ? std::optional(cursor) : std::nullopt;
  }

  // A table of over 29 million keys has longer positions too. A scan goes on until it reaches a short one.
  bool can_pause() const { return position >> kPositionBits == 0; }

  Slot slot = 0;
  std::uint64_t position = 0;
};

}  // namespace quorate::commands
