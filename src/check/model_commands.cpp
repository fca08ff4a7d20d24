#include "check/model_commands.h"

#include <algorithm>
#include <unordered_map>
#include <utility>

#include "base/check.h"

namespace quorate::check {
namespace {

using namespace notation;  // NOLINT(google-build-using-namespace)
using Handler = std::string (*)(Execution&, Value&, const Command&);

// A handler gets the first key's value, which is empty if the key is missing and is dropped if left empty.
bool missing(const Value& value) {
  return value.text.empty() && value.items.empty() && value.fields.empty() && value.delivered < 0;
}

std::string bulk_or_nil(const std::string& text) { return text.empty() ? kNil : bulk(text); }
std::string count(std::size_t number) { return integer(static_cast<std::int64_t>(number)); }

std::string add(std::string& number, std::int64_t amount) {
  return number = integer((number.empty() ? 0 : std::stoll(number)) + amount);
}

void set_deadline(const Execution& execution, Value& value, const std::string& millis) {
  const std::chrono::milliseconds life(std::stoll(millis));
  value.expires_from = execution.earliest + life;
  value.expires_by = execution.latest == kNever ? kNever : execution.latest + life;
}

std::string get(Execution&, Value& value, const Command&) { return bulk_or_nil(value.text); }

std::string set(Execution& execution, Value& value, const Command& command) {
  const auto option = [&](const char* name) { return std::find(command.begin() + 3, command.end(), name); };
  const auto has = [&](const char* name) { return option(name) != command.end(); };
  const std::string before = value.text;
  const bool allowed = !(has("NX") && !before.empty()) && !(has("XX") && before.empty()) &&
                       !(has("IFEQ") && option("IFEQ")[1] != before);
  if (allowed) {
    value = {.text = command[2]};
    if (has("PX")) set_deadline(execution, value, option("PX")[1]);
  }
  if (has("GET")) return bulk_or_nil(before);
  return allowed ? kOk : kNil;
}

std::string del(Execution&, Value& value, const Command&) {
  return count(!missing(std::exchange(value, {})));
}

std::string getdel(Execution&, Value& value, const Command&) {
  return bulk_or_nil(std::exchange(value, {}).text);
}

std::string incrby(Execution&, Value& value, const Command& command) {
  return add(value.text, std::stoll(command[2]));
}

std::string mget(Execution& execution, Value&, const Command& command) {
  std::vector<std::string> found;
  for (std::size_t i = 1; i < command.size(); ++i)
    found.push_back(bulk_or_nil(execution.state[command[i]].text));
  return array(found);
}

std::string pexpire(Execution& execution, Value& value, const Command& command) {
  set_deadline(execution, value, command[2]);
  return count(!missing(value));
}

std::string persist(Execution&, Value& value, const Command&) {
  value.expires_by = kNever;
  return count(std::exchange(value.expires_from, kNever) != kNever);
}

std::string hset(Execution&, Value& value, const Command& command) {
  std::size_t added = 0;
  for (std::size_t i = 2; i < command.size(); i += 2) {
    added += value.fields.insert_or_assign(command[i], command[i + 1]).second;
  }
  return count(added);
}

std::string hget(Execution&, Value& value, const Command& command) {
  const auto field = value.fields.find(command[2]);
  return field == value.fields.end() ? kNil : bulk(field->second);
}

std::string hincrby(Execution&, Value& value, const Command& command) {
  return add(value.fields[command[2]], std::stoll(command[3]));
}

std::string remove_field(Execution&, Value& value, const Command& command) {
  return count(value.fields.erase(command[2]));
}

// A set's members have no content.
std::string all_fields(Execution&, Value& value, const Command&) {
  std::vector<std::string> found;
  for (const auto& [name, content] : value.fields) {
    found.push_back(bulk(name));
    if (!content.empty()) found.push_back(bulk(content));
  }
  return array(found);
}

std::string sadd(Execution&, Value& value, const Command& command) {
  return count(value.fields.try_emplace(command[2]).second);
}

std::string spop(Execution& execution, Value& value, const Command&) {
  if (value.fields.empty()) return kNil;
  const auto chosen = static_cast<std::ptrdiff_t>(execution.choices.pick(value.fields.size()));
  return bulk(value.fields.extract(std::next(value.fields.begin(), chosen)).key());
}

std::string zadd(Execution& execution, Value& value, const Command& command) {
  return hset(execution, value, {"HSET", command[1], command[3], command[2]});
}

std::string zincrby(Execution&, Value& value, const Command& command) {
  return bulk(add(value.fields[command[3]], std::stoll(command[2])));
}

std::vector<std::pair<std::int64_t, std::string>> ranked(const Value& value) {
  std::vector<std::pair<std::int64_t, std::string>> members;
  for (const auto& [member, score] : value.fields) members.emplace_back(std::stoll(score), member);
  std::sort(members.begin(), members.end());
  return members;
}

// ZRANGE key 0 -1 WITHSCORES
std::string zrange(Execution&, Value& value, const Command&) {
  std::vector<std::string> found;
  for (const auto& [score, member] : ranked(value))
    found.insert(found.end(), {bulk(member), bulk(integer(score))});
  return array(found);
}

std::string zpopmin(Execution&, Value& value, const Command&) {
  if (value.fields.empty()) return array({});
  const auto [score, member] = ranked(value).front();
  value.fields.erase(member);
  return array({bulk(member), bulk(integer(score))});
}

std::string rpush(Execution&, Value& value, const Command& command) {
  value.items.push_back(command[2]);
  return count(value.items.size());
}

std::string lpop(Execution&, Value& value, const Command&) {
  if (value.items.empty()) return kNil;
  std::string reply = bulk(value.items.front());
  value.items.erase(value.items.begin());
  return reply;
}

std::string blpop(Execution& execution, Value& value, const Command& command) {
  return value.items.empty() ? kNil : array({bulk(command[1]), lpop(execution, value, command)});
}

// LMOVE from to LEFT RIGHT
std::string lmove(Execution& execution, Value& value, const Command& command) {
  if (!value.items.empty()) execution.state[command[2]].items.push_back(value.items.front());
  return lpop(execution, value, command);
}

// LRANGE key 0 -1
std::string lrange(Execution&, Value& value, const Command&) {
  std::vector<std::string> found;
  for (const std::string& item : value.items) found.push_back(bulk(item));
  return array(found);
}

std::string stream_id(std::size_t index) { return "1-" + count(index); }

std::string stream_entry(const Value& value, std::size_t index) {
  return array({bulk(stream_id(index)), array({bulk("f"), bulk(value.items[index])})});
}

// XADD key 1-* f item
std::string xadd(Execution&, Value& value, const Command& command) {
  value.items.push_back(command[4]);
  return bulk(stream_id(value.items.size() - 1));
}

// XRANGE key - +
std::string xrange(Execution&, Value& value, const Command&) {
  std::vector<std::string> found;
  for (std::size_t i = 0; i < value.items.size(); ++i) found.push_back(stream_entry(value, i));
  return array(found);
}

// XGROUP CREATE key g 0 MKSTREAM
std::string xgroup(Execution& execution, Value&, const Command& command) {
  Value& stream = execution.state[command[2]];
  if (stream.delivered >= 0) return error("BUSYGROUP");
  stream.delivered = 0;
  return kOk;
}

// XREADGROUP GROUP g c COUNT 1 STREAMS key >
std::string xreadgroup(Execution& execution, Value&, const Command& command) {
  Value& stream = execution.state[command[7]];
  if (stream.delivered < 0) return error("NOGROUP");
  if (stream.delivered == std::ssize(stream.items)) return kNil;
  const auto index = static_cast<std::size_t>(stream.delivered++);
  stream.fields.try_emplace(stream_id(index));
  return array({array({bulk(command[7]), array({stream_entry(stream, index)})})});
}

std::string xack(Execution&, Value& value, const Command& command) {
  return count(value.fields.erase(command[3]));
}

// EVAL script 2 from to amount
std::string eval(Execution& execution, Value&, const Command& command) {
  QUORATE_CHECK(command[1] == kTransferScript);
  const std::int64_t amount = std::stoll(command[5]);
  return array(
      {add(execution.state[command[3]].text, -amount), add(execution.state[command[4]].text, amount)});
}

// The token is taken to outlive the drill.
std::string once(Execution& execution, Value& token, const Command& command) {
  if (token.text.empty()) {
    std::string reply = execute(execution, Command(command.begin() + 3, command.end()));
    return execution.state[command[1]].text = std::move(reply);
  }
  return token.text;
}

const std::unordered_map<std::string_view, Handler> kHandlers = {
    {"GET", get},
    {"SET", set},
    {"DEL", del},
    {"GETDEL", getdel},
    {"INCRBY", incrby},
    {"MGET", mget},
    {"PEXPIRE", pexpire},
    {"PERSIST", persist},
    {"HSET", hset},
    {"HGET", hget},
    {"HINCRBY", hincrby},
    {"HDEL", remove_field},
    {"HGETALL", all_fields},
    {"SADD", sadd},
    {"SREM", remove_field},
    {"SPOP", spop},
    {"SMEMBERS", all_fields},
    {"ZADD", zadd},
    {"ZINCRBY", zincrby},
    {"ZREM", remove_field},
    {"ZRANGE", zrange},
    {"ZPOPMIN", zpopmin},
    {"RPUSH", rpush},
    {"LPOP", lpop},
    {"BLPOP", blpop},
    {"LMOVE", lmove},
    {"LRANGE", lrange},
    {"XADD", xadd},
    {"XRANGE", xrange},
    {"XGROUP", xgroup},
    {"XREADGROUP", xreadgroup},
    {"XACK", xack},
    {"EVAL", eval},
    {"ONCE", once},
};

}  // namespace

std::string execute(Execution& execution, const Command& command) {
  std::string reply = kHandlers.at(command[0])(execution, execution.state[command[1]], command);
  std::erase_if(execution.state, [](const auto& entry) { return missing(entry.second); });
  return reply;
}

}  // namespace quorate::check
