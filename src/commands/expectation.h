// GATEWAY EXPECT: the node checks a session's Expectation in the same step as it runs the tagged request.
#pragma once

#include "commands/call.h"
#include "commands/executor.h"

namespace quorate::commands {

void expect(Call& call);

// Replaces a read's reply, which begins at `start`, if the gateway has yet to make room for it.
bool refuse_if_large(const Session& session, const Prepared& request, resp::Buffer& out, std::size_t start);
// False, after an error, if the client takes this node for a shard that is or was down.
bool require_own_shard(const Call& call);
// For a command on all keys, or with `only` on those of one slot: the slots that it is to cover. It replies
// with an error if the client would take the answer for that of other slots too.
std::optional<SlotSet> slots_to_cover(const Call& call, std::optional<Slot> only = {});

}  // namespace quorate::commands
