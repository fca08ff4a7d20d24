// The cmsgpack library of Redis's scripts, on msgpack-c.
#include <msgpack.h>

#include <cmath>
#include <string>

#include "commands/lua/libraries.h"

namespace quorate::commands::lua {
namespace {

constexpr int kMaxNesting = 16;  // A table deeper than this is packed as nil.
constexpr int kMaxUnpackedNesting = 1000;

class Packer {
 public:
  explicit Packer(lua_State* lua) : lua_(lua) {
    msgpack_packer_init(&packer_, &bytes_, [](void* bytes, const char* data, std::size_t size) {
      static_cast<std::string*>(bytes)->append(data, size);
      return 0;
    });
  }

  // Packs the value on top of the stack, and pops it.
  void pack(int depth) {
    const int type = lua_type(lua_, -1);
    if (type == LUA_TSTRING) {
      const std::string_view text = to_text(lua_, -1);
      Sandbox::of(lua_).check_room(lua_, bytes_.size() + text.size());
      msgpack_pack_str(&packer_, text.size());
      msgpack_pack_str_body(&packer_, text.data(), text.size());
    } else if (type == LUA_TNUMBER) {
      pack_number(lua_tonumber(lua_, -1));
    } else if (type == LUA_TBOOLEAN) {
      lua_toboolean(lua_, -1) != 0 ? msgpack_pack_true(&packer_) : msgpack_pack_false(&packer_);
    } else if (type == LUA_TTABLE && depth < kMaxNesting) {
      pack_table(depth);
    } else {
      msgpack_pack_nil(&packer_);
    }
    lua_pop(lua_, 1);
  }
  std::string_view bytes() const { return bytes_; }

 private:
  void pack_number(double number) {
    if (std::trunc(number) == number && number >= -0x1p63 && number < 0x1p63) {
      msgpack_pack_int64(&packer_, static_cast<std::int64_t>(number));
    } else if (static_cast<float>(number) == number) {
      msgpack_pack_float(&packer_, static_cast<float>(number));
    } else {
      msgpack_pack_double(&packer_, number);
    }
  }

  void pack_table(int depth) {
    luaL_checkstack(lua_, 4, "nested too deeply");
    int count = 0;
    double highest = 0;
    bool only_indexes = true;
    for (lua_pushnil(lua_); lua_next(lua_, -2) != 0; lua_pop(lua_, 1), ++count) {
      const double key = lua_type(lua_, -2) == LUA_TNUMBER ? lua_tonumber(lua_, -2) : 0;
      only_indexes &= key >= 1 && std::trunc(key) == key;
      highest = std::max(highest, key);
    }
    Sandbox::of(lua_).check_room(lua_, bytes_.size() + count);
    if (only_indexes && highest == count) {
      msgpack_pack_array(&packer_, count);
      for (int index = 1; index <= count; ++index) {
        lua_rawgeti(lua_, -1, index);
        pack(depth + 1);
      }
      return;
    }
    msgpack_pack_map(&packer_, count);
    for (lua_pushnil(lua_); lua_next(lua_, -2) != 0;) {
      lua_pushvalue(lua_, -2);
      pack(depth + 1);
      pack(depth + 1);
    }
  }

  lua_State* lua_;
  std::string bytes_;
  msgpack_packer packer_;
};

int pack(lua_State* lua) {
  const int count = lua_gettop(lua);
  if (count == 0) return luaL_argerror(lua, 0, "MessagePack pack needs input.");
  Packer packer(lua);
  for (int index = 1; index <= count; ++index) {
    lua_pushvalue(lua, index);
    packer.pack(0);
  }
  push_text(lua, packer.bytes());
  return 1;
}

void push_object(lua_State* lua, const msgpack_object& object) {
  const auto& value = object.via;
  switch (object.type) {
    case MSGPACK_OBJECT_NIL:
      return lua_pushnil(lua);
    case MSGPACK_OBJECT_BOOLEAN:
      return lua_pushboolean(lua, value.boolean ? 1 : 0);
    case MSGPACK_OBJECT_POSITIVE_INTEGER:
      return lua_pushnumber(lua, static_cast<double>(value.u64));
    case MSGPACK_OBJECT_NEGATIVE_INTEGER:
      return lua_pushnumber(lua, static_cast<double>(value.i64));
    case MSGPACK_OBJECT_FLOAT32:
    case MSGPACK_OBJECT_FLOAT64:
      return lua_pushnumber(lua, value.f64);
    case MSGPACK_OBJECT_STR:
      return push_text(lua, {value.str.ptr, value.str.size});
    case MSGPACK_OBJECT_BIN:
      return push_text(lua, {value.bin.ptr, value.bin.size});
    default:
      luaL_error(lua, "Bad data format in input.");
  }
}

// The library would build a whole tree in its own memory, 32 levels deep at most. So it reads only the
// leaves.
class Unpacker {
 public:
  Unpacker(lua_State* lua, std::string_view bytes) : lua_(lua), rest_(bytes) {
    msgpack_unpacked_init(&leaf_);
  }
  Unpacker(const Unpacker&) = delete;
  ~Unpacker() { msgpack_unpacked_destroy(&leaf_); }

