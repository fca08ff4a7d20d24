#include "os/control_groups.h"

#include <fmt/core.h>

#include <fstream>
#include <string>

namespace quorate::os {

std::vector<ControlGroup> control_groups(std::string_view controller) {
  std::vector<ControlGroup> all;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const bool unified = line.starts_with("0::");
    const auto names_it = [&](char end) {
      return line.find(fmt::format(":{}{}", controller, end)) != std::string::npos;
    };
    if (!unified && !names_it(':') && !names_it(',')) continue;
    const auto root = std::filesystem::path("/sys/fs/cgroup") / (unified ? "" : controller);
    for (std::filesystem::path group = line.substr(line.find(":/") + 2);; group = group.parent_path()) {
      all.push_back({root / group, unified});
      if (!group.has_relative_path()) break;
    }
  }
  return all;
}

}  // namespace quorate::os
