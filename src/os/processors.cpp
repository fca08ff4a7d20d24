#include "os/processors.h"

#include <fmt/core.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <sstream>
#include <string>

#include "os/control_groups.h"

namespace quorate::os {
namespace {

cpu_set_t allowed_processors() {
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  return allowed;
}

}  // namespace

ThreadTimes thread_times(int thread) {
  std::int64_t running_nanos = 0;
  std::int64_t queued_nanos = 0;
  std::ifstream(fmt::format("/proc/self/task/{}/schedstat", thread)) >> running_nanos >> queued_nanos;
  return {Duration(running_nanos / 1000), Duration(queued_nanos / 1000)};
}

Duration idle_time() {
  const cpu_set_t allowed = allowed_processors();
  std::int64_t ticks = 0;
  std::ifstream totals("/proc/stat");
  for (std::string line; std::getline(totals, line) && line.starts_with("cpu");) {
    if (line.starts_with("cpu ")) continue;
    std::int64_t cpu = 0, user = 0, nice = 0, system = 0, idle = 0, waiting = 0;
    std::istringstream(line.substr(3)) >> cpu >> user >> nice >> system >> idle >> waiting;
    if (CPU_ISSET(cpu, &allowed)) ticks += idle + waiting;
  }
  return Duration(ticks * 1'000'000 / ::sysconf(_SC_CLK_TCK));
}

unsigned usable_processors() {
  const cpu_set_t allowed = allowed_processors();
  std::int64_t count = CPU_COUNT(&allowed);
  for (const auto& [folder, unified] : control_groups("cpu")) {
    std::int64_t quota = 0;  // "max" and -1 mean none.
    std::int64_t period = 0;
    std::ifstream(folder / (unified ? "cpu.max" : "cpu.cfs_quota_us")) >> quota >> period;
    if (!unified) std::ifstream(folder / "cpu.cfs_period_us") >> period;
    if (quota > 0 && period > 0) count = std::min(count, quota / period);
  }
  return std::max<std::int64_t>(count, 1);
}

}  // namespace quorate::os
