#include "commands/lua/conversion.h"

#include <algorithm>
#include <cmath>

#include "commands/arguments.h"
#include "resp/reply.h"

namespace quorate::commands::lua {
namespace {

using resp::Type;

// Replaces the value on top of the stack with {[name] = value}.
void tag(lua_State* lua, const char* name) {
  lua_createtable(lua, 0, 1);
  lua_insert(lua, -2);
  lua_setfield(lua, -2, name);
}

void push_aggregate(lua_State* lua, const resp::Token& token, std::string_view& encoded) {
  luaL_checkstack(lua, 5, "reply nested too deeply");
  const int count = static_cast<int>(token.integer);
  if (token.type != Type::kMap && token.type != Type::kSet) {
    lua_createtable(lua, count, 0);
    for (int index = 1; index <= count; ++index) {
      push_reply(lua, encoded);
      lua_rawseti(lua, -2, index);
    }
    return;
  }
  const bool map = token.type == Type::kMap;
  lua_newtable(lua);
  for (int left = map ? count / 2 : count; left > 0; --left) {
    push_reply(lua, encoded);
    map ? push_reply(lua, encoded) : lua_pushboolean(lua, 1);
    lua_rawset(lua, -3);
  }
  tag(lua, map ? "map" : "set");
}

class ValueWriter {
 public:
  ValueWriter(lua_State* lua, resp::Protocol script_protocol, resp::Writer& reply)
      : lua_(lua), script_protocol_(script_protocol), reply_(reply) {}

  void write(int depth) {
    switch (lua_type(lua_, -1)) {
      case LUA_TSTRING:
        reply_.bulk(to_text(lua_, -1));
        break;
      case LUA_TNUMBER:
        write_number(lua_tonumber(lua_, -1));
        break;
      case LUA_TBOOLEAN:
        write_boolean(lua_toboolean(lua_, -1) != 0);
        break;
      case LUA_TTABLE: {
        const int top = lua_gettop(lua_);
        write_table(depth + 1);
        lua_settop(lua_, top);
        break;
      }
      default:
        reply_.null();
    }
    lua_pop(lua_, 1);
  }

 private:
  void write_number(double number) {
    reply_.integer(std::abs(number) < 0x1p63 ? static_cast<std::int64_t>(number) : INT64_MIN);
  }

  void write_boolean(bool value) {
    if (script_protocol_ == resp::Protocol::kResp3) return reply_.boolean(value);
    value ? reply_.integer(1) : reply_.null();
  }

  void write_table(int depth) {
    if (depth >= resp::kMaxReplyDepth || lua_checkstack(lua_, 6) == 0) {
      return reply_.error("ERR reached lua stack limit");
    }
    Sandbox::of(lua_).spend(lua_, 64 + lua_objlen(lua_, -1));
    if (is_short_array()) return write_array(depth);
    if (push_field(lua_, "err", LUA_TSTRING)) return reply_.error(to_text(lua_, -1));
    if (push_field(lua_, "ok", LUA_TSTRING)) return reply_.simple(to_text(lua_, -1));
    if (push_field(lua_, "double", LUA_TNUMBER)) return reply_.real(lua_tonumber(lua_, -1));
    if (push_field(lua_, "big_number", LUA_TSTRING)) return write_big_number(std::string(to_text(lua_, -1)));
    if (push_field(lua_, "verbatim_string", LUA_TTABLE)) return write_verbatim();
    if (push_field(lua_, "map", LUA_TTABLE)) return write_members(true, depth);
    if (push_field(lua_, "set", LUA_TTABLE)) return write_members(false, depth);
    write_array(depth);
  }

  // The usual reply, which is quicker to walk than to search for each special field.
  bool is_short_array() {
    constexpr int kLongest = 8;
    lua_pushnil(lua_);
    for (int seen = 0; lua_next(lua_, -2) != 0; lua_pop(lua_, 1)) {
      if (++seen > kLongest || lua_type(lua_, -2) != LUA_TNUMBER) {
        lua_pop(lua_, 2);
        return false;
      }
    }
    return true;
  }

  void write_array(int depth) {
    int count = 0;  // An array ends at its first nil.
    for (; lua_rawgeti(lua_, -1, count + 1), !lua_isnil(lua_, -1); lua_pop(lua_, 1)) ++count;
    lua_pop(lua_, 1);
    reply_.array(count);
    for (int index = 1; index <= count && !reply_.overflowed(); ++index) {
      lua_rawgeti(lua_, -1, index);
      write(depth);
    }
  }

  void write_big_number(std::string digits) {
    std::ranges::replace_if(
        digits, [](char c) { return c == '\r' || c == '\n'; }, ' ');
    reply_.big_number(digits);
  }

  void write_verbatim() {
    if (!push_field(lua_, "format", LUA_TSTRING)) return reply_.array(0);
    lua_pushvalue(lua_, -2);
    if (!push_field(lua_, "string", LUA_TSTRING)) return reply_.array(0);
    reply_.verbatim(to_text(lua_, -1), to_text(lua_, -3));
  }

  void write_members(bool with_values, int depth) {
    std::size_t count = 0;
    for (lua_pushnil(lua_); lua_next(lua_, -2) != 0; lua_pop(lua_, 1)) ++count;
    Sandbox::of(lua_).spend(lua_, count);
    with_values ? reply_.map(count) : reply_.set(count);
    for (lua_pushnil(lua_); !reply_.overflowed() && lua_next(lua_, -2) != 0;) {
      lua_pushvalue(lua_, -2);
      write(depth);
      with_values ? write(depth) : lua_pop(lua_, 1);
    }
  }

  lua_State* lua_;
  resp::Protocol script_protocol_;
  resp::Writer& reply_;
};

}  // namespace

void push_tagged(lua_State* lua, const char* name, std::string_view text) {
  push_text(lua, text);
  tag(lua, name);
}

bool push_field(lua_State* lua, const char* name, int type) {
  lua_pushstring(lua, name);
  lua_rawget(lua, -2);
  if (lua_type(lua, -1) == type) return true;
  lua_pop(lua, 1);
  return false;
}

void push_reply(lua_State* lua, std::string_view& encoded) {
  const bool resp3_null = encoded.starts_with('_');
  resp::Token token;
  resp::read_token(encoded, token);
  switch (token.type) {
    case Type::kBulk:
      return push_text(lua, token.text);
    case Type::kInteger:
      return lua_pushnumber(lua, static_cast<double>(token.integer));
    case Type::kNull:
      return resp3_null ? lua_pushnil(lua) : lua_pushboolean(lua, 0);
    case Type::kBoolean:
      return lua_pushboolean(lua, static_cast<int>(token.integer));
    case Type::kSimple:
      return push_tagged(lua, "ok", token.text);
    case Type::kError:
      return push_tagged(lua, "err", token.text);
    case Type::kBigNumber:
      return push_tagged(lua, "big_number", token.text);
    case Type::kDouble:
      lua_pushnumber(lua, parse_double(token.text).value_or(NAN));
      return tag(lua, "double");
    case Type::kVerbatim:
      push_tagged(lua, "format", token.text.substr(0, 3));
      push_text(lua, token.text.substr(4));
      lua_setfield(lua, -2, "string");
      return tag(lua, "verbatim_string");
    default:
      return push_aggregate(lua, token, encoded);
  }
}

void write_value(lua_State* lua, resp::Protocol script_protocol, resp::Writer& reply) {
  ValueWriter(lua, script_protocol, reply).write(0);
}

}  // namespace quorate::commands::lua
