// A request's words as an operator may see them, in the slow log or through MONITOR.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "commands/table.h"

namespace quorate::commands {

inline constexpr std::string_view kRedacted = "(redacted)";

struct ShownLimits {
  std::size_t arguments;
  std::size_t bytes;  // Of each.
};

// They are shortened, and hold no secret. If `redacts`, only the command's name can be read.
std::vector<std::string> shown_arguments(const Table& table, const Command& command, Args args,
                                         ShownLimits limits, bool redacts = false);

}  // namespace quorate::commands
