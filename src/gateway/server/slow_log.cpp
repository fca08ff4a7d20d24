#include "gateway/server/slow_log.h"

#include <utility>

#include "commands/arguments.h"
#include "os/clock.h"
#include "os/log.h"

namespace quorate::gateway {
namespace {

constexpr std::size_t kMostSlowEntries = 4096;

std::string fields_of(const SlowRequest& request) {
  return fmt::format(
      "client={} command={} shard={} outcome={} ms={:.1f} waiting-ms={:.1f} node-ms={:.1f} setbacks={}{}",
      request.client, commands::lower(request.command), request.shard, request.failed ? "error" : "ok",
      request.total / 1.0ms, (request.total - request.at_node) / 1.0ms, request.at_node / 1.0ms,
      request.setbacks, request.sender);
}

}  // namespace

void SlowLog::add(SlowRequest request) {
  if (unlogged_++ == 0 || request.total > slowest_.total) slowest_ = request;
  if (entries_.size() == kMostSlowEntries) entries_.pop_back();
  entries_.push_front({os::unix_micros(), std::move(request)});
}

void SlowLog::tick(Instant now) {
  if (now < next_line_) return;
  next_line_ = now + 1s;
  if (unlogged_ > 0)
    os::log_info("Slow requests: {}. The slowest: {}", std::exchange(unlogged_, 0), fields_of(slowest_));
}

std::string SlowLog::text() const {
  std::string text;
  for (const auto& [unix_micros, request] : entries_)
    text += fmt::format("time={:.3f} {}\n", static_cast<double>(unix_micros) / 1e6, fields_of(request));
  return text;
}

}  // namespace quorate::gateway
