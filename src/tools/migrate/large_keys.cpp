#include "tools/migrate/large_keys.h"

#include <absl/strings/match.h>

#include "base/numbers.h"
#include "rdb/payload.h"

namespace quorate::migrate {
namespace {

constexpr std::size_t kLargeBytes = 16 << 10;
constexpr std::size_t kHugeBytes = 256 << 10;
constexpr std::size_t kMaxKeys = 100'000;

}  // namespace

// Commands for the target, each with what its reply must be for the key to stand.
class LargeKeys::Requests {
 public:
  void add(const std::string& key, Command command, std::optional<std::int64_t> integer = {}) {
    checks_.push_back({&key, integer, absl::EqualsIgnoreCase(command[0], "xclaim")});
    commands_.push_back({key_slot(key), std::move(command)});
  }
  void fail(const std::string& key) { failed_.insert(key); }

  // Returns the keys that do not.
  Keys run(Target& target) {
    const std::vector<resp::Reply> replies = target.run_once(commands_);
    for (std::size_t i = 0; i < replies.size(); ++i) {
      const auto& [key, integer, lists_something] = checks_[i];
      if (replies[i].is_error() || (integer && replies[i].integer != *integer) ||
          (lists_something && replies[i].elements.empty()))
        fail(*key);
    }
    return {failed_.begin(), failed_.end()};
  }

 private:
  struct Check {
    const std::string* key;
    std::optional<std::int64_t> integer;
    bool lists_something;
  };

  std::vector<client::Routed> commands_;
  std::vector<Check> checks_;
  absl::flat_hash_set<std::string> failed_;
};

bool LargeKeys::is_huge(const std::string& key) const {
  const auto found = keys_.find(key);
  return found != keys_.end() && found->second.huge;
}

void LargeKeys::copied(const Dump& dump, bool changed) {
  // A key stays large once it has been, since DUMP may compress it to little.
  if (!contains(dump.key) && dump.payload.size() < (changed ? kLargeBytes : kHugeBytes)) return;
  if (dump.deadline == Dump::kAbsent) return void(keys_.erase(dump.key));
  if (keys_.size() == kMaxKeys) keys_.clear();
  keys_[dump.key] = {dump.payload.size() >= kHugeBytes && !rdb::holds_string(dump.payload),
                     rdb::holds_hash(dump.payload), dump.offset, dump.deadline};
  if (!dump.error.empty()) keys_[dump.key] = {.huge = true};
}

void LargeKeys::doubt(const std::string& key) {
  if (const auto found = keys_.find(key); found != keys_.end()) found->second = {found->second.huge};
  waiting_.erase(key);
}

void LargeKeys::doubt_all() {
  for (auto& [key, state] : keys_) state = {state.huge};
  waiting_.clear();
}

bool LargeKeys::take(Change& change) {
  const auto found = keys_.empty() ? keys_.end() : keys_.find(std::string(change.key));
  if (found == keys_.end()) return false;
  auto& [key, state] = *found;
  if (state.offset && change.offset <= *state.offset) return true;
  if (state.is_hash && change.fields) {
    for (std::string& field : *change.fields) state.fields.insert(std::move(field));
  } else if (!state.is_hash && state.offset && !change.replay.empty()) {
    std::ranges::move(change.replay, std::back_inserter(state.queued));
  } else {
    return doubt(key), false;
  }
  waiting_.insert(key);
  return true;
}

// The key may expire on the target before a command that kept it alive at the source. Later commands would
// then build on nothing. So its deadline is read before each change to it and at the end, and must be the
// expected one.
void LargeKeys::replay(const std::string& key, State& state, Requests& requests) {
  for (Command& command : std::exchange(state.queued, {})) {
    const bool persists = absl::EqualsIgnoreCase(command[0], "persist");
    const bool sets_deadline = persists || absl::EqualsIgnoreCase(command[0], "pexpireat");
    if (sets_deadline) {
      requests.add(key, {"PEXPIRETIME", key}, state.deadline);
      state.deadline = persists ? Dump::kPermanent : parse_decimal<std::int64_t>(command.at(2)).value_or(0);
    }
    requests.add(key, std::move(command), sets_deadline ? std::optional(1) : std::nullopt);
  }
  requests.add(key, {"PEXPIRETIME", key}, state.deadline);
}

// A replayed HINCRBY could find that its field has just expired on the target, so none is replayed.
void LargeKeys::copy_fields(const HashPart& part, State& state, Requests& requests) {
  const std::string& key = part.key;
  if (part.deadline == Dump::kAbsent) return requests.fail(key);
  for (const auto& [name, value, deadline] : part.fields) {
    if (!value) continue;
    requests.add(key, {"HSET", key, name, *value});
    if (deadline > 0) requests.add(key, {"HPEXPIREAT", key, std::to_string(deadline), "FIELDS", "1", name});
  }
  for (const HashPart::Field& field : part.fields) {
    if (!field.value) requests.add(key, {"HDEL", key, field.name});
  }
  requests.add(key, {"PEXPIRETIME", key}, state.deadline);
  if (std::exchange(state.deadline, part.deadline) == part.deadline) return;
  requests.add(
      key,
      part.deadline > 0 ? Command{"PEXPIREAT", key, std::to_string(part.deadline)} : Command{"PERSIST", key},
      1);
}

Keys LargeKeys::carry(Source& source, Target& target) {
  const absl::flat_hash_set<std::string> keys = std::exchange(waiting_, {});
  Requests requests;
  std::vector<HashPart> parts;
  for (const std::string& key : keys) {
    State& state = keys_.at(key);
    if (!state.is_hash) {
      replay(key, state, requests);
      continue;
    }
    HashPart& part = parts.emplace_back(key);
    for (const std::string& name : std::exchange(state.fields, {})) part.fields.push_back({name});
  }
  source.read_fields(parts);
  for (const HashPart& part : parts) copy_fields(part, keys_.at(part.key), requests);
  const Keys doubtful = requests.run(target);
  for (const std::string& key : doubtful) doubt(key);
  return doubtful;
}

}  // namespace quorate::migrate
