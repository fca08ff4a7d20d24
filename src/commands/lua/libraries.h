// The libraries that scripts can use.
#pragma once

#include "commands/lua/sandbox.h"

namespace quorate::commands::lua {

// The safe part of Lua's own libraries, and bit, as globals.
void open_standard_libraries(Sandbox& sandbox);
// Replaces find, match, gmatch and gsub in the table on top of the stack with ones that can be interrupted.
void add_pattern_functions(lua_State* lua);

// Each pushes its library's table.
void push_cjson(lua_State* lua);
void push_cmsgpack(lua_State* lua);
void push_struct(lua_State* lua);

// Replaces a function of the table on top of the stack with `guard`, whose first upvalue is the original.
void guard_function(lua_State* lua, const char* name, lua_CFunction guard);
// From a guard: runs the original on the guard's own arguments.
int call_original(lua_State* lua);

}  // namespace quorate::commands::lua
