// GATEWAY EXPECT: the node checks a session's Expectation in the same step as it runs the tagged request.
#pragma once

#include "commands/call.h"

namespace quorate::commands {

void expect(Call& call);

// False, after an error, if the client takes this node for a shard that is or was down.
bool require_own_shard(const Call& call);
// For a command on all keys, or with `only` on those of one slot: the slots that it is to cover. It replies
// with an error if the client would take the answer for that of other slots too.
std::optional<SlotSet> slots_to_cover(const Call& call, std::optional<Slot> only = {});

}  // namespace quorate::commands
