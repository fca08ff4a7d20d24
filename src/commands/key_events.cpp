#include "commands/key_events.h"

#include "commands/string_map.h"
#include "keyspace/hash/field.h"
#include "keyspace/keyspace.h"
#include "keyspace/list/list.h"
#include "keyspace/stream/stream_effects.h"

namespace quorate::commands {
namespace {

using namespace keyspace;  // NOLINT(google-build-using-namespace)

// Whether one of these words is among the options from `first` on. They end at the first word that is none,
// so that a member or value which is spelled like one is not taken for it.
bool has_option(const Call& call, std::size_t first, std::initializer_list<std::string_view> wanted) {
  for (std::size_t i = first; i < call.size(); ++i) {
    const auto is = [&](std::string_view word) { return call.is(i, word); };
    if (std::ranges::any_of(wanted, is)) return true;
    if (is("ifeq")) {
      ++i;
    } else if (std::ranges::none_of(std::array{"nx", "xx", "gt", "lt", "ch", "get", "fnx", "fxx"}, is)) {
      break;
    }
  }
  return false;
}

bool always(const Call& /*call*/) { return true; }
bool never(const Call& /*call*/) { return false; }
bool has_persist(const Call& call) { return call.is(2, "persist"); }

bool has_expiry(const Call& call, std::size_t first) {
  return has_option(call, first, {"ex", "px", "exat", "pxat"});
}
template <std::size_t kFirst>
bool has_expiry_from(const Call& call) {
  return has_expiry(call, kFirst);
}
bool has_expiry_after_pairs(const Call& call) { return has_expiry(call, 2 + 2 * *parse_integer(call[1])); }

bool pops_at(const Call& call, std::string_view end) {
  return call.is(call.size() - (parse_integer(call.args.back()) ? 3 : 1), end);
}
std::string_view lmpop_event(const Call& call, std::string_view /*key*/) {
  return pops_at(call, "left") ? "lpop" : "rpop";
}
std::string_view zmpop_event(const Call& call, std::string_view /*key*/) {
  return pops_at(call, "min") ? "zpopmin" : "zpopmax";
}
std::string_view smove_event(const Call& call, std::string_view key) {
  return key == call[1] ? "srem" : "sadd";
}
std::string_view zadd_event(const Call& call, std::string_view /*key*/) {
  return has_option(call, 2, {"incr"}) ? "zincr" : "zadd";
}

// How a command's events differ from the usual, which is one event with the command's own name.
struct EventRule {
  std::string_view event;
  std::string_view (*choose)(const Call& call, std::string_view key) = nullptr;  // The event, if that varies.
  // Whether it gave the string or field that it stored a deadline, and did not merely keep one.
  bool (*gives_deadline)(const Call& call) = never;
  bool (*persists)(const Call& call) = never;  // Whether it removed the fields' deadlines.
  // Its event also stands for pops, deadlines and changes of a stream, which otherwise have their own or
  // none.
  bool names_all_effects = false;
};

constexpr std::pair<std::string_view, EventRule> kEventRules[] = {
    {"setnx", {.event = "set"}},
    {"setex", {.event = "set", .gives_deadline = always}},
    {"psetex", {.event = "set", .gives_deadline = always}},
    {"getset", {.event = "set"}},
    {"mset", {.event = "set"}},
    {"msetnx", {.event = "set"}},
    {"msetex", {.event = "set", .gives_deadline = has_expiry_after_pairs}},
    {"bitop", {.event = "set"}},
    {"incr", {.event = "incrby"}},
    {"decr", {.event = "incrby"}},
    {"decrby", {.event = "incrby"}},
    {"bitfield", {.event = "setbit"}},
    {"pfmerge", {.event = "pfadd"}},
    {"hmset", {.event = "hset"}},
    {"hsetnx", {.event = "hset"}},
    {"hsetex", {.event = "hset", .gives_deadline = has_expiry_from<2>}},
    {"hgetdel", {.event = "hdel"}},
    {"geoadd", {.event = "zadd"}},
    {"zincrby", {.event = "zincr"}},
    {"blpop", {.event = "lpop"}},
    {"brpop", {.event = "rpop"}},
    {"bzpopmin", {.event = "zpopmin"}},
    {"bzpopmax", {.event = "zpopmax"}},
    {"georadius", {.event = "georadiusstore"}},
    {"georadiusbymember", {.event = "georadiusstore"}},
    {"copy", {.event = "copy_to"}},
    {"sort", {.event = "sortstore"}},
    {"rename", {.event = "rename_to"}},
    {"renamenx", {.event = "rename_to"}},
    {"xgroup|create", {.event = "xgroup-create", .names_all_effects = true}},
    {"xgroup|setid", {.event = "xgroup-setid", .names_all_effects = true}},
    {"xgroup|destroy", {.event = "xgroup-destroy", .names_all_effects = true}},
    {"xgroup|delconsumer", {.event = "xgroup-delconsumer", .names_all_effects = true}},
    {"set", {.gives_deadline = has_expiry_from<3>}},
    {"smove", {.choose = smove_event}},
    {"zadd", {.choose = zadd_event}},
    {"lmpop", {.choose = lmpop_event}},
    {"blmpop", {.choose = lmpop_event}},
    {"zmpop", {.choose = zmpop_event}},
    {"bzmpop", {.choose = zmpop_event}},
    {"hpersist", {.persists = always}},
    {"hgetex", {.persists = has_persist}},
    {"ltrim", {.names_all_effects = true}},
    {"restore", {.names_all_effects = true}},
    {"xadd", {.names_all_effects = true}},
    {"xdel", {.names_all_effects = true}},
    {"xsetid", {.names_all_effects = true}},
};

const EventRule& rule_of(const Call& call) {
  static const StringMap<EventRule> rules(std::begin(kEventRules), std::end(kEventRules));
  static constexpr EventRule kUsual;
  const auto found = rules.find(call.command.name);
  return found == rules.end() ? kUsual : found->second;
}

char class_of(const Command& command) {
  switch (command.group) {
    case Group::kString:
    case Group::kBitmap:
    case Group::kHyperLogLog:
      return '$';
    case Group::kHash:
      return 'h';
    case Group::kList:
      return 'l';
    case Group::kSet:
      return 's';
    case Group::kSortedSet:
    case Group::kGeo:
      return 'z';
    case Group::kStream:
      return 't';
    default:
      return command.has(kSorts) ? 'l' : 'g';
  }
}

KeyEvent own_event(const Call& call, std::string_view key) {
  const EventRule& rule = rule_of(call);
  const std::string_view event = rule.choose != nullptr ? rule.choose(call, key) : rule.event;
  return {class_of(call.command), event.empty() ? call.command.name : event};
}

KeyEvents deletion_events(const Call& call, std::string_view key, bool first) {
  const Group group = call.command.group;
  if (call.command.has(kMovesData) && group == Group::kGeneric) return {{'g', "rename_from"}};
  // A command that takes a value's last member may record only that the key went.
  const bool took_members =
      first && !call.command.has(kGrows) && group >= Group::kHash && group <= Group::kSortedSet;
  if (!took_members) return {{'g', "del"}};
  return {group == Group::kHash ? KeyEvent{'h', "hdel"} : own_event(call, key), {'g', "del"}};
}

KeyEvents list_events(const Call& call, EffectCode code) {
  constexpr std::string_view kAtEnds[] = {"lpush", "rpush", "lpop", "rpop"};
  if (code == kPutObject) return {};
  const std::size_t index = code - List::kPush;
  return {{'l', index < std::size(kAtEnds) && !rule_of(call).names_all_effects ? kAtEnds[index]
                                                                               : call.command.name}};
}

KeyEvents hash_events(const Call& call, std::string_view key, EffectCode code) {
  if (code == kSetFieldDeadline) return {{'h', rule_of(call).persists(call) ? "hpersist" : "hexpire"}};
  if (code == kEraseField) return {{'h', "hdel"}};
  if (rule_of(call).gives_deadline(call)) return {{'h', "hset"}, {'h', "hexpire"}};
  return {own_event(call, key)};
}

// Reading, claiming and acknowledging change a stream too, and have no events.
KeyEvents stream_events(const Call& call, std::string_view key, EffectCode code) {
  if (code == stream_effects::EraseThrough::kCode) return {{'t', "xtrim"}};
  if (rule_of(call).names_all_effects) return {own_event(call, key)};
  return {};
}

}  // namespace

int place_of(std::string_view event) {
  return event == "new" ? 0 : event == "rename_from" || event.ends_with("push") ? 1 : event == "del" ? 3 : 2;
}

KeyEvents events_for(const Call& call, std::string_view key, EffectCode code, bool first) {
  const Item* const item = call.db.peek(call.db.slot(), key);
  if (code == kDeleteKey) return item == nullptr ? deletion_events(call, key, first) : KeyEvents();
  const bool expires = item != nullptr && item->deadline() != kNoDeadline;
  if (code == kSetDeadline && !rule_of(call).names_all_effects)
    return {{'g', expires ? "expire" : "persist"}};
  if (call.command.group == Group::kList) return list_events(call, code);
  if (call.command.group == Group::kHash) return hash_events(call, key, code);
  if (call.command.group == Group::kStream) return stream_events(call, key, code);
  const KeyEvent event = own_event(call, key);
  if (expires && rule_of(call).gives_deadline(call)) return {event, {'g', "expire"}};
  return {event};
}

}  // namespace quorate::commands
