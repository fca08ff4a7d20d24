#include "os/log.h"

#include <absl/strings/escaping.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <climits>
#include <future>
#include <utility>
#include <vector>

#include "os/worker.h"

namespace quorate::os {
namespace {

constexpr std::size_t kMaxBacklogBytes = 4 << 20;
constexpr std::size_t kBytesBesideALine = 128;
constexpr Duration kLongestFlush = 1s;

// It does without stdio, since exit() would wait for a stream that is stuck in a write.
class StandardError final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    if (unwritten_.size() + line.size() > PIPE_BUF) flush_();  // Longer writes to a shared pipe may mingle.
    unwritten_.append(line.data(), line.size());
  }
  void flush_() override {
    [[maybe_unused]] const auto written = ::write(STDERR_FILENO, unwritten_.data(), unwritten_.size());
    unwritten_.clear();
  }

  std::string unwritten_;
};

struct LogLine {
  spdlog::log_clock::time_point time;
  LogLevel level;
  std::string text;
};

// It is never destroyed, since its thread may be stuck in a write when the process ends.
struct Log {
  Log() { lines.set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc); }

  spdlog::logger lines{"quorate", std::make_shared<StandardError>()};
  std::atomic<TaskQueue*> writer = nullptr;
  std::atomic<std::size_t> backlog_bytes = 0;
  std::atomic<std::size_t> dropped = 0;
  std::mutex mutex;
  std::vector<LogLine> held;
};

Log& the_log() {
  static Log* const log = new Log;
  return *log;
}

spdlog::level::level_enum translate(LogLevel level) {
  constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                               spdlog::level::err};
  return kLevels.at(static_cast<std::size_t>(level));
}

}  // namespace

void start_log_thread() { the_log().writer = new TaskQueue("log"); }

void flush_log() {
  TaskQueue* const writer = the_log().writer;
  if (writer == nullptr) return;
  release_log();
  const auto reached = std::make_shared<std::promise<void>>();
  writer->post([reached] { reached->set_value(); });
  reached->get_future().wait_for(kLongestFlush);
}

void set_log_level(LogLevel level) { the_log().lines.set_level(translate(level)); }

void log_line(LogLevel level, std::string_view message) {
  hold_log_line(level, message);
  release_log();
}

void hold_log_line(LogLevel level, std::string_view message) {
  Log& log = the_log();
  if (!log.lines.should_log(translate(level))) return;
  std::string line;
  for (const char byte : message) {
    if (static_cast<unsigned char>(byte) < 0x20 || byte == 0x7f) {
      line += absl::CHexEscape({&byte, 1});
    } else {
      line += byte;
    }
  }
  if (log.backlog_bytes > kMaxBacklogBytes) return void(++log.dropped);
  log.backlog_bytes += kBytesBesideALine + line.size();
  const std::lock_guard lock(log.mutex);
  log.held.push_back({spdlog::log_clock::now(), level, std::move(line)});
}

void release_log() {
  Log& log = the_log();
  const std::lock_guard lock(log.mutex);
  if (log.held.empty()) return;
  auto write = [&log, lines = std::exchange(log.held, {})] {
    for (const auto& [time, level, text] : lines) {
      log.lines.log(time, {}, translate(level), text);
      if ((log.backlog_bytes -= kBytesBesideALine + text.size()) == 0 && log.dropped > 0)
        log.lines.warn("Dropped {} lines, since the log was not being read", log.dropped.exchange(0));
    }
    log.lines.flush();
  };
  TaskQueue* const writer = log.writer;
  if (writer == nullptr) return write();
  writer->post(std::move(write));
}

}  // namespace quorate::os
