#include "commands/shown_arguments.h"

#include <fmt/core.h>

#include "commands/table.h"

namespace quorate::commands {

std::vector<std::string> shown_arguments(const Command& command, Args args, ShownLimits limits,
                                         bool redacts) {
  const std::size_t count = args.size() > limits.arguments ? limits.arguments - 1 : args.size();
  const std::size_t name_words = container_name(command) == command.name ? 1 : 2;
  std::vector<std::string> shown;
  shown.reserve(count + 1);
  for (const std::string_view argument : args.first(count)) {
    if (shown.size() >= name_words && (redacts || command.has(kSecret))) {
      shown.emplace_back(kRedacted);
      continue;
    }
    shown.emplace_back(argument.substr(0, limits.bytes));
    if (argument.size() > limits.bytes)
      shown.back() += fmt::format("... ({} more bytes)", argument.size() - limits.bytes);
  }
  if (count < args.size()) shown.push_back(fmt::format("... ({} more arguments)", args.size() - count));
  return shown;
}

}  // namespace quorate::commands
