// What a handler works with. Arity, permissions and the slot have been checked: every key is in `slot`.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>

#include "base/allowance.h"
#include "base/random.h"
#include "base/slots.h"
#include "commands/arguments.h"
#include "commands/command.h"
#include "keyspace/keyspace.h"
#include "resp/writer.h"

namespace quorate::commands {

class Executor;
struct Session;

using SlotTest = absl::FunctionRef<bool(Slot)>;

// What a blocked command waits for.
struct Wait {
  Args keys;                // Part of Call::args.
  keyspace::Type type;      // It runs again when one of the keys changes and then has this type,
  std::int64_t timeout_ms;  // or when this much time has passed (0 for never),
  bool or_deleted = false;  // or, with this set, when a key is deleted or changes type.
  std::string_view group;   // Of the stream that it reads.
};

// Thrown out of a command whose request has been given up.
struct Stopped {};

inline std::size_t size_of(Args args) {
  std::size_t bytes = 0;
  for (const std::string_view argument : args) bytes += argument.size();
  return bytes;
}

struct Call {
  const Command& command;
  Args args;  // args[0] is the name. Valid only during the call.
  Slot slot;  // Meaningless for a command with no keys.
  keyspace::Keyspace& db;
  resp::Writer& reply;
  std::int64_t now_ms;  // Unix time. It stands still during a transaction or script.
  Session& session;
  Executor& executor;
  bool may_block;  // False in a transaction, a script or ONCE, and once the timeout has passed.
  mutable std::size_t steps = 0;

  std::size_t size() const { return args.size(); }
  std::string_view operator[](std::size_t index) const { return args[index]; }
  bool is(std::size_t index, std::string_view lower_case) const { return is_word(args[index], lower_case); }
  Random& random() const;

  // Each of these replies with an error, Redis's usual one unless `error` is given, when it returns nothing:
  //   const auto count = call.integer(2);
  //   if (!count) return;
  std::optional<std::int64_t> integer(std::size_t index, std::string_view error = {}) const;
  std::optional<std::int64_t> integer_between(std::size_t index, std::int64_t low, std::int64_t high,
                                              std::string_view error = {}) const;
  std::optional<std::int64_t> non_negative(std::size_t index, std::string_view error = kNotPositive) const {
    return integer_between(index, 0, std::numeric_limits<std::int64_t>::max(), error);
  }
  std::optional<double> real(std::size_t index, std::string_view error = kNotFloat) const;
  // Timeouts of blocking commands, both returned in milliseconds.
  std::optional<std::int64_t> timeout_in_seconds(std::size_t index) const;
  std::optional<std::int64_t> timeout_in_millis(std::size_t index) const;

  // `return call.fail(kSyntaxError);`
  void fail(std::string_view error) const { reply.error(error); }
  // Gives up the request with OOM, by throwing Stopped, unless the node has room for it to add this much
  // more.
  void require_room(std::size_t bytes) const;
  // Working memory that grows with the data must be taken from this first, before any change that cannot be
  // undone. If too little is left, the request is given up.
  Allowance& allowance() const;
  void fail_arity() const;
  // Ask after writing a value and before removing it. If so, change nothing; the client gets an error.
  bool reply_is_too_long() const;

  // For each step of work that may take seconds. It throws if the request has run for too long, so a command
  // that has changed something by then must be kUndoable.
  void spend(std::size_t more = 1) const {
    constexpr std::size_t kStepsPerCheck = 10'000;
    if ((steps += more) >= kStepsPerCheck) check_time();
  }
  void check_time() const;
  // An order for sorting that spends a step on each comparison.
  auto less() const {
    return [this](const auto& left, const auto& right) { return spend(), left < right; };
  }

  // Parks the client. The whole command then runs again, in order of arrival, whenever `wait` is met, and may
  // block again under its first deadline. On false, reply as for a timeout:
  //   if (!call.block({keys, keyspace::Type::kList, timeout})) call.reply.null_array();
  bool block(const Wait& wait) const;
  // Whether a command that may block must do so although the key has elements, which are held for others.
  bool must_give_way(std::string_view key, std::size_t elements) const;
  // After block() returned true: replaces an argument for later runs, as XREAD pins "$" to an id.
  // `args` is not to be read afterwards at that index.
  void rewrite(std::size_t index, std::string value) const;
};

}  // namespace quorate::commands
