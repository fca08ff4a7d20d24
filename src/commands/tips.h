// The hints in COMMAND's reply by which cluster clients spread a request over nodes and merge the replies.
#pragma once

#include <string_view>
#include <vector>

#include "commands/command.h"

namespace quorate::commands {

std::vector<std::string_view> tips_of(const Command& command);

}  // namespace quorate::commands
