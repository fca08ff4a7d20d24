#include "node/memory_limits.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <optional>
#include <vector>

#include "memory/budget.h"
#include "os/control_groups.h"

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

bool is_node(const std::string& process, const std::string& name) {
  if (name_of(process) != name) return false;
  std::ifstream words("/proc/" + process + "/cmdline");
  std::string word;
  return std::getline(words, word, '\0') && std::getline(words, word, '\0') && word == "node";
}

// The nodes of this program in the control group and those below it.
unsigned nodes_in(const fs::path& group, const std::string& name) {
  unsigned count = 0;
  std::ifstream processes(group / "cgroup.procs");
  for (std::string process; processes >> process;) count += is_node(process, name) ? 1 : 0;
  std::error_code gone;
  for (fs::directory_iterator child(group, gone), end; !gone && child != end; child.increment(gone)) {
    if (std::error_code ignored; child->is_directory(ignored)) count += nodes_in(child->path(), name);
  }
  return count;
}

// From a file whose lines each have a name and a number.
std::optional<std::uint64_t> number_named(std::string_view wanted, const fs::path& file) {
  std::ifstream lines(file);
  std::string name, unit;
  for (std::uint64_t number = 0; lines >> name >> number; std::getline(lines, unit)) {
    if (name == wanted) return number;
  }
  return std::nullopt;
}

struct ControlGroup : os::ControlGroup {
  std::uint64_t limit() const {
    return unified ? std::min(limit_in(folder / "memory.max"), limit_in(folder / "memory.high"))
                   : limit_in(folder / "memory.limit_in_bytes");
  }

  // The kernel can drop the cache of files, so that does not count.
  std::uint64_t used() const {
    std::uint64_t bytes = 0;
    std::ifstream(folder / (unified ? "memory.current" : "memory.usage_in_bytes")) >> bytes;
    for (const std::string cache : {"active_file", "inactive_file"})
      bytes -= std::min(bytes,
                        number_named(unified ? cache : "total_" + cache, folder / "memory.stat").value_or(0));
    return bytes;
  }
};

// This process's, and all above it.
std::vector<ControlGroup> control_groups() {
  std::vector<ControlGroup> all;
  for (os::ControlGroup& group : os::control_groups("memory")) all.push_back({std::move(group)});
  return all;
}

std::uint64_t within_control_groups(std::uint64_t least, unsigned nodes) {
  for (const ControlGroup& group : control_groups()) {
    const std::uint64_t limit = group.limit();
    if (limit / nodes >= least) continue;
    const unsigned sharing = nodes == 1 ? 1 : std::clamp(nodes_in(group.folder, name_of("self")), 1U, nodes);
    least = std::min(least, limit / sharing);
  }
  return least;
}

std::uint64_t machines_memory() { return ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE); }

std::int64_t beyond_reserve(std::uint64_t free, std::uint64_t all) {
  return static_cast<std::int64_t>(free - memory::Budget::reserve_of(all));
}

}  // namespace

std::uint64_t memory_allowed(unsigned nodes) {
  std::uint64_t least = within_control_groups(machines_memory() / nodes, nodes);
  // These bound addresses, of which stacks and the allocator hold many that have no memory behind them.
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    rlimit limit{};
    if (::getrlimit(resource, &limit) == 0) least = std::min(least, limit.rlim_cur / 2);
  }
  return least;
}

std::int64_t memory_room() {
  const std::uint64_t machine = machines_memory();
  const std::optional<std::uint64_t> kilobytes = number_named("MemAvailable:", "/proc/meminfo");
  std::int64_t room = beyond_reserve(kilobytes ? *kilobytes << 10 : machine, machine);
  for (const ControlGroup& group : control_groups()) {
    if (const std::uint64_t limit = group.limit(); limit < machine)
      room = std::min(room, beyond_reserve(limit - std::min(limit, group.used()), limit));
  }
  return room;
}

}  // namespace quorate::node
