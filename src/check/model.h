// What one server that ran every operation in turn would answer. It shares no code with the real commands,
// and knows only the forms that the drills send.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "check/history.h"

namespace quorate::check {

// The one script that the model knows. It moves ARGV[1] from the first counter to the second.
inline constexpr const char* kTransferScript =
    "return {redis.call('DECRBY',KEYS[1],ARGV[1]),redis.call('INCRBY',KEYS[2],ARGV[1])}";

// `WATCHED key reply` opens a transaction that ran under WATCH. It is never sent: it stands for the claim
// that GET would still have given that reply.
inline constexpr const char* kWatched = "WATCHED";

// A key of any type.
struct Value {
  std::string text;                           // A string, or the reply that a ONCE token holds.
  std::vector<std::string> items;             // A list, or a stream's entries.
  std::map<std::string, std::string> fields;  // A hash, a set, scores by member, or a group's pending ids.
  std::int64_t delivered = -1;                // How much of a stream its group has read, if it has one.
  // The server reads its clock at an unknown moment of the request, so a deadline is a window.
  Instant expires_from = kNever;
  Instant expires_by = kNever;

  friend bool operator==(const Value&, const Value&) = default;
};

using State = std::map<std::string, Value>;

std::uint64_t fingerprint(const State& state);
std::string describe(const State& state);

// Every state in which `operation` can leave `state`, given its replies if it has any. A server's clock may
// differ from the client's by up to `clock_error`.
std::vector<State> successors(const State& state, const Operation& operation, Duration clock_error);

}  // namespace quorate::check
