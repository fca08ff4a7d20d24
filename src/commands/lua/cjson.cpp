// lua-cjson, with guards: it allocates outside the interpreter, so its work is measured before it starts.
#include <algorithm>

#include "commands/lua/libraries.h"

extern "C" int luaopen_cjson(lua_State* lua);

namespace quorate::commands::lua {
namespace {

constexpr int kMaxDepth = 1000;

// Adds roughly the encoded size of the value on top of the stack. A table counts each time it is mentioned.
void measure(lua_State* lua, int depth, std::size_t& bytes) {
  constexpr std::size_t kPerValue = 32;
  constexpr std::size_t kPerCharacter = 2;
  bytes += kPerValue + (lua_type(lua, -1) == LUA_TSTRING ? kPerCharacter * lua_objlen(lua, -1) : 0);
  if (!lua_istable(lua, -1)) return;
  if (depth > kMaxDepth) luaL_error(lua, "Cannot serialise, excessive nesting (%d)", depth);
  luaL_checkstack(lua, 3, "nested too deeply");
  for (lua_pushnil(lua); lua_next(lua, -2) != 0;) {
    measure(lua, depth + 1, bytes);
    lua_pop(lua, 1);
    if (!lua_istable(lua, -1)) measure(lua, depth + 1, bytes);
  }
  Sandbox::of(lua).check_room(lua, bytes);
}

int guard_encode(lua_State* lua) {
  constexpr std::size_t kLargestKeptBuffer = 4 << 20;
  std::size_t bytes = 0;
  if (lua_gettop(lua) == 1) measure(lua, 1, bytes);
  if (bytes > kLargestKeptBuffer) Sandbox::of(lua).spoil();
  return call_original(lua);
}

int guard_decode(lua_State* lua) {
  constexpr std::size_t kPerValue = 64;
  const std::string_view json = check_text(lua, 1);
  const std::size_t values =
      std::ranges::count_if(json, [](char c) { return c == ',' || c == ':' || c == '[' || c == '{'; });
  Sandbox& sandbox = Sandbox::of(lua);
  sandbox.check_room(lua, 2 * json.size() + kPerValue * values);
  lua_pushvalue(lua, lua_upvalueindex(1));
  lua_insert(lua, 1);
  sandbox.set_limited(false);
  const int status = lua_pcall(lua, lua_gettop(lua) - 1, 1, 0);
  sandbox.set_limited(true);
  return status == 0 ? 1 : lua_error(lua);
}

// A setting lasts for one script.
int guard_setting(lua_State* lua) {
  for (int index = 1; index <= lua_gettop(lua); ++index) {
    luaL_argcheck(lua, lua_isnumber(lua, index) == 0 || lua_tonumber(lua, index) <= kMaxDepth, index,
                  "too large");
    Sandbox::of(lua).spoil();
  }
  return call_original(lua);
}

// The buffer is always kept, because the library would leak a private one if the script were stopped.
int ignore_setting(lua_State* /*lua*/) { return 0; }

// With no ratio, one large index would be padded with billions of nulls.
int guard_sparse_setting(lua_State* lua) {
  luaL_argcheck(lua, luaL_optint(lua, 2, 1) > 0, 2, "must be positive");
  return guard_setting(lua);
}

}  // namespace

void push_cjson(lua_State* lua) {
  lua_pushcfunction(lua, luaopen_cjson);
  lua_call(lua, 0, 1);
  guard_function(lua, "encode", guard_encode);
  guard_function(lua, "decode", guard_decode);
  guard_function(lua, "encode_keep_buffer", ignore_setting);
  guard_function(lua, "encode_sparse_array", guard_sparse_setting);
  for (const char* name : {"encode_max_depth", "decode_max_depth", "encode_number_precision",
                           "encode_invalid_numbers", "decode_invalid_numbers"}) {
    guard_function(lua, name, guard_setting);
  }
  lua_pushnil(lua);
  lua_setfield(lua, -2, "new");
}

}  // namespace quorate::commands::lua
