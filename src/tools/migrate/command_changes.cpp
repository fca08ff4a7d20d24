#include "tools/migrate/command_changes.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

#include "rdb/payload.h"
#include "tools/migrate/progress.h"

namespace quorate::migrate {
namespace {

std::string lower(std::string_view word) { return absl::AsciiStrToLower(std::string(word)); }

bool among(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::find(names, name) != names.end();
}

// These change their one key in the same way on every server, in the form in which they are replicated.
// ZREMRANGEBYLEX does not: among unequal scores, what it removes depends on the server's own structure.
bool is_replayable(std::string_view name) {
  // clang-format off
  return among(name, {"sadd", "srem", "zadd", "zrem", "zincrby", "zpopmin", "zpopmax", "geoadd", "zremrangebyrank",
                      "zremrangebyscore", "lpush", "rpush", "lpushx", "rpushx", "lpop", "rpop", "lset",
                      "lrem", "ltrim", "linsert", "append", "setrange", "setbit", "xadd", "xdel", "xtrim",
                      "xack", "xclaim", "xgroup", "xsetid", "pexpireat", "persist"});
  // clang-format on
}

std::optional<std::vector<std::string>> fields_of(std::string_view name, CommandChanges::Words words) {
  std::size_t first = 2;
  if (among(name, {"hsetex", "hgetex", "hgetdel", "hpexpireat", "hpersist"})) {
    while (first < words.size() && lower(words[first]) != "fields") ++first;
    first += 2;
  } else if (among(name, {"pexpireat", "persist"})) {
    first = words.size();
  } else if (!among(name, {"hset", "hmset", "hsetnx", "hincrby", "hdel"})) {
    return std::nullopt;
  }
  const bool with_values = among(name, {"hsetex", "hset", "hmset", "hsetnx", "hincrby"});
  std::vector<std::string> fields;
  for (std::size_t at = first; at < words.size(); at += with_values ? 2 : 1) fields.emplace_back(words[at]);
  return fields;
}

}  // namespace

CommandChanges::CommandChanges(const Side& side, client::Client& client, std::optional<std::string>& database)
    : side_(side),
      client_(client),
      tells_entries_read_(side.rdb_version() >= rdb::kRedis72),
      database_(database) {}

void CommandChanges::report(Words words, std::uint64_t offset, ChangeListener& listener) {
  if (words.empty()) return;
  const std::string name = lower(words[0]);
  if (name == "publish" && words.size() == 3 && words[1] == kSentinelChannel)
    side_.known().sentinel_said(words[2]);
  if (among(name, {"ping", "multi", "exec", "replconf", "publish", "spublish", "script"})) return;
  if (name == "select") return void(database_ = words.back());
  if (name == "function") return listener.functions_changed();
  if (among(name, {"flushall", "flushdb"})) return listener.anything_changed();
  const std::vector<std::string> keys = keys_of(name, words);
  if ((database_ && database_ != "0") || among(name, {"move", "swapdb"})) {
    throw std::runtime_error(fmt::format(
        "the source has written to a database other than 0, which cannot be carried: it ran {}{}{}", name,
        keys.empty() ? "" : " on " + shown_key(keys.front()), database_ ? " in db" + *database_ : ""));
  }
  if (keys.empty()) return listener.anything_changed();
  for (const std::string& key : keys) {
    Change change{key, offset};
    if (listener.wants_replay(key)) {
      // A key or field is read from database 0, which is right wherever the command ran. A replay is not.
      change.fields = fields_of(name, words);
      if (database_) change.replay = replay_of(name, words, key);
      missed_database_ |= !database_ && (!change.fields || change.fields->empty());
    }
    listener.key_changed(std::move(change));
  }
}

const CommandChanges::KeyPlaces& CommandChanges::places_of(const std::string& name) {
  if (const auto found = places_.find(name); found != places_.end()) return found->second;
  const std::vector<resp::Reply> about = client_.demand({"COMMAND", "INFO", name}).elements.at(0).elements;
  if (about.size() < 10) return places_[name];
  const bool movable = std::ranges::count(about[2].elements, "movablekeys", &resp::Reply::text) > 0;
  return places_[name] = {about[3].integer, about[4].integer, about[5].integer, movable,
                          !about[9].elements.empty()};
}

std::vector<std::string> CommandChanges::keys_of(const std::string& name, Words words) {
  const bool nested = words.size() > 1 && places_of(name).has_subcommands;
  const KeyPlaces places = places_of(nested ? name + '|' + lower(words[1]) : name);
  std::vector<std::string> keys;
  if (places.movable) {
    Command request{"COMMAND", "GETKEYS"};
    request.insert(request.end(), words.begin(), words.end());
    resp::Reply reply = client_.call(request);
    check_server(reply, client_.address().text());
    for (resp::Reply& key : reply.elements) keys.push_back(std::move(key.text));
  } else if (places.first > 0 && places.step > 0) {
    const std::int64_t size = std::ssize(words), last = places.last < 0 ? size + places.last : places.last;
    for (std::int64_t at = places.first; at <= std::min(last, size - 1); at += places.step)
      keys.emplace_back(words[at]);
  }
  return keys;
}

std::vector<Command> CommandChanges::replay_of(const std::string& name, Words words,
                                               std::string_view key) const {
  // A move between two lists is a pop to its source.
  if (among(name, {"lmove", "rpoplpush"}) && words.size() > 2 && key != words[2])
    return {{words.size() > 3 && lower(words[3]) == "left" ? "LPOP" : "RPOP", std::string(key)}};
  if (!is_replayable(name)) return {};
  std::vector<Command> replay{Command(words.begin(), words.end())};
  // Redis 7.0 moves a group on without its count of entries read, which is better unknown than wrong.
  if (name == "xclaim" && !tells_entries_read_ && words.size() > 7 && words.back() == words[5] &&
      words[words.size() - 2] == "LASTID") {
    replay.push_back({"XGROUP", "SETID", std::string(key), std::string(words[2]), std::string(words.back())});
  }
  return replay;
}

}  // namespace quorate::migrate
