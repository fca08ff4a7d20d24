// The ACL categories of commands, such as @read and @dangerous.
#pragma once

#include "commands/command.h"

namespace quorate::commands {

struct Category {
  std::string_view name;
  bool (*contains)(const Command& command);
};
std::span<const Category> categories();
const Category* find_category(std::string_view name);

}  // namespace quorate::commands
