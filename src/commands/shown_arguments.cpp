#include "commands/shown_arguments.h"

#include <fmt/core.h>

namespace quorate::commands {
namespace {

// How many of a request's words, from its first, are known to hold no secret. What is not understood may be a
// mistyped command that takes a password.
std::size_t harmless_words(const Table& table, const Command* command, Args args, bool only_name) {
  if (command == nullptr) return 0;
  if (only_name || command->has(kSecret) || command->subcommand_count != 0)
    return container_name(*command) == command->name ? 1 : 2;
  const auto inner_at = static_cast<std::size_t>(command->keys.inner_at);
  if (inner_at == 0 || inner_at >= args.size()) return args.size();
  const Args inner = args.subspan(inner_at);
  const Command* const wrapped = table.find(inner);
  // A wrapper in a wrapper is refused, and a request could hold a million of them.
  return inner_at + (wrapped != nullptr && wrapped->keys.inner_at != 0
                         ? 1
                         : harmless_words(table, wrapped, inner, false));
}

}  // namespace

std::vector<std::string> shown_arguments(const Table& table, const Command& command, Args args,
                                         ShownLimits limits, bool redacts) {
  const std::size_t count = args.size() > limits.arguments ? limits.arguments - 1 : args.size();
  const std::size_t harmless = harmless_words(table, &command, args, redacts);
  std::vector<std::string> shown;
  shown.reserve(count + 1);
  for (const std::string_view argument : args.first(count)) {
    if (shown.size() >= harmless) {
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
