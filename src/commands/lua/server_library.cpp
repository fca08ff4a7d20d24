#include "commands/lua/server_library.h"

#include <fmt/format.h>

#include <cmath>

#include "commands/keys/digest.h"
#include "commands/lua/conversion.h"
#include "commands/parts.h"

namespace quorate::commands::lua {
namespace {

// Lua's own conversion keeps only 14 digits of a number. Negative zero would be no integer to a command.
void replace_number_with_text(lua_State* lua, int index) {
  const double number = lua_tonumber(lua, index);
  push_text(lua, resp::DoubleText(number == 0 ? 0 : number).view());
  lua_replace(lua, index);
}

// Puts the arguments in context.args, and returns what is wrong with them.
std::string_view collect_arguments(lua_State* lua, Context& context) {
  const int count = lua_gettop(lua);
  if (count == 0) return "ERR Please specify at least one argument for this call";
  context.args.clear();
  for (int index = 1; index <= count; ++index) {
    const int type = lua_type(lua, index);
    if (type == LUA_TNUMBER) {
      replace_number_with_text(lua, index);
    } else if (type != LUA_TSTRING) {
      return "ERR Command arguments must be strings or integers";
    }
    context.args.push_back(to_text(lua, index));
  }
  return {};
}

// An entry has one slot. A script that named no keys gets the slot of the first key that it uses.
std::string_view enter_slot(const Context& context, Slot slot) {
  Executor::Parts& parts = context.call->executor.parts();
  if (parts.current.slot == slot) return {};
  if (parts.current.slot) return "ERR Script attempted to access keys that do not hash to the same slot";
  if (!parts.db.served().contains(slot))
    return "ERR Script attempted to access a non local key in a cluster node";
  if (!parts.host.is_open(slot, !context.read_only)) {
    parts.stop(resp::Reason::kScriptSlotStopped);
    return parts.stop_error.text;
  }
  parts.current.slot = slot;
  parts.db.settle_slot(slot);
  return {};
}

// Writes the reply to context.args, which may be an error.
void dispatch(lua_State* lua, Context& context, resp::Writer& reply) {
  using Fault = Prepared::Fault;
  Call& outer = *context.call;
  Executor::Parts& parts = outer.executor.parts();
  const Prepared request = parts.resolve(context.args);
  if (request.fault == Fault::kArity)
    return reply.error("ERR Wrong number of args calling command from script");
  if (request.fault == Fault::kCrossSlot) {
    return reply.error("ERR Script attempted to access keys that do not hash to the same slot");
  }
  if (request.fault != Fault::kNone) return reply.error("ERR Unknown command called from script");

  const Command& command = *request.command;
  const auto reject = [&](std::string_view error) {
    ++parts.stats[command.id].rejected;
    reply.error(error);
  };
  if (command.has(kNoScript | kAdmin)) return reject("ERR This command is not allowed from script");
  if (const auto denial = parts.deny(outer.session, command, request.args, true)) {
    return reject(fmt::format("ERR ACL failure in script: {}", denial->substr(denial->find(' ') + 1)));
  }
  if (context.read_only && command.has(kWrite | kPublishes)) {
    return reject("ERR Write commands are not allowed from read-only scripts.");
  }
  if (command.has(kGrows) && context.checks_memory && !parts.current.changed_data && parts.out_of_memory()) {
    return reject(parts.refuse_for_memory());
  }
  if (request.slot) {
    if (const std::string_view error = enter_slot(context, *request.slot); !error.empty())
      return reject(error);
  }
  if (!command.has(kFast)) Sandbox::of(lua).check_time(lua);
  parts.run_inside(outer, command, request.args, reply);
}

// The interpreter gives up whatever the request's commands have come to hold beyond their part.
void share_allowance(Sandbox& sandbox, const Call& call) {
  const std::size_t most = call.executor.options().script_memory;
  const std::size_t left = call.allowance().left_for_others(call.db.undo_bytes());
  sandbox.move_limit(std::min(most, sandbox.used_bytes() + std::min(most, left)));
}

template <bool kRaises>
int call_command(lua_State* lua) {
  constexpr std::size_t kLargestKeptBuffer = 1 << 20;
  Context& context = context_of(lua);
  Sandbox::of(lua).check_running(lua);
  context.reply.clear();
  const Options& options = context.call->executor.options();
  resp::Writer reply(context.reply, context.protocol,
                     std::min(options.script_memory, options.room_for_request));
  const std::string_view error = collect_arguments(lua, context);
  error.empty() ? dispatch(lua, context, reply) : reply.error(error);
  if (reply.overflowed() && reply.limit() < options.script_memory)
    context.call->executor.parts().stop_for_size();
  if (context.call->executor.parts().current.stopped) Sandbox::of(lua).halt();
  Sandbox::of(lua).check_running(lua);
  if (reply.overflowed()) Sandbox::of(lua).check_room(lua, SIZE_MAX);
  share_allowance(Sandbox::of(lua), *context.call);

  std::string_view encoded = context.reply.view();
  const bool failed = encoded.starts_with('-');
  push_reply(lua, encoded);
  if (context.reply.capacity() > kLargestKeptBuffer) {
    context.reply.release();
    share_allowance(Sandbox::of(lua), *context.call);
  }
  return kRaises && failed ? lua_error(lua) : 1;
}

int error_reply(lua_State* lua) {
  const bool valid = lua_gettop(lua) == 1 && lua_type(lua, 1) == LUA_TSTRING;
  std::string_view text = valid ? to_text(lua, 1) : "ERR wrong number or type of arguments";
  if (text.starts_with('-')) text.remove_prefix(1);
  text = text.substr(0, text.find_last_not_of("\r\n") + 1);
  push_tagged(lua, "err", text.find(' ') == std::string_view::npos ? fmt::format("ERR {}", text) : text);
  return 1;
}

int status_reply(lua_State* lua) {
  if (lua_gettop(lua) != 1 || lua_type(lua, 1) != LUA_TSTRING) return error_reply(lua);
  push_tagged(lua, "ok", to_text(lua, 1));
  return 1;
}

int sha1hex(lua_State* lua) {
  if (lua_gettop(lua) != 1) return raise(lua, "wrong number of arguments");
  Sandbox::of(lua).spend(lua, to_text(lua, 1).size());
  push_text(lua, sha1_hex(to_text(lua, 1)));
  return 1;
}

int log(lua_State* lua) {
  constexpr int kNotice = 2;
  constexpr std::size_t kMaxLine = 1024;
  constexpr int kMaxLinesPerRequest = 100;
  if (lua_gettop(lua) < 2) return raise(lua, "server.log() requires two arguments or more.");
  if (lua_isnumber(lua, 1) == 0) return raise(lua, "First argument must be a number (log level).");
  const lua_Integer level = lua_tointeger(lua, 1);
  if (level < 0 || level > 3) return raise(lua, "Invalid log level.");
  Executor::Parts& parts = context_of(lua).call->executor.parts();
  if (level < kNotice || ++parts.current.logged_lines > kMaxLinesPerRequest) return 0;
  std::string line;
  for (int index = 2; index <= lua_gettop(lua) && line.size() < kMaxLine; ++index) {
    line.append(index > 2 ? " " : "").append(to_text(lua, index).substr(0, kMaxLine));
  }
  parts.host.log(std::string_view(line).substr(0, kMaxLine));
  return 0;
}

int setresp(lua_State* lua) {
  if (lua_gettop(lua) != 1) return raise(lua, "server.setresp() requires one argument.");
  const lua_Integer version = lua_tointeger(lua, 1);
  if (version != 2 && version != 3) return raise(lua, "RESP version must be 2 or 3.");
  context_of(lua).protocol = static_cast<resp::Protocol>(version);
  return 0;
}

int acl_check_cmd(lua_State* lua) {
  Context& context = context_of(lua);
  if (const std::string_view error = collect_arguments(lua, context); !error.empty())
    return raise(lua, error.substr(4));
  const Executor::Parts& parts = context.call->executor.parts();
  const Command* command = parts.table.find(context.args);
  if (command == nullptr || !command->accepts(context.args.size())) {
    return raise(lua, "Invalid command passed to server.acl_check_cmd()");
  }
  lua_pushboolean(lua, parts.users.check(*context.call->session.user, *command, context.args) ? 0 : 1);
  return 1;
}

int replicate_commands(lua_State* lua) {
  lua_pushboolean(lua, 1);
  return 1;
}

constexpr int kReplicateAll = 3;

int set_repl(lua_State* lua) {
  return lua_tointeger(lua, 1) == kReplicateAll
             ? 0
             : raise(lua, "Every write is replicated: only REPL_ALL is allowed.");
}

int make_table(Sandbox& sandbox, Context& context, std::initializer_list<luaL_Reg> functions, bool strict) {
  constexpr std::pair<const char*, int> kConstants[] = {{"LOG_DEBUG", 0},
                                                        {"LOG_VERBOSE", 1},
                                                        {"LOG_NOTICE", 2},
                                                        {"LOG_WARNING", 3},
                                                        {"REPL_NONE", 0},
                                                        {"REPL_AOF", 1},
                                                        {"REPL_SLAVE", 2},
                                                        {"REPL_REPLICA", 2},
                                                        {"REPL_ALL", kReplicateAll},
                                                        {"REDIS_VERSION_NUM", kRedisVersionNumber}};
  lua_State* const lua = sandbox.state();
  lua_newtable(lua);
  for (const auto& [name, function] : functions) {
    lua_pushlightuserdata(lua, &context);
    lua_pushcclosure(lua, function, 1);
    lua_setfield(lua, -2, name);
  }
  for (const auto& [name, value] : kConstants) {
    lua_pushinteger(lua, value);
    lua_setfield(lua, -2, name);
  }
  push_text(lua, kRedisVersion);
  lua_setfield(lua, -2, "REDIS_VERSION");
  if (strict) sandbox.forbid_missing_fields();
  sandbox.freeze();
  return luaL_ref(lua, LUA_REGISTRYINDEX);
}

}  // namespace

Context& context_of(lua_State* lua) {
  return *static_cast<Context*>(lua_touserdata(lua, lua_upvalueindex(1)));
}

int raise(lua_State* lua, std::string_view why) {
  push_tagged(lua, "err", fmt::format("ERR {}", why));
  return lua_error(lua);
}

void open_server_library(Sandbox& sandbox, Context& context) {
  context.running_table = make_table(sandbox, context,
                                     {{"call", call_command<true>},
                                      {"pcall", call_command<false>},
                                      {"error_reply", error_reply},
                                      {"status_reply", status_reply},
                                      {"sha1hex", sha1hex},
                                      {"log", log},
                                      {"setresp", setresp},
                                      {"acl_check_cmd", acl_check_cmd},
                                      {"replicate_commands", replicate_commands},
                                      {"set_repl", set_repl}},
                                     false);
  context.loading_table =
      make_table(sandbox, context, {{"register_function", register_function}, {"log", log}}, true);
  expose_server_library(sandbox, context);
}

void expose_server_library(Sandbox& sandbox, const Context& context) {
  lua_State* const lua = sandbox.state();
  for (const char* name : {"redis", "server"}) {
    lua_rawgeti(lua, LUA_REGISTRYINDEX,
                context.registered != nullptr ? context.loading_table : context.running_table);
    sandbox.set_global(name);
  }
  // The last script's arguments may be another user's.
  for (const char* name : {"KEYS", "ARGV"}) {
    lua_pushnil(lua);
    sandbox.set_global(name);
  }
}

}  // namespace quorate::commands::lua
