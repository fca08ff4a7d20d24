// GATEWAY EXPECT: the node checks a session's Expectation in the same step as it runs the tagged request.
#pragma once

#include "commands/call.h"

namespace quorate::commands {

void expect(Call& call);

// For a command on all keys, or with `only` on those of one slot: the slots that it is to cover. A gateway's
// client takes the answer for the whole cluster's, so this replies with an error if it would not be.
std::optional<SlotSet> slots_to_cover(const Call& call, std::optional<Slot> only = {});

}  // namespace quorate::commands
