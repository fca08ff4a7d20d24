#include "commands/listing.h"

#include "base/numbers.h"
#include "commands/scan.h"

namespace quorate::commands {

SlotSet slots_to_list(const Command& command, Args args, const SlotSet& covered) {
  const std::optional<Slot> only = command.has(kPaged) ? only_slot_of_scan(args) : slot_of_pattern(args[1]);
  return only ? covered & SlotSet(*only, *only) : covered;
}

std::optional<Slot> next_slot_to_list(const Command& command, Args args, const SlotSet& slots) {
  const std::uint64_t cursor = command.has(kPaged) ? parse_decimal<std::uint64_t>(args[1]).value_or(0) : 0;
  return slots.first_from(static_cast<Slot>(cursor % kSlotCount));
}

bool continues_scan(const Command& command, Args args, const SlotSet& covered) {
  if (!command.has(kPaged)) return false;
  const auto cursor = parse_decimal<std::uint64_t>(args[1]);
  return cursor &&
         ScanCursor::decode(*cursor, slots_to_list(command, args, covered), ScanCursor::Checks::kAllSlots);
}

}  // namespace quorate::commands
