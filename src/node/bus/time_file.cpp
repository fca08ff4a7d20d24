#include "node/bus/time_file.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <fstream>

namespace quorate::node {

std::optional<std::int64_t> load_passed_time(const Folder& folder) {
  std::int64_t unix_us = 0;
  return std::ifstream(folder.path() + "/time") >> unix_us && unix_us > 0 ? std::optional(unix_us)
                                                                          : std::nullopt;
}

void save_passed_time(const Folder& folder, std::int64_t unix_us) {
  const os::Fd file(::openat(folder.fd(), "time", O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  const std::string text = fmt::format("{:020}\n", unix_us);
  [[maybe_unused]] const auto written = ::pwrite(file.get(), text.data(), text.size(), 0);
}

}  // namespace quorate::node
