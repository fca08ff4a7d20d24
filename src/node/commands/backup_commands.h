// What other commands need of restores and migrations.
#pragma once

#include "base/slots.h"
#include "commands/call.h"

namespace quorate::node {

// No run that has begun so far may touch those slots again (M2). The call must have been let in as a write.
void overtake_restores(commands::Call& call, const SlotSet& slots);

}  // namespace quorate::node
