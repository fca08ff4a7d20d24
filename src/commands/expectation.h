// GATEWAY EXPECT: the node checks a session's Expectation in the same step as it runs the tagged request.
#pragma once

#include "commands/call.h"
#include "commands/executor.h"

namespace quorate::commands {

inline constexpr std::string_view kNotGateway = "ERR This connection is not a gateway's link";

void expect(Call& call);

// Whether the gateway has yet to make room for such a reply.
bool is_too_large(const Session& session, std::size_t reply_bytes);
// The same for what a write may answer, which must then run under an undo log.
bool may_be_too_large(const Call& call);
// Gives up the request that has just run, if its reply is too large and it can leave no trace.
void put_off_if_large(const Call& call, std::size_t reply_bytes);
// False, after an error, if the client takes this node for a shard that is or was down, or if it means to
// change every shard and may not know them all.
bool require_own_shard(const Call& call);
// False, after an error, if a standby's keys would pass for current ones. No gate checks that for a command
// which a replica answers from its own copy.
bool require_source(const Call& call, std::optional<Slot> only);
// For a command on all keys, or with `only` on those of one slot: the slots that it is to cover. It replies
// with an error if the client would take the answer for that of other slots too.
std::optional<SlotSet> slots_to_cover(const Call& call, std::optional<Slot> only = {});

}  // namespace quorate::commands
