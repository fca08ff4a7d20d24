// Starting a node.
#pragma once

#include <string>

#include "node/settings/settings.h"

namespace quorate::node {

// Runs a node in the foreground, and ends the process when it stops. Throws std::runtime_error if it cannot
// start.
[[noreturn]] void run_node(const Settings& settings, const std::string& version);

}  // namespace quorate::node
