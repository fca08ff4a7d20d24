// The struct library of Redis's scripts: packs numbers and strings by a format such as ">I2c0".
#include <algorithm>
#include <bit>
#include <cctype>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "commands/lua/libraries.h"

namespace quorate::commands::lua {
namespace {

struct Field {
  enum Kind { kSigned, kUnsigned, kReal, kPadding, kCharacters, kTerminated };
  Kind kind;
  std::size_t size;  // Zero if the data decides it.
};

// Reads the format in argument 1.
class Format {
 public:
  explicit Format(lua_State* lua) : lua_(lua), rest_(check_text(lua, 1)) {
    Sandbox::of(lua).spend(lua, rest_.size());
  }

  std::optional<Field> next() {
    while (!rest_.empty()) {
      const char letter = rest_.front();
      rest_.remove_prefix(1);
      if (letter == '<' || letter == '>') {
        big_endian_ = letter == '>';
      } else if (letter == '!') {
        alignment_ = take_number(8);
        if (!std::has_single_bit(alignment_)) {
          luaL_error(lua_, "alignment %d is not a power of 2", static_cast<int>(alignment_));
        }
      } else if (letter != ' ') {
        return field(letter);
      }
    }
    return std::nullopt;
  }

  std::size_t padding(const Field& field, std::size_t offset) const {
    const std::size_t unit = field.kind >= Field::kPadding ? 1 : std::min(field.size, alignment_);
    return unit <= 1 ? 0 : (unit - offset % unit) % unit;
  }
  // Turns a number's bytes from little-endian to the format's order, or back.
  void reorder(std::string& bytes) const {
    if (big_endian_) std::ranges::reverse(bytes);
  }

 private:
  static constexpr std::size_t kMaxIntegerSize = 32;

  Field field(char letter) {
    const Field::Kind integer =
        std::islower(static_cast<unsigned char>(letter)) != 0 ? Field::kSigned : Field::kUnsigned;
    if (letter == 'b' || letter == 'B') return {integer, 1};
    if (letter == 'h' || letter == 'H') return {integer, 2};
    if (letter == 'l' || letter == 'L' || letter == 'T') return {integer, 8};
    if (letter == 'f' || letter == 'd') return {Field::kReal, letter == 'f' ? sizeof(float) : sizeof(double)};
    if (letter == 'x') return {Field::kPadding, 1};
    if (letter == 'c') return {Field::kCharacters, take_number(1)};
    if (letter == 's') return {Field::kTerminated, 0};
    if (letter != 'i' && letter != 'I') {
      luaL_argerror(lua_, 1, lua_pushfstring(lua_, "invalid format option '%c'", letter));
    }
    const std::size_t size = take_number(4);
    if (size == 0 || size > kMaxIntegerSize)
      luaL_error(lua_, "integral size %d is not from 1 to 32", static_cast<int>(size));
    return {integer, size};
  }

  std::size_t take_number(std::size_t otherwise) {
    std::optional<std::size_t> number;
    for (; !rest_.empty() && rest_.front() >= '0' && rest_.front() <= '9'; rest_.remove_prefix(1)) {
      number = number.value_or(0) * 10 + (rest_.front() - '0');
      if (*number > INT_MAX) luaL_error(lua_, "integral size overflow");
    }
    return number.value_or(otherwise);
  }

