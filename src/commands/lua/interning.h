// Replaces the function by which Lua 5.1 interns a string. Lua's own hashes about 32 bytes of a long string,
// so records that differ only in a number all collide, and reading n of them takes n * n steps.
#pragma once

#include "commands/lua/sandbox.h"

namespace quorate::commands::lua {

// Aborts unless the Lua library lays out its state as the replacement expects.
void check_interning(lua_State* lua);

}  // namespace quorate::commands::lua
