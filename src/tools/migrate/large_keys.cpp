#include "tools/migrate/large_keys.h"

#include <absl/strings/match.h>

#include "base/numbers.h"
#include "rdb/payload.h"

namespace quorate::migrate {
namespace {

constexpr std::size_t kLargeBytes = 16 << 10;
constexpr std::size_t kMaxKeys = 100'000;

// A command for the target, and what its reply must be for the replay to stand.
struct Check {
  const std::string* key;
  std::optional<std::int64_t> integer;
  bool lists_something = false;

  bool passes(const resp::Reply& reply) const {
    return !reply.is_error() && (!integer || reply.integer == *integer) &&
           (!lists_something || !reply.elements.empty());
  }
};

}  // namespace

void LargeKeys::copied(const Dump& dump, bool changed) {
  // A key stays large once it has been, since DUMP may compress it to little.
  if (!contains(dump.key) && !(changed && dump.payload.size() >= kLargeBytes)) return;
  // A field could expire on the target just before a replayed command that found it alive at the source.
  if (dump.deadline == Dump::kAbsent || !dump.error.empty() || rdb::has_field_deadlines(dump.payload))
    return forget(dump.key);
  if (keys_.size() == kMaxKeys) clear();
  keys_[dump.key] = {dump.offset, dump.deadline};
}

void LargeKeys::clear() {
  keys_.clear();
  waiting_.clear();
}

bool LargeKeys::take(Change& change) {
  const auto found = keys_.empty() ? keys_.end() : keys_.find(std::string(change.key));
  if (found == keys_.end() || !found->second.offset) return false;
  State& state = found->second;
  if (change.offset <= *state.offset) return true;
  if (change.replay.empty()) {
    state = {};
    return false;
  }
  if (state.queued.empty()) waiting_.push_back(found->first);
  std::ranges::move(change.replay, std::back_inserter(state.queued));
  return true;
}

// The key may expire on the target before a command that kept it alive at the source. Later commands would
// then build on nothing. So its deadline is read before each change to it and at the end, and must be the
// expected one.
Keys LargeKeys::replay(Target& target) {
  const Keys keys = std::exchange(waiting_, {});
  std::vector<client::Routed> commands;
  std::vector<Check> checks;
  for (const std::string& key : keys) {
    State& state = keys_.at(key);
    const auto add = [&, slot = key_slot(key)](Command command, Check check) {
      commands.push_back({slot, std::move(command)});
      checks.push_back(check);
    };
    for (Command& command : std::exchange(state.queued, {})) {
      Check check{&key, {}, absl::EqualsIgnoreCase(command[0], "xclaim")};
      if (const bool persists = absl::EqualsIgnoreCase(command[0], "persist");
          persists || absl::EqualsIgnoreCase(command[0], "pexpireat")) {
        add({"PEXPIRETIME", key}, {&key, state.deadline});
        state.deadline = persists ? Dump::kPermanent : parse_decimal<std::int64_t>(command.at(2)).value_or(0);
        check.integer = 1;
      }
      add(std::move(command), check);
    }
    add({"PEXPIRETIME", key}, {&key, state.deadline});
  }
  const std::vector<resp::Reply> replies = target.run_once(commands);
  Keys doubtful;
  for (std::size_t i = 0; i < replies.size(); ++i) {
    if (!checks[i].passes(replies[i]) && std::exchange(keys_.at(*checks[i].key).offset, std::nullopt))
      doubtful.push_back(*checks[i].key);
  }
  return doubtful;
}

}  // namespace quorate::migrate