  lua_State* lua_;
  std::string_view rest_;
  bool big_endian_ = false;
  std::size_t alignment_ = 1;
};

std::string number_bytes(const Field& field, double number) {
  std::string bytes;
  ByteWriter out(bytes);
  if (field.kind == Field::kReal) {
    field.size == sizeof(float) ? out.fixed(static_cast<float>(number)) : out.fixed(number);
  } else if (number < 0) {
    out.fixed(static_cast<std::int64_t>(std::max(number, -0x1p63)));
  } else {
    out.fixed(number < 0x1p64 ? static_cast<std::uint64_t>(number) : UINT64_MAX);
  }
  bytes.resize(field.size, number < 0 ? '\xff' : '\0');
  return bytes;
}

double number_from(const Field& field, std::string bytes) {
  if (field.kind == Field::kReal) {
    return field.size == sizeof(float) ? load<float>(bytes.data()) : load<double>(bytes.data());
  }
  const bool negative = field.kind == Field::kSigned && (bytes.back() & 0x80) != 0;
  bytes.resize(8, negative ? '\xff' : '\0');
  return negative ? static_cast<double>(load<std::int64_t>(bytes.data()))
                  : static_cast<double>(load<std::uint64_t>(bytes.data()));
}

int pack_struct(lua_State* lua) {
  Format format(lua);
  std::string packed;
  int argument = 1;
  while (const auto field = format.next()) {
    packed.append(format.padding(*field, packed.size()), '\0');
    if (field->kind == Field::kPadding) {
      packed.push_back('\0');
    } else if (field->kind < Field::kPadding) {
      std::string bytes = number_bytes(*field, luaL_checknumber(lua, ++argument));
      format.reorder(bytes);
      packed += bytes;
    } else {
      const std::string_view text = check_text(lua, ++argument);
      luaL_argcheck(lua, text.size() >= field->size, argument, "string too short");
      Sandbox::of(lua).check_room(lua, packed.size() + text.size());
      packed += field->size == 0 ? text : text.substr(0, field->size);
      if (field->kind == Field::kTerminated) packed.push_back('\0');
    }
  }
  push_text(lua, packed);
  return 1;
}

// How many bytes the field takes at the start of `rest`. "c0" takes its size from the value before it.
std::size_t size_in_data(lua_State* lua, const Field& field, std::string_view rest) {
  if (field.kind == Field::kTerminated) {
    if (rest.find('\0') == std::string_view::npos) luaL_error(lua, "unfinished string in data");
    return rest.find('\0') + 1;
  }
  if (field.size != 0) return field.size;
  if (lua_gettop(lua) == 2 || lua_isnumber(lua, -1) == 0)
    luaL_error(lua, "format 'c0' needs a previous size");
  const auto size = static_cast<std::size_t>(lua_tointeger(lua, -1));
  lua_pop(lua, 1);
  return size;
}

int unpack_struct(lua_State* lua) {
  Format format(lua);
  const std::string_view data = check_text(lua, 2);
  luaL_argcheck(lua, luaL_optinteger(lua, 3, 1) > 0, 3, "offset must be 1 or greater");
  std::size_t offset = luaL_optinteger(lua, 3, 1) - 1;
  lua_settop(lua, 2);
  while (const auto field = format.next()) {
    luaL_checkstack(lua, 2, "too many results");
    offset += format.padding(*field, offset);
    luaL_argcheck(lua, offset <= data.size(), 2, "data string too short");
    const std::size_t size = size_in_data(lua, *field, data.substr(offset));
    luaL_argcheck(lua, size <= data.size() - offset, 2, "data string too short");
    if (field->kind < Field::kPadding) {
      std::string bytes(data.substr(offset, size));
      format.reorder(bytes);
      lua_pushnumber(lua, number_from(*field, std::move(bytes)));
    } else if (field->kind != Field::kPadding) {
      push_text(lua, data.substr(offset, field->kind == Field::kTerminated ? size - 1 : size));
    }
    offset += size;
  }
  lua_pushnumber(lua, static_cast<double>(offset + 1));
  return lua_gettop(lua) - 2;
}

int size(lua_State* lua) {
  Format format(lua);
  std::size_t total = 0;
  while (const auto field = format.next()) {
    luaL_argcheck(lua, field->size != 0, 1, "options 'c0' - 's' have undefined sizes");
    total += format.padding(*field, total) + field->size;
  }
  lua_pushnumber(lua, static_cast<double>(total));
  return 1;
}

}  // namespace

void push_struct(lua_State* lua) {
  constexpr luaL_Reg kFunctions[] = {{"pack", pack_struct}, {"unpack", unpack_struct}, {"size", size}, {}};
  lua_newtable(lua);
  luaL_register(lua, nullptr, kFunctions);
}

}  // namespace quorate::commands::lua
