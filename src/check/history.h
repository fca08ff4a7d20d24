// What clients sent and what they got back: the only input of the checks in this folder.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/slots.h"
#include "base/time.h"

namespace quorate::check {

using Command = std::vector<std::string>;

enum class Outcome : std::uint8_t {
  kDone,     // Answered. It took effect once, between `sent` and `answered`.
  kRefused,  // An error that means "this did not happen".
  kUnknown,  // INDOUBT, a timeout or a lost connection. It takes effect at any time after `sent`, or never.
};

// The reply to a FENCE that ran in the same transaction as the operation.
struct Fence {
  std::string node;
  std::int64_t epoch = 0;
};

// One atomic request: a command, or the commands of a transaction.
struct Operation {
  std::string object;  // Names the keys that are checked together. No key belongs to two objects.
  Slot slot = 0;
  bool writes = false;
  bool behind_refusal = false;  // It was sent in one packet with, and after, a request that was refused.
  Outcome outcome = Outcome::kUnknown;
  Instant sent;
  Instant answered;  // For an unknown outcome, when the client gave up.
  std::vector<Command> commands;
  std::vector<std::string> replies;  // If done, one a command, in the notation below. Otherwise the reason.
  std::string server;
  std::optional<Fence> fence;
};

using Operations = std::vector<const Operation*>;

// A broken promise.
struct Violation {
  std::string promise;
  std::string summary;
  std::vector<std::string> evidence;
};

// One line, with times in seconds since `origin`.
std::string describe(const Operation& operation, Instant origin);

inline double seconds(Duration duration) { return static_cast<double>(duration.count()) / 1e6; }

// Replies as resp::Reply::describe() shows them, with an error cut down to its code.
namespace notation {

inline const std::string kOk = "OK";
inline const std::string kNil = "nil";
inline std::string integer(std::int64_t number) { return std::to_string(number); }
inline std::string bulk(std::string_view text) { return '"' + std::string(text) + '"'; }
inline std::string error(std::string_view code) { return '-' + std::string(code); }
std::string array(const std::vector<std::string>& items);

}  // namespace notation
}  // namespace quorate::check
