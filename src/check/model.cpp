#include "check/model.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <xxhash.h>

#include "base/codec.h"
#include "check/model_commands.h"

namespace quorate::check {
namespace {

void expire(Execution& execution) {
  std::erase_if(execution.state, [&](const auto& entry) {
    const Value& value = entry.second;
    if (value.expires_from == kNever || execution.latest < value.expires_from) return false;
    return execution.earliest > value.expires_by || execution.choices.pick(2) == 1;
  });
}

bool explains(Execution& execution, const Operation& operation) {
  expire(execution);
  for (std::size_t i = 0; i < operation.commands.size(); ++i) {
    const Command& command = operation.commands[i];
    if (command[0] == kWatched) {
      if (execute(execution, {"GET", command[1]}) != command[2]) return false;
      continue;
    }
    const std::string reply = execute(execution, command);
    if (operation.outcome != Outcome::kDone) continue;
    if (operation.replies.size() != operation.commands.size() || reply != operation.replies[i]) return false;
  }
  return true;
}

}  // namespace

std::uint64_t fingerprint(const State& state) {
  std::string bytes;
  ByteWriter out(bytes);
  for (const auto& [key, value] : state) {
    out.string(key);
    out.string(value.text);
    encode(out, value.items);
    out.varint(value.fields.size());
    for (const auto& [name, content] : value.fields) {
      out.string(name);
      out.string(content);
    }
    out.fixed(value.delivered);
    out.fixed(value.expires_from);
    out.fixed(value.expires_by);
  }
  return XXH3_64bits(bytes.data(), bytes.size());
}

std::string describe(const State& state) {
  std::string text;
  for (const auto& [key, value] : state) {
    text += fmt::format("{}={}", key, value.text);
    if (!value.items.empty()) text += fmt::format("{}", value.items);
    if (!value.fields.empty()) text += fmt::format("{}", value.fields);
    text += ' ';
  }
  return state.empty() ? "no keys" : text;
}

std::vector<State> successors(const State& state, const Operation& operation, Duration clock_error) {
  const Instant latest = operation.outcome == Outcome::kDone ? operation.answered + clock_error : kNever;
  std::vector<State> found;
  Choices choices;
  do {
    State next = state;
    Execution execution{next, choices, operation.sent - clock_error, latest};
    if (explains(execution, operation)) found.push_back(std::move(next));
  } while (choices.advance());
  return found;
}

}  // namespace quorate::check
