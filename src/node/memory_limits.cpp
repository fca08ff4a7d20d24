#include "node/memory_limits.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

namespace quorate::node {
namespace {

namespace fs = std::filesystem;

// A file that is missing or says "max" sets no limit.
std::uint64_t limit_in(const fs::path& file) {
  std::uint64_t bytes = 0;
  return std::ifstream(file) >> bytes ? bytes : UINT64_MAX;
}

std::string name_of(const std::string& process) {
  std::string name;
  std::getline(std::ifstream("/proc/" + process + "/comm"), name);
  return name;
}

// The processes of this program in the control group and those below it.
unsigned nodes_in(const fs::path& group, const std::string& name) {
  unsigned count = 0;
  std::ifstream processes(group / "cgroup.procs");
  for (std::string process; processes >> process;) count += name_of(process) == name ? 1 : 0;
  std::error_code gone;
  for (fs::directory_iterator child(group, gone), end; !gone && child != end; child.increment(gone)) {
    if (std::error_code ignored; child->is_directory(ignored)) count += nodes_in(child->path(), name);
  }
  return count;
}

std::uint64_t within_control_groups(std::uint64_t least, unsigned nodes) {
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const bool unified = line.starts_with("0::");
    if (!unified && line.find(":memory:") == std::string::npos) continue;
    const fs::path root = unified ? "/sys/fs/cgroup" : "/sys/fs/cgroup/memory";
    for (fs::path group = line.substr(line.find(":/") + 2);; group = group.parent_path()) {
      const fs::path folder = root / group;
      const std::uint64_t limit =
          unified ? std::min(limit_in(folder / "memory.max"), limit_in(folder / "memory.high"))
                  : limit_in(folder / "memory.limit_in_bytes");
      if (limit / nodes < least) {
        const unsigned sharing = nodes == 1 ? 1 : std::clamp(nodes_in(folder, name_of("self")), 1U, nodes);
        least = std::min(least, limit / sharing);
      }
      if (!group.has_relative_path()) break;
    }
  }
  return least;
}

}  // namespace

std::uint64_t memory_allowed(unsigned nodes) {
  const std::uint64_t machine = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  std::uint64_t least = within_control_groups(machine / nodes, nodes);
  // These bound addresses, of which stacks and the allocator hold many that have no memory behind them.
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    rlimit limit{};
    if (::getrlimit(resource, &limit) == 0) least = std::min(least, limit.rlim_cur / 2);
  }
  return least;
}

}  // namespace quorate::node
