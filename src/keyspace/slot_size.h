// How much memory a slot's keys hold, for plans that move or replace them.
#pragma once

#include "keyspace/keyspace.h"

namespace quorate::keyspace {

// Exact but for the allocator's slack if the slot has up to about a thousand keys, and scaled up from that
// many otherwise.
std::uint64_t estimate_slot_bytes(const Keyspace& keyspace, Slot slot);
// What MEMORY USAGE says.
std::size_t estimate_bytes(const Item& item);

}  // namespace quorate::keyspace
