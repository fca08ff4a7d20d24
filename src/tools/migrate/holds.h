// The holds by which a Quorate cluster keeps a migration's slots from its clients (keyspace/holds.h).
#pragma once

#include "tools/migrate/side.h"

namespace quorate::migrate {

// Each goes from primary to primary until the owner of every slot has answered, so that slots may move and
// shards may fail over meanwhile. After `patience` it throws std::runtime_error, which names the slots left.

// For the side's own token. With `replace`, it deletes the keys that an earlier migration has left, and every
// library.
void take_hold(const Side& side, bool replace, Duration patience);
void release_hold(const Side& side, const std::string& token, Duration patience);
std::map<std::string, SlotSet> list_holds(const Side& side, Duration patience);  // By token.

// Serves what any migration has left, and returns those slots.
SlotSet accept(const Side& side, Duration patience);

}  // namespace quorate::migrate
