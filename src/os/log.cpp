#include "os/log.h"

#include <absl/strings/escaping.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>

namespace quorate::os {
namespace {

spdlog::logger& logger() {
  static spdlog::logger instance = [] {
    spdlog::logger made("quorate", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    made.set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
    return made;
  }();
  return instance;
}

spdlog::level::level_enum translate(LogLevel level) {
  constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                               spdlog::level::err};
  return kLevels.at(static_cast<std::size_t>(level));
}

}  // namespace

void set_log_level(LogLevel level) { logger().set_level(translate(level)); }

void log_line(LogLevel level, std::string_view message) {
  std::string line;
  for (const char byte : message) {
    if (static_cast<unsigned char>(byte) < 0x20 || byte == 0x7f) {
      line += absl::CHexEscape({&byte, 1});
    } else {
      line += byte;
    }
  }
  logger().log(translate(level), "{}", line);
}

}  // namespace quorate::os
