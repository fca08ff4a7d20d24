// TAGGED: a gateway's request, which runs at most once and only after the write that it names (N5 to N7).
#pragma once

#include "commands/executor.h"

namespace quorate::commands {

inline constexpr std::size_t kTaggedCommandAt = 2;

// What the request needs from the gate, given what it would need without its tag.
Need tagged_need(Executor& executor, const Session& session, const Prepared& request, Need untagged);
// Whether its reply is stored, and so must be whole when its command returns or stops blocking.
bool stores_reply(const Prepared& request);
// Executor::execute, for a request with a tag.
Outcome execute_tagged(Attempt& attempt);
// Adds it to the final reply that begins at `start`.
void add_trail(const messaging::Trail& trail, std::size_t start, resp::Buffer& out);

}  // namespace quorate::commands
