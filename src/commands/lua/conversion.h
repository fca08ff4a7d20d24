// Between replies and Lua values, by Redis's rules.
#pragma once

#include "commands/lua/sandbox.h"
#include "resp/writer.h"

namespace quorate::commands::lua {

// Pushes the reply at the start of `encoded`, and removes it from there.
void push_reply(lua_State* lua, std::string_view& encoded);
// Pushes {[name] = text}, the form of errors ("err") and statuses ("ok").
void push_tagged(lua_State* lua, const char* name, std::string_view text);
// Pushes a field of the table on top of the stack, if it has this type.
bool push_field(lua_State* lua, const char* name, int type);

// Writes the value on top of the stack, and pops it. `script_protocol` decides what a boolean means.
void write_value(lua_State* lua, resp::Protocol script_protocol, resp::Writer& reply);

}  // namespace quorate::commands::lua
