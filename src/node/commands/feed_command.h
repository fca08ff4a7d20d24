// QUORATE EXPORT FEED, which turns a connection into a feed of committed changes.
#pragma once

#include "commands/call.h"

namespace quorate::node {

void export_feed(commands::Call& call, std::string_view argument);

}  // namespace quorate::node
