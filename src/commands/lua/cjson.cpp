// lua-cjson, with guards: it allocates outside the interpreter, so its work is measured before it starts.
#include <algorithm>
#include <cmath>

#include "commands/lua/libraries.h"

extern "C" int luaopen_cjson(lua_State* lua);

namespace quorate::commands::lua {
namespace {

constexpr int kMaxDepth = 1000;

// Adds up roughly the memory that encoding a value takes. A table counts each time it is mentioned.
struct Measure {
  static constexpr std::size_t kPerValue = 32;
  static constexpr std::size_t kPerGap = 2 * (sizeof "null," - 1);

  // For the value on top of the stack.
  void add(int depth) {
    bytes += kPerValue;
    if (lua_type(lua, -1) == LUA_TSTRING) add_string(to_text(lua, -1));
    if (lua_istable(lua, -1)) add_table(depth);
  }

  void add_string(std::string_view text) {
    constexpr std::size_t kLong = 1 << 10;
    const auto is_control = [](unsigned char c) { return c < ' ' || c == 0x7f; };
    bytes += 2 * text.size() + 4 * std::ranges::count_if(text, is_control);
    if (text.size() >= kLong) Sandbox::of(lua).check_room(lua, bytes);
  }

  void add_table(int depth) {
    if (depth > kMaxDepth) luaL_error(lua, "Cannot serialise, excessive nesting (%d)", depth);
    luaL_checkstack(lua, 3, "nested too deeply");
    double count = 0, highest = 0;
    for (lua_pushnil(lua); lua_next(lua, -2) != 0; ++count) {
      add(depth + 1);
      lua_pop(lua, 1);
      if (!lua_istable(lua, -1)) add(depth + 1);
      highest = std::max(highest, lua_type(lua, -1) == LUA_TNUMBER ? lua_tonumber(lua, -1) : INFINITY);
    }
    if (highest > count && highest <= std::max(count * sparse_ratio, safe_index))
      bytes += kPerGap * static_cast<std::size_t>(highest - count);
    Sandbox::of(lua).check_room(lua, bytes);
  }

  lua_State* lua;
  // An array within either of these two has its gaps filled.
  double sparse_ratio, safe_index;
  std::size_t bytes = 0;
};

// Its second upvalue is the library's encode_sparse_array.
int guard_encode(lua_State* lua) {
  constexpr std::size_t kLargestKeptBuffer = 4 << 20;
  lua_pushvalue(lua, lua_upvalueindex(2));
  lua_call(lua, 0, 3);
  Measure measure{lua, lua_tonumber(lua, -2), lua_tonumber(lua, -1)};
  lua_pop(lua, 3);
  if (lua_gettop(lua) == 1) measure.add(1);
  if (measure.bytes > kLargestKeptBuffer) Sandbox::of(lua).spoil();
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
  lua_getfield(lua, -1, "encode");
  lua_getfield(lua, -2, "encode_sparse_array");
  lua_pushcclosure(lua, guard_encode, 2);
  lua_setfield(lua, -2, "encode");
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
