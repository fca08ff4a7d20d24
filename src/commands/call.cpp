#include "commands/call.h"

#include <fmt/core.h>

#include <cmath>

#include "commands/parts.h"

namespace quorate::commands {
namespace {

constexpr std::string_view kTimeoutOutOfRange = "ERR timeout is out of range";

std::optional<std::int64_t> checked_timeout(const Call& call, std::int64_t millis) {
  if (millis >= 0 && millis <= INT64_MAX - call.now_ms) return millis;
  call.fail(millis < 0 ? "ERR timeout is negative" : kTimeoutOutOfRange);
  return std::nullopt;
}

}  // namespace

Random& Call::random() const { return db.random(); }

std::optional<std::int64_t> Call::integer(std::size_t index, std::string_view error) const {
  const auto value = parse_integer(args[index]);
  if (!value) fail(error.empty() ? kNotInteger : error);
  return value;
}

std::optional<std::int64_t> Call::integer_between(std::size_t index, std::int64_t low, std::int64_t high,
                                                  std::string_view error) const {
  const auto value = integer(index, error);
  if (!value || (*value >= low && *value <= high)) return value;
  fail(error.empty() ? fmt::format("ERR value is out of range, value must between {} and {}", low, high)
                     : error);
  return std::nullopt;
}

std::optional<double> Call::real(std::size_t index, std::string_view error) const {
  const auto value = parse_double(args[index]);
  if (!value) fail(error);
  return value;
}

std::optional<std::int64_t> Call::timeout_in_seconds(std::size_t index) const {
  const auto seconds = parse_long_double(args[index]);
  if (!seconds || *seconds * 1000 > INT64_MAX) {
    fail(seconds ? kTimeoutOutOfRange : "ERR timeout is not a float or out of range");
    return std::nullopt;
  }
  return checked_timeout(*this, static_cast<std::int64_t>(std::max(std::ceil(*seconds * 1000), -1.0L)));
}

std::optional<std::int64_t> Call::timeout_in_millis(std::size_t index) const {
  const auto millis = integer(index, "ERR timeout is not an integer or out of range");
  return millis ? checked_timeout(*this, *millis) : std::nullopt;
}

void Call::require_room(std::size_t bytes) const {
  Executor::Parts& parts = executor.parts();
  if (db.recorded_bytes() + bytes <= parts.options.room_for_request) return;
  parts.stop_for_room();
  throw Stopped();
}

Allowance& Call::allowance() const { return executor.parts().current.allowance; }

void Call::fail_arity() const { fail(arity_error(command)); }

bool Call::reply_is_too_long() const {
  if (reply.overflowed() && !db.undoable()) executor.parts().stop_for_long_reply();
  return reply.overflowed();
}

void Call::check_time() const {
  steps = 0;
  executor.parts().check_time();
  if (executor.parts().current.stopped) throw Stopped();
}

bool Call::block(const Wait& wait) const {
  if (!may_block) return false;
  Executor::Parts& parts = executor.parts();
  parts.check_growth();
  if (parts.current.stopped) throw Stopped();
  parts.waiters.block(*this, wait, parts.now);
  parts.current.blocked = true;
  return true;
}

bool Call::must_give_way(std::string_view key, std::size_t elements) const {
  return may_block && executor.parts().waiters.must_give_way(session, key, elements);
}

void Call::rewrite(std::size_t index, std::string value) const {
  Blocked& blocked = *session.blocked;
  blocked.args[index] = blocked.storage[index] = std::move(value);
}

}  // namespace quorate::commands
