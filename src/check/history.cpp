#include "check/history.h"

#include <fmt/format.h>

namespace quorate::check {

std::string describe(const Operation& operation, Instant origin) {
  static constexpr const char* kOutcomes[] = {"done", "refused", "unknown"};
  std::vector<std::string> commands;
  for (const Command& command : operation.commands) {
    commands.push_back(fmt::format("{}", fmt::join(command, " ")));
  }
  std::string line = fmt::format("{:.6f} {:.6f} {} {} {} -> {}", seconds(operation.sent - origin),
                                 seconds(operation.answered - origin), operation.server,
                                 kOutcomes[static_cast<int>(operation.outcome)], fmt::join(commands, "; "),
                                 fmt::join(operation.replies, "; "));
  if (operation.fence) {
    line += fmt::format(" (node {:.8}, epoch {})", operation.fence->node, operation.fence->epoch);
  }
  return line;
}

std::string notation::array(const std::vector<std::string>& items) {
  return fmt::format("[{}]", fmt::join(items, ", "));
}

}  // namespace quorate::check
