// Gives a reply that ONCE has stored to a client that may speak the other protocol.
#pragma once

#include "commands/command.h"
#include "resp/writer.h"

namespace quorate::commands {

// `stored` is one whole reply to that command and those arguments.
void replay(const Command& command, Args args, std::string_view stored, resp::Writer& reply);

}  // namespace quorate::commands
