// The process's log: one line a message on standard error, safe from any thread.
#pragma once

#include <fmt/core.h>

#include <string_view>

namespace quorate::os {

enum class LogLevel { kDebug, kInfo, kWarning, kError };

// From now on a thread of its own writes the lines, so that a pipe which nobody reads, or a disk that hangs,
// stops no other thread. Lines beyond 4 MiB of backlog are dropped, and a later line counts them.
void start_log_thread();
// Waits for that thread to write what it has, for a second at most. Call it before the process ends.
void flush_log();

void set_log_level(LogLevel level);
// Control characters in `message` are escaped, so that a client's text cannot forge a line.
void log_line(LogLevel level, std::string_view message);
// The same, but the line is written only with the next of those, or at release_log(). It keeps its own time.
void hold_log_line(LogLevel level, std::string_view message);
void release_log();

template <typename... Args>
void log_info(fmt::format_string<Args...> format, Args&&... args) {
  log_line(LogLevel::kInfo, fmt::format(format, std::forward<Args>(args)...));
}

template <typename... Args>
void log_warning(fmt::format_string<Args...> format, Args&&... args) {
  log_line(LogLevel::kWarning, fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace quorate::os
