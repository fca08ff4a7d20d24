// What a library's code calls while it loads: server.register_function.
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "commands/lua/server_library.h"

namespace quorate::commands::lua {
namespace {

std::uint32_t read_flags(lua_State* lua) {
  if (!lua_istable(lua, -1)) {
    raise(lua, "flags argument to server.register_function must be a table representing function flags");
  }
  std::uint32_t flags = 0;
  for (int index = 1; lua_rawgeti(lua, -1, index), !lua_isnil(lua, -1); ++index, lua_pop(lua, 1)) {
    const std::uint32_t flag = flag_named(lower(to_text(lua, -1)));
    if (flag == 0) raise(lua, "unknown flag given");
    flags |= flag;
  }
  lua_pop(lua, 1);
  return flags;
}

// Turns register_function's table of named arguments into the name and the callback, as arguments 1 and 2.
void read_named_arguments(lua_State* lua, Registered& function) {
  if (!lua_istable(lua, 1)) {
    raise(lua, "calling server.register_function with a single argument is only applicable to Lua table");
  }
  lua_settop(lua, 3);
  for (lua_pushnil(lua); lua_next(lua, 1) != 0; lua_pop(lua, 1)) {
    const std::string_view name = lua_type(lua, -2) == LUA_TSTRING ? to_text(lua, -2) : "";
    const auto expect = [&](bool right, std::string_view type) {
      if (!right)
        raise(lua, fmt::format("{} argument given to server.register_function must be a {}", name, type));
    };
    if (is_word(name, "function_name") || is_word(name, "callback")) {
      const bool callback = is_word(name, "callback");
      expect(callback ? lua_isfunction(lua, -1) : lua_isstring(lua, -1) != 0,
             callback ? "function" : "string");
      lua_pushvalue(lua, -1);
      lua_replace(lua, callback ? 3 : 2);
    } else if (is_word(name, "description")) {
      expect(lua_isstring(lua, -1) != 0, "string");
      function.description = to_text(lua, -1).substr(0, 4096);
    } else if (is_word(name, "flags")) {
      function.program.flags = read_flags(lua);
    } else {
      raise(lua, "unknown argument given to server.register_function");
    }
  }
  lua_remove(lua, 1);
  if (lua_isnil(lua, 1)) raise(lua, "server.register_function must get a function name argument");
  if (lua_isnil(lua, 2)) raise(lua, "server.register_function must get a callback argument");
}

}  // namespace

int register_function(lua_State* lua) {
  constexpr std::size_t kMaxFunctions = 4096;
  std::vector<Registered>* const registered = context_of(lua).registered;
  if (registered == nullptr)
    return raise(lua, "server.register_function can only be called on FUNCTION LOAD command");
  if (lua_gettop(lua) < 1 || lua_gettop(lua) > 2)
    return raise(lua, "wrong number of arguments to server.register_function");
  Registered function{.program = {.declares_flags = true, .is_function = true}};
  if (lua_gettop(lua) == 1) read_named_arguments(lua, function);
  if (lua_isstring(lua, 1) == 0)
    return raise(lua, "first argument to server.register_function must be a string");
  if (!lua_isfunction(lua, 2))
    return raise(lua, "second argument to server.register_function must be a function");
  if (!is_library_name(to_text(lua, 1))) {
    return raise(lua,
                 "Function names can only contain letters, numbers, or underscores(_) and must be at least "
                 "one character long");
  }
  function.name = to_text(lua, 1);
  const std::string lower_case = lower(function.name);
  if (std::ranges::any_of(*registered,
                          [&](const Registered& other) { return is_word(other.name, lower_case); })) {
    return raise(lua, "Function already exists in the library");
  }
  if (registered->size() == kMaxFunctions) return raise(lua, "Too many functions in the library");
  function.program.reference = luaL_ref(lua, LUA_REGISTRYINDEX);
  registered->push_back(std::move(function));
  return 0;
}

std::uint32_t flag_named(std::string_view name) {
  const auto* found = std::ranges::find(kFlagNames, name);
  return found == kFlagNames.end() ? 0 : 1 << (found - kFlagNames.begin());
}

bool is_library_name(std::string_view name) {
  constexpr std::size_t kLongest = 256;
  return !name.empty() && name.size() <= kLongest &&
         std::ranges::all_of(name, [](char c) { return absl::ascii_isalnum(c) || c == '_'; });
}

}  // namespace quorate::commands::lua
