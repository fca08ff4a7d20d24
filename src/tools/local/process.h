// Starting, finding and ending processes on this machine.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/time.h"

namespace quorate::tools {

// Runs `command` in a session of its own with its output appended to `log`. A tied process is killed when the
// calling thread ends.
pid_t spawn(const std::vector<std::string>& command, const std::filesystem::path& log, bool tied);

std::string last_line(const std::filesystem::path& path);

// Waits until the process has released everything, and reaps it if it is our child. False on a timeout.
bool wait_for_exit(pid_t pid, Duration timeout);

// Every running `quorate node`, whoever started it, by the canonical path of its folder.
std::map<std::filesystem::path, pid_t> running_nodes();

}  // namespace quorate::tools
