#include "node/bus/time_file.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <fstream>

#include "os/cluster_time.h"

namespace quorate::node {
namespace {

// Empty if it cannot be read, and then no later run takes the boot for its own.
const std::string& boot_id() {
  static const std::string id = [] {
    std::string word;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> word;
    return word;
  }();
  return id;
}

}  // namespace

cluster::SavedTime load_time(const Folder& folder) {
  std::ifstream file(folder.path() + "/time");
  std::int64_t unix_us = 0, uptime_us = 0;
  std::string boot;
  cluster::SavedTime saved;
  if (!(file >> unix_us) || unix_us <= 0 || unix_us > INT64_MAX / 2) return saved;
  saved.passed_us = unix_us;
  if (!(file >> saved.own_clock >> uptime_us >> boot) || boot != boot_id()) return saved;
  if (const std::int64_t now_us = os::uptime().count(); uptime_us >= 0 && uptime_us <= now_us)
    saved.now_us = unix_us + (now_us - uptime_us);
  return saved;
}

void save_time(const Folder& folder, bool own_clock) {
  const os::Fd file(::openat(folder.fd(), "time", O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  const std::string text = fmt::format("{:020}\n{:d} {:020} {:36}\n", os::cluster_micros(), own_clock,
                                       os::uptime().count(), boot_id());
  [[maybe_unused]] const auto written = ::pwrite(file.get(), text.data(), text.size(), 0);
}

}  // namespace quorate::node
