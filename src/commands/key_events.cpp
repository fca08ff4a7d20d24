#include "commands/key_events.h"

#include "commands/string_map.h"
#include "keyspace/hash/field.h"
#include "keyspace/keyspace.h"
#include "keyspace/list/list.h"
#include "keyspace/stream/stream_effects.h"

namespace quorate::commands {
namespace {

using namespace keyspace;  // NOLINT(google-build-using-namespace)

// Any other command's event has its own name.
constexpr std::pair<std::string_view, std::string_view> kRenamed[] = {
    {"setnx", "set"},
    {"setex", "set"},
    {"psetex", "set"},
    {"getset", "set"},
    {"mset", "set"},
    {"msetnx", "set"},
    {"msetex", "set"},
    {"bitop", "set"},
    {"incr", "incrby"},
    {"decr", "incrby"},
    {"decrby", "incrby"},
    {"bitfield", "setbit"},
    {"pfmerge", "pfadd"},
    {"hmset", "hset"},
    {"hsetnx", "hset"},
    {"hsetex", "hset"},
    {"hgetdel", "hdel"},
    {"geoadd", "zadd"},
    {"zincrby", "zincr"},
    {"blpop", "lpop"},
    {"brpop", "rpop"},
    {"bzpopmin", "zpopmin"},
    {"bzpopmax", "zpopmax"},
    {"georadius", "georadiusstore"},
    {"georadiusbymember", "georadiusstore"},
    {"copy", "copy_to"},
    {"sort", "sortstore"},
    {"rename", "rename_to"},
    {"renamenx", "rename_to"},
    {"xgroup|create", "xgroup-create"},
    {"xgroup|setid", "xgroup-setid"},
    {"xgroup|destroy", "xgroup-destroy"},

    {"xgroup|delconsumer", "xgroup-delconsumer"},
};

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

// Whether the command that has just stored a string or field gave it a deadline, and did not merely keep one.
bool gives_deadline(const Call& call) {
  const std::string_view name = call.command.name;
  if (name == "setex" || name == "psetex") return true;
  if (name != "set" && name != "msetex" && name != "hsetex") return false;
  const std::size_t first = name == "set" ? 3 : name == "hsetex" ? 2 : 2 + 2 * *parse_integer(call[1]);
  return has_option(call, first, {"ex", "px", "exat", "pxat"});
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
      return command.name == "sort" ? 'l' : 'g';
  }
}

KeyEvent own_event(const Call& call, std::string_view key) {
  static const StringMap<std::string_view> renamed(std::begin(kRenamed), std::end(kRenamed));
  const std::string_view name = call.command.name;
  const char event_class = class_of(call.command);
  if (const auto found = renamed.find(name); found != renamed.end()) return {event_class, found->second};
  if (name == "smove") return {event_class, key == call[1] ? "srem" : "sadd"};
  if (name == "zadd" && has_option(call, 2, {"incr"})) return {event_class, "zincr"};
  if (name.ends_with("mpop")) {
    const std::size_t end_at = call.size() - (parse_integer(call.args.back()) ? 3 : 1);
    if (event_class == 'l') return {event_class, call.is(end_at, "left") ? "lpop" : "rpop"};
    return {event_class, call.is(end_at, "min") ? "zpopmin" : "zpopmax"};
  }
  return {event_class, name};
}

KeyEvents deletion_events(const Call& call, std::string_view key, bool first) {
  const Group group = call.command.group;
  if (call.command.name.starts_with("rename")) return {{'g', "rename_from"}};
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
  return {
      {'l', index < std::size(kAtEnds) && call.command.name != "ltrim" ? kAtEnds[index] : call.command.name}};
}

KeyEvents hash_events(const Call& call, std::string_view key, EffectCode code) {
  const bool persists =
      call.command.name == "hpersist" || (call.command.name == "hgetex" && call.is(2, "persist"));
  if (code == kSetFieldDeadline) return {{'h', persists ? "hpersist" : "hexpire"}};
  if (code == kEraseField) return {{'h', "hdel"}};
  if (gives_deadline(call)) return {{'h', "hset"}, {'h', "hexpire"}};
  return {own_event(call, key)};
}

// Reading, claiming and acknowledging change a stream too, and have no events.
KeyEvents stream_events(const Call& call, std::string_view key, EffectCode code) {
  const std::string_view name = call.command.name;
  if (code == stream_effects::EraseThrough::kCode) return {{'t', "xtrim"}};
  if (name == "xadd" || name == "xdel" || name == "xsetid" || name.starts_with("xgroup"))
    return {own_event(call, key)};
  return {};
}

}  // namespace

int place_of(std::string_view event) {
  return event == "new" ? 0 : event == "rename_from" || event.ends_with("push") ? 1 : event == "del" ? 3 : 2;
}

bool moves_between_keys(const Command& command) {
  return command.name.starts_with("rename") || command.name.ends_with("lmove") ||
         command.name.ends_with("rpoplpush");
}

KeyEvents events_for(const Call& call, std::string_view key, EffectCode code, bool first) {
  const Item* const item = call.db.peek(call.db.slot(), key);
  if (code == kDeleteKey) return item == nullptr ? deletion_events(call, key, first) : KeyEvents();
  const bool expires = item != nullptr && item->deadline() != kNoDeadline;
  if (code == kSetDeadline && call.command.name != "restore") return {{'g', expires ? "expire" : "persist"}};
  if (call.command.group == Group::kList) return list_events(call, code);
  if (call.command.group == Group::kHash) return hash_events(call, key, code);
  if (call.command.group == Group::kStream) return stream_events(call, key, code);
  const KeyEvent event = own_event(call, key);
  if (expires && gives_deadline(call)) return {event, {'g', "expire"}};
  return {event};
}

}  // namespace quorate::commands
