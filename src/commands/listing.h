// The slots that one SCAN or KEYS is to list, where they are not simply those that the node serves. The
// server puts it in the session just before the command runs, and the command takes it.
#pragma once

#include <optional>

#include "base/slots.h"
#include "commands/command.h"

namespace quorate::commands {

struct Listing {
  // For SCAN, all that the whole scan covers: a page ends at the first that this node does not serve. For
  // KEYS, slots that this node must all serve.
  SlotSet slots;
};

// Of these slots, those that can hold a key which the request's pattern matches.
SlotSet slots_to_list(const Command& command, Args args, const SlotSet& covered);
// The first of these slots that the request has yet to list.
std::optional<Slot> next_slot_to_list(const Command& command, Args args, const SlotSet& slots);
// Whether the request's cursor fits a listing that covers just these slots.
bool continues_scan(const Command& command, Args args, const SlotSet& covered);

}  // namespace quorate::commands
