// Turns entries of another cluster's feed into entries for this shard's own stream.
#pragma once

#include "keyspace/keyspace.h"

namespace quorate::keyspace {

// Applies entries of `slots` and of their library, and appends what it has applied to `applied`. That has no
// groups, and of the other shard's own tables only the holds on those slots. Returns false, with nothing
// changed, if an entry is malformed or of another slot. With `replace`, it first empties the slots.
bool apply_foreign(Keyspace& data, const SlotSet& slots, std::string_view entries, bool replace,
                   std::string& applied);

// Each function's name, a space, and the SHA-1 of its library's code. They are sorted. The SHA-1 is left out
// if one of those slots has other code.
std::vector<std::string> functions_in(const Store& store, const SlotSet& slots);

}  // namespace quorate::keyspace