  std::size_t left() const { return rest_.size(); }

  void push(int depth) {
    if (depth > kMaxUnpackedNesting) luaL_error(lua_, "Input is nested too deeply.");
    luaL_checkstack(lua_, 3, "too many return values at once; use unpack_one or unpack_limit instead.");
    Sandbox::of(lua_).spend(lua_, 16);
    require(1);
    const auto mark = static_cast<std::uint8_t>(rest_.front());
    const bool short_table = mark >= 0x80 && mark <= 0x9f;
    if (!short_table && (mark < 0xdc || mark > 0xdf)) return push_leaf();

    const bool map = short_table ? mark < 0x90 : mark >= 0xde;
    const std::size_t header = short_table ? 1 : mark % 2 == 0 ? 3 : 5;
    require(header);
    std::size_t count = short_table ? mark & 0xf : 0;
    for (const std::uint8_t byte : rest_.substr(1, header - 1)) count = count << 8 | byte;
    rest_.remove_prefix(header);
    require(count);
    lua_createtable(lua_, map ? 0 : static_cast<int>(count), map ? static_cast<int>(count) : 0);
    for (std::size_t index = 1; index <= count; ++index) {
      map ? push(depth + 1) : lua_pushnumber(lua_, static_cast<double>(index));
      push(depth + 1);
      lua_rawset(lua_, -3);
    }
  }

 private:
  void require(std::size_t bytes) const {
    if (bytes > rest_.size()) luaL_error(lua_, "Missing bytes in input.");
  }

  void push_leaf() {
    std::size_t used = 0;
    const msgpack_unpack_return status = msgpack_unpack_next(&leaf_, rest_.data(), rest_.size(), &used);
    if (status == MSGPACK_UNPACK_CONTINUE) require(SIZE_MAX);
    if (status != MSGPACK_UNPACK_SUCCESS) luaL_error(lua_, "Bad data format in input.");
    rest_.remove_prefix(used);
    push_object(lua_, leaf_.data);
  }

  lua_State* lua_;
  std::string_view rest_;
  msgpack_unpacked leaf_;
};

// Pushes up to `limit` values from `offset`, and returns the offset after them.
std::size_t push_values(lua_State* lua, std::string_view bytes, std::size_t offset, int limit) {
  Unpacker unpacker(lua, bytes.substr(offset));
  for (; unpacker.left() > 0 && limit > 0; --limit) unpacker.push(0);
  return bytes.size() - unpacker.left();
}

int unpack(lua_State* lua) {
  lua_settop(lua, 1);
  push_values(lua, check_text(lua, 1), 0, INT_MAX);
  return lua_gettop(lua) - 1;
}

// Returns the next offset, or -1 at the end, and then the values.
int unpack_some(lua_State* lua, int limit, int offset) {
  const std::string_view bytes = check_text(lua, 1);
  if (offset < 0 || limit < 0) {
    return luaL_error(lua, "Invalid request to unpack with offset of %d and limit of %d.", offset, limit);
  }
  if (static_cast<std::size_t>(offset) > bytes.size()) {
    return luaL_error(lua, "Start offset %d greater than input length %d.", offset,
                      static_cast<int>(bytes.size()));
  }
  lua_settop(lua, 1);
  const std::size_t next = push_values(lua, bytes, offset, limit);
  lua_pushnumber(lua, next == bytes.size() ? -1 : static_cast<double>(next));
  lua_insert(lua, 2);
  return lua_gettop(lua) - 1;
}

int unpack_one(lua_State* lua) { return unpack_some(lua, 1, luaL_optint(lua, 2, 0)); }
int unpack_limit(lua_State* lua) { return unpack_some(lua, luaL_checkint(lua, 2), luaL_optint(lua, 3, 0)); }

}  // namespace

void push_cmsgpack(lua_State* lua) {
  constexpr luaL_Reg kFunctions[] = {
      {"pack", pack}, {"unpack", unpack}, {"unpack_one", unpack_one}, {"unpack_limit", unpack_limit}, {}};
  lua_newtable(lua);
  luaL_register(lua, nullptr, kFunctions);
}

}  // namespace quorate::commands::lua
