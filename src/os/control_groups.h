// Where the kernel shows the limits that this process runs under.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

namespace quorate::os {

struct ControlGroup {
  std::filesystem::path folder;
  bool unified;  // Version 2, whose files have other names.
};

// This process's groups for a controller such as "memory", and all above them.
std::vector<ControlGroup> control_groups(std::string_view controller);

}  // namespace quorate::os
