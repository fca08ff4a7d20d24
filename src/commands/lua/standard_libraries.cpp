// Chooses from Lua's own libraries, and guards the functions that could run for long, overflow or get around
// a read-only table.
#include <algorithm>
#include <cmath>
#include <cstdint>
#include <random>

#include "commands/lua/libraries.h"

extern "C" int luaopen_bit(lua_State* lua);

namespace quorate::commands::lua {
namespace {

// As call_original, but with no call of its own, for an original that has no upvalues.
int run_original(lua_State* lua) { return lua_tocfunction(lua, lua_upvalueindex(1))(lua); }

int guard_modification(lua_State* lua) {
  if (Sandbox::is_frozen(lua, 1)) luaL_error(lua, "Attempt to modify a readonly table");
  return run_original(lua);
}

int guard_insert(lua_State* lua) {
  if (lua_gettop(lua) == 3) {
    luaL_argcheck(lua, luaL_checkint(lua, 2) >= 0, 2, "position out of bounds");
    Sandbox::of(lua).spend(lua, lua_objlen(lua, 1));
  }
  return guard_modification(lua);
}

// Redis draws from the generator of lrand48, and scripts rely on the numbers that follow a seed. This is the
// state in which Redis starts it.
thread_local std::linear_congruential_engine<std::uint64_t, 0x5deece66d, 11, 1ULL << 48> generator(
    0x1234abcd330e);

int draw_random(lua_State* lua) {
  const double fraction = static_cast<double>((generator() >> 17) % INT32_MAX) / INT32_MAX;
  const int count = lua_gettop(lua);
  if (count == 0) return lua_pushnumber(lua, fraction), 1;
  if (count > 2) return luaL_error(lua, "wrong number of arguments");
  const double low = count == 2 ? luaL_checkint(lua, 1) : 1;
  const double high = luaL_checkint(lua, count);
  luaL_argcheck(lua, low <= high, count, "interval is empty");
  lua_pushnumber(lua, low + std::floor(fraction * (high - low + 1)));
  return 1;
}

int seed_random(lua_State* lua) {
  generator.seed(std::uint64_t{static_cast<std::uint32_t>(luaL_checkint(lua, 1))} << 16 | 0x330e);
  return 0;
}

int guard_table_walk(lua_State* lua) {
  Sandbox::of(lua).spend(lua, lua_objlen(lua, 1));
  return run_original(lua);
}

int guard_unpack(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  const std::int64_t first = luaL_optint(lua, 2, 1);
  const std::int64_t last = luaL_optint(lua, 3, static_cast<int>(lua_objlen(lua, 1)));
  if (last - first >= LUAI_MAXCSTACK) luaL_error(lua, "too many results to unpack");
  return run_original(lua);
}

// Its upvalue is a library function to compare with, or nil.
int compare_within_limits(lua_State* lua) {
  Sandbox::of(lua).spend(lua, 16 + (lua_type(lua, 1) == LUA_TSTRING ? lua_objlen(lua, 1) : 0));
  if (!lua_isnil(lua, lua_upvalueindex(1))) return call_original(lua);
  lua_pushboolean(lua, lua_lessthan(lua, 1, 2));
  return 1;
}

int guard_sort(lua_State* lua) {
  lua_settop(lua, 2);
  if (lua_isnil(lua, 2) || lua_iscfunction(lua, 2) != 0) lua_pushcclosure(lua, compare_within_limits, 1);
  return run_original(lua);
}

int guard_rep(lua_State* lua) {
  Sandbox::of(lua).check_room(lua, check_text(lua, 1).size() * std::max(luaL_checkint(lua, 2), 0));
  if (lua_objlen(lua, 1) != 0) return run_original(lua);
  lua_settop(lua, 1);
  return 1;
}

int guard_tohex(lua_State* lua) {
  if (lua_gettop(lua) >= 2) {
    lua_pushnumber(lua, std::max(-8.0, std::min(8.0, luaL_checknumber(lua, 2))));
    lua_replace(lua, 2);
  }
  return run_original(lua);
}

int guard_collectgarbage(lua_State* lua) {
  const std::string_view option = luaL_optstring(lua, 1, "collect");
  if (option != "collect" && option != "count" && option != "step") Sandbox::of(lua).spoil();
  Sandbox::of(lua).check_time(lua);
  return run_original(lua);
}

// As in Redis, pcall turns a command's error, which is a table, into its text.
int guard_pcall(lua_State* lua) {
  const int results = run_original(lua);
  if (lua_toboolean(lua, 1) == 0 && lua_istable(lua, 2)) {
    lua_pushliteral(lua, "err");
    lua_rawget(lua, 2);
    lua_isstring(lua, -1) != 0 ? lua_replace(lua, 2) : lua_pop(lua, 1);
  }
  return results;
}

// A read-only view has no members of its own, so it is walked through a copy of what it shows.
int guard_pairs(lua_State* lua) {
  if (Sandbox::is_frozen(lua, 1)) {
    lua_settop(lua, 1);
    luaL_getmetafield(lua, 1, "__index");
    lua_newtable(lua);
    lua_replace(lua, 1);
    for (lua_pushnil(lua); lua_next(lua, 2) != 0;) {
      lua_pushvalue(lua, -2);
      lua_insert(lua, -2);
      lua_rawset(lua, 1);
    }
  }
  return call_original(lua);
}

// Only tables have metatables that belong to a script.
int guard_getmetatable(lua_State* lua) {
  luaL_checkany(lua, 1);
  if (lua_istable(lua, 1)) return run_original(lua);
  lua_pushnil(lua);
  return 1;
}

int guard_resume(lua_State* lua) {
  luaL_argcheck(lua, lua_isthread(lua, 1), 1, "coroutine expected");
  return Sandbox::of(lua).resume(lua, lua_tothread(lua, 1), lua_tocfunction(lua, lua_upvalueindex(1)));
}

// Its upvalues are the coroutine, where Lua's own function looks for it, and that function.
int resume_wrapped(lua_State* lua) {
  return Sandbox::of(lua).resume(lua, lua_tothread(lua, lua_upvalueindex(1)),
                                 lua_tocfunction(lua, lua_upvalueindex(2)));
}

int guard_wrap(lua_State* lua) {
  run_original(lua);
  lua_getupvalue(lua, -1, 1);
  lua_insert(lua, -2);
  lua_pushcclosure(lua, resume_wrapped, 2);
  return 1;
}

int call_within_limits(lua_State* lua) {
  Sandbox::of(lua).check_time(lua);
  return call_original(lua);
}

// No instruction runs between two calls of a library function.
int guard_foreach(lua_State* lua) {
  lua_settop(lua, 2);
  if (lua_iscfunction(lua, 2) != 0) lua_pushcclosure(lua, call_within_limits, 1);
  return run_original(lua);
}

int load_string(lua_State* lua) {
  if (load_source(lua, check_text(lua, 1), luaL_optstring(lua, 2, lua_tostring(lua, 1))) == 0) return 1;
  lua_pushnil(lua);
  lua_insert(lua, -2);
  return 2;
}

struct Guard {
  const char* library;
  const char* function;
  lua_CFunction guard;
};

constexpr Guard kGuards[] = {
    {"math", "random", draw_random},
    {"math", "randomseed", seed_random},
    {"_G", "rawset", guard_modification},
    {"_G", "setmetatable", guard_modification},
    {"_G", "getmetatable", guard_getmetatable},
    {"_G", "pairs", guard_pairs},
    {"_G", "unpack", guard_unpack},
    {"_G", "pcall", guard_pcall},
    {"_G", "collectgarbage", guard_collectgarbage},
    {"_G", "loadstring", load_string},
    {"coroutine", "resume", guard_resume},
    {"coroutine", "wrap", guard_wrap},
    {"table", "insert", guard_insert},
    {"table", "remove", guard_table_walk},
    {"table", "concat", guard_table_walk},
    {"table", "maxn", guard_table_walk},
    {"table", "sort", guard_sort},
    {"table", "foreach", guard_foreach},
    {"table", "foreachi", guard_foreach},
    {"string", "rep", guard_rep},
    {"bit", "tohex", guard_tohex},
};

constexpr const char* kPlainGlobals[] = {
    "_VERSION",   "assert",       "collectgarbage", "error",    "gcinfo",   "getmetatable", "ipairs",
    "loadstring", "next",         "pairs",          "pcall",    "rawequal", "rawget",       "rawset",
    "select",     "setmetatable", "tonumber",       "tostring", "type",     "unpack",       "xpcall"};

}  // namespace

void guard_function(lua_State* lua, const char* name, lua_CFunction guard) {
  lua_getfield(lua, -1, name);
  lua_pushcclosure(lua, guard, 1);
  lua_setfield(lua, -2, name);
}

int call_original(lua_State* lua) {
  lua_pushvalue(lua, lua_upvalueindex(1));
  lua_insert(lua, 1);
  lua_call(lua, lua_gettop(lua) - 1, LUA_MULTRET);
  return lua_gettop(lua);
}

void open_standard_libraries(Sandbox& sandbox) {
  lua_State* const lua = sandbox.state();
  for (const lua_CFunction open :
       {luaopen_base, luaopen_table, luaopen_string, luaopen_math, luaopen_os, luaopen_bit}) {
    lua_pushcfunction(lua, open);
    lua_call(lua, 0, 0);
  }
  for (const auto& [library, function, guard] : kGuards) {
    lua_getglobal(lua, library);
    guard_function(lua, function, guard);
    lua_pop(lua, 1);
  }
  lua_getglobal(lua, "string");
  add_pattern_functions(lua);

  // Of os, only the clock.
  lua_newtable(lua);
  lua_getglobal(lua, "os");
  lua_getfield(lua, -1, "clock");
  lua_setfield(lua, -3, "clock");
  lua_pop(lua, 1);
  lua_setglobal(lua, "os");
  lua_settop(lua, 0);

  for (const char* name : kPlainGlobals) {
    lua_getglobal(lua, name);
    sandbox.set_global(name);
  }
  for (const char* name : {"bit", "coroutine", "math", "os", "string", "table"}) {
    lua_getglobal(lua, name);
    sandbox.freeze();
    sandbox.set_global(name);
  }
}

}  // namespace quorate::commands::lua
