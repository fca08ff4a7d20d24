// What a barred node still hears and says.
#pragma once

#include "cluster/state/local_map.h"
#include "cluster/wire/messages.h"

namespace quorate::cluster {

// A node that a recovery left out answers no probe and takes no part in ballots. It keeps its map current and
// answers the roll call of a later recovery, by which an operator can go back to it.
bool may_hear(const LocalMap& map, const Message& message);
bool may_send_unasked(const LocalMap& map, const Message& message);

}  // namespace quorate::cluster
