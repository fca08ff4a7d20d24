// Lua's string patterns. The interpreter's own matcher can run for years on a short pattern and overflow the
// stack on a long one, with no way to interrupt it; this one counts its steps and its depth.
#include <algorithm>
#include <array>
#include <cctype>

#include "commands/lua/libraries.h"

namespace quorate::commands::lua {
namespace {

constexpr std::size_t kNoMatch = std::string_view::npos;

// Whether `c` is in the class that a percent sign and `letter` name.
bool in_class(unsigned char c, unsigned char letter) {
  constexpr std::string_view kLetters = "acdlpsuwxz";
  constexpr int (*kTests[])(int) = {
      isalpha, iscntrl, isdigit, islower,  ispunct,
      isspace, isupper, isalnum, isxdigit, [](int byte) { return byte == 0 ? 1 : 0; }};
  const std::size_t known = kLetters.find(static_cast<char>(std::tolower(letter)));
  if (known == std::string_view::npos) return c == letter;
  return (kTests[known](c) != 0) == (std::islower(letter) != 0);
}

// `set` is what stands between the brackets.
bool in_set(unsigned char c, std::string_view set) {
  const bool negated = set.starts_with('^');
  for (std::size_t i = negated ? 1 : 0; i < set.size(); ++i) {
    const auto member = static_cast<unsigned char>(set[i]);
    if (member == '%' && i + 1 < set.size()) {
      if (in_class(c, set[++i])) return !negated;
    } else if (i + 2 < set.size() && set[i + 1] == '-') {
      i += 2;
      if (member <= c && c <= static_cast<unsigned char>(set[i])) return !negated;
    } else if (member == c) {
      return !negated;
    }
  }
  return negated;
}

class Matcher {
 public:
  Matcher(lua_State* lua, std::string_view subject, std::string_view pattern, bool may_anchor)
      : lua_(lua),
        sandbox_(Sandbox::of(lua)),
        subject_(subject),
        anchored_(may_anchor && pattern.starts_with('^')),
        pattern_(pattern.substr(anchored_ ? 1 : 0)) {}

  // Finds the first match that starts at `from` or later.
  bool search(std::size_t from) {
    for (begin = from; begin <= subject_.size(); ++begin) {
      capture_count_ = 0;
      end = match(begin, pattern_, 0);
      if (end != kNoMatch || anchored_) return end != kNoMatch;
    }
    return false;
  }
  bool anchored() const { return anchored_; }
  int capture_count() const { return capture_count_; }

  // The whole match stands in for capture 0 of a pattern that has none.
  void push_capture(int index) const {
    if (index == 0 && capture_count_ == 0) return push_text(lua_, subject_.substr(begin, end - begin));
    if (index >= capture_count_) luaL_error(lua_, "invalid capture index");
    const Capture& capture = captures_[index];
    if (capture.size == kOpen) luaL_error(lua_, "unfinished capture");
    if (capture.size == kPosition) return lua_pushinteger(lua_, static_cast<lua_Integer>(capture.start + 1));
    push_text(lua_, subject_.substr(capture.start, capture.size));
  }
  int push_captures() const {
    const int count = std::max(capture_count_, 1);
    luaL_checkstack(lua_, count, "too many captures");
    for (int index = 0; index < count; ++index) push_capture(index);
    return count;
  }

  std::size_t begin = 0;
  std::size_t end = 0;

 private:
  static constexpr int kMaxDepth = 200;
  static constexpr std::size_t kOpen = SIZE_MAX;
  static constexpr std::size_t kPosition = SIZE_MAX - 1;
  struct Capture {
    std::size_t start;
    std::size_t size;
  };

  // Removes one character, class or set from the pattern.
  std::string_view take_item(std::string_view& pattern) const {
    std::size_t size = pattern[0] == '%' ? 2 : 1;
    if (pattern[0] == '[') {
      if (pattern.starts_with("[^")) ++size;
      do {  // Its first member may be a bracket.
        size += size < pattern.size() && pattern[size] == '%' ? 2 : 1;
      } while (size < pattern.size() && pattern[size] != ']');
      ++size;
    }
    if (size > pattern.size()) {
      luaL_error(lua_, "malformed pattern (%s)", pattern[0] == '[' ? "missing ']'" : "ends with '%'");
    }
    const std::string_view item = pattern.substr(0, size);
    pattern.remove_prefix(size);
    return item;
  }

  bool accepts(std::string_view item, std::size_t at) const {
    sandbox_.spend(lua_, item.size());
    if (at >= subject_.size()) return false;
    if (item.size() == 1) return item[0] == '.' || item[0] == subject_[at];
    return item[0] == '%' ? in_class(subject_[at], item[1])
                          : in_set(subject_[at], item.substr(1, item.size() - 2));
  }

  // Each of the following returns where its match ends, or kNoMatch.

  std::size_t match(std::size_t at, std::string_view pattern, int depth) {
    if (depth > kMaxDepth) luaL_error(lua_, "pattern too complex");
    while (!pattern.empty() && at != kNoMatch) {
      if (pattern[0] == '(') return open_capture(at, pattern, depth + 1);
      if (pattern[0] == ')') return close_capture(at, pattern.substr(1), depth + 1);
      if (pattern == "$") return at == subject_.size() ? at : kNoMatch;
      const std::string_view item = take_item(pattern);
      if (item == "%b") {
        at = balanced(at, pattern);
      } else if (item == "%f") {
        at = frontier(at, pattern);
      } else if (item[0] == '%' && item[1] >= '0' && item[1] <= '9') {
        at = back_reference(at, item[1] - '1');
      } else if (!pattern.empty() && std::string_view("?*+-").find(pattern[0]) != std::string_view::npos) {
        return repeated(at, item, pattern[0], pattern.substr(1), depth + 1);
      } else {
        at = accepts(item, at) ? at + 1 : kNoMatch;
      }
    }
    return at;
  }

  std::size_t repeated(std::size_t at, std::string_view item, char how, std::string_view rest, int depth) {
    if (how == '-') {
      for (;; ++at) {
        const std::size_t found = match(at, rest, depth);
        if (found != kNoMatch || !accepts(item, at)) return found;
      }
    }
    std::size_t taken = 0;
    while ((how != '?' || taken == 0) && accepts(item, at + taken)) ++taken;
    for (std::size_t tries = how == '+' ? taken : taken + 1; tries > 0; --tries, --taken) {
      if (const std::size_t found = match(at + taken, rest, depth); found != kNoMatch) return found;
    }
    return kNoMatch;
  }

  std::size_t open_capture(std::size_t at, std::string_view pattern, int depth) {
    if (capture_count_ == LUA_MAXCAPTURES) luaL_error(lua_, "too many captures");
    const bool position = pattern.starts_with("()");
    captures_[capture_count_++] = {at, position ? kPosition : kOpen};
    const std::size_t found = match(at, pattern.substr(position ? 2 : 1), depth);
    if (found == kNoMatch) --capture_count_;
    return found;
  }

  std::size_t close_capture(std::size_t at, std::string_view rest, int depth) {
    int index = capture_count_ - 1;
    while (index >= 0 && captures_[index].size != kOpen) --index;
    if (index < 0) luaL_error(lua_, "invalid pattern capture");
    captures_[index].size = at - captures_[index].start;
    const std::size_t found = match(at, rest, depth);
    if (found == kNoMatch) captures_[index].size = kOpen;
    return found;
  }

  std::size_t balanced(std::size_t at, std::string_view& pattern) const {
    if (pattern.size() < 2) luaL_error(lua_, "unbalanced pattern");
    const char open = pattern[0];
    const char close = pattern[1];
    pattern.remove_prefix(2);
    if (at >= subject_.size() || subject_[at] != open) return kNoMatch;
    for (std::size_t unclosed = 1; ++at < subject_.size();) {
      sandbox_.spend(lua_, 1);
      if (subject_[at] == close) {
        if (--unclosed == 0) return at + 1;
      } else if (subject_[at] == open) {
        ++unclosed;
      }
    }
    return kNoMatch;
  }

  std::size_t frontier(std::size_t at, std::string_view& pattern) const {
    if (!pattern.starts_with('[')) luaL_error(lua_, "missing '[' after '%%f' in pattern");
    const std::string_view item = take_item(pattern);
    const std::string_view set = item.substr(1, item.size() - 2);
    sandbox_.spend(lua_, item.size());
    const bool inside_before = in_set(at == 0 ? '\0' : subject_[at - 1], set);
    return !inside_before && in_set(at < subject_.size() ? subject_[at] : '\0', set) ? at : kNoMatch;
  }

  std::size_t back_reference(std::size_t at, int index) const {
    if (index < 0 || index >= capture_count_ || captures_[index].size == kOpen) {
      luaL_error(lua_, "invalid capture index");
    }
    if (captures_[index].size == kPosition) return kNoMatch;
    const std::string_view text = subject_.substr(captures_[index].start, captures_[index].size);
    sandbox_.spend(lua_, text.size() + 1);
    return subject_.substr(at).starts_with(text) ? at + text.size() : kNoMatch;
  }

  lua_State* lua_;
  Sandbox& sandbox_;
  std::string_view subject_;
  bool anchored_;
  std::string_view pattern_;
  std::array<Capture, LUA_MAXCAPTURES> captures_;
  int capture_count_ = 0;
};

// Argument 3 counts from 1, or from the end if it is negative.
std::size_t start_offset(lua_State* lua, std::string_view subject) {
  const auto size = static_cast<lua_Integer>(subject.size());
  const lua_Integer position = luaL_optinteger(lua, 3, 1);
  return std::clamp<lua_Integer>(position < 0 ? size + position : position - 1, 0, size);
}

int push_nil(lua_State* lua) {
  lua_pushnil(lua);
  return 1;
}

int push_span(lua_State* lua, std::size_t begin, std::size_t end) {
  lua_pushinteger(lua, static_cast<lua_Integer>(begin + 1));
  lua_pushinteger(lua, static_cast<lua_Integer>(end));
  return 2;
}

int find(lua_State* lua) {
  const std::string_view subject = check_text(lua, 1);
  const std::string_view pattern = check_text(lua, 2);
  const std::size_t from = start_offset(lua, subject);
  if (lua_toboolean(lua, 4) != 0 || pattern.find_first_of("^$*+?.([%-") == std::string_view::npos) {
    Sandbox::of(lua).spend(lua, subject.size());
    const void* found = memmem(subject.data() + from, subject.size() - from, pattern.data(), pattern.size());
    if (found == nullptr) return push_nil(lua);
    const std::size_t begin = static_cast<const char*>(found) - subject.data();
    return push_span(lua, begin, begin + pattern.size());
  }
  Matcher matcher(lua, subject, pattern, true);
  if (!matcher.search(from)) return push_nil(lua);
  push_span(lua, matcher.begin, matcher.end);
  return 2 + (matcher.capture_count() == 0 ? 0 : matcher.push_captures());
}

int match(lua_State* lua) {
  const std::string_view subject = check_text(lua, 1);
  Matcher matcher(lua, subject, check_text(lua, 2), true);
  return matcher.search(start_offset(lua, subject)) ? matcher.push_captures() : push_nil(lua);
}

// Its upvalues are the subject, the pattern and where to go on.
int next_match(lua_State* lua) {
  Matcher matcher(lua, to_text(lua, lua_upvalueindex(1)), to_text(lua, lua_upvalueindex(2)), false);
  if (!matcher.search(lua_tointeger(lua, lua_upvalueindex(3)))) return 0;
  lua_pushinteger(lua, static_cast<lua_Integer>(std::max(matcher.end, matcher.begin + 1)));
  lua_replace(lua, lua_upvalueindex(3));
  return matcher.push_captures();
}

int gmatch(lua_State* lua) {
  check_text(lua, 1);
  check_text(lua, 2);
  lua_settop(lua, 2);
  lua_pushinteger(lua, 0);
  lua_pushcclosure(lua, next_match, 3);
  return 1;
}

void add_text(luaL_Buffer& out, std::string_view text) { luaL_addlstring(&out, text.data(), text.size()); }

void add_template(lua_State* lua, const Matcher& matcher, std::string_view matched, luaL_Buffer& out) {
  const std::string_view text = to_text(lua, 3);
  Sandbox::of(lua).spend(lua, text.size());
  for (std::size_t i = 0; i < text.size(); ++i) {
    if (text[i] != '%' || ++i == text.size() || text[i] < '0' || text[i] > '9') {
      luaL_addchar(&out, i < text.size() ? text[i] : '%');
    } else if (text[i] == '0') {
      add_text(out, matched);
    } else {
      matcher.push_capture(text[i] - '1');
      luaL_addvalue(&out);
    }
  }
}

void add_replacement(lua_State* lua, const Matcher& matcher, std::string_view matched, luaL_Buffer& out) {
  if (lua_isstring(lua, 3) != 0) return add_template(lua, matcher, matched, out);
  if (lua_istable(lua, 3)) {
    matcher.push_capture(0);
    lua_gettable(lua, 3);
  } else {
    lua_pushvalue(lua, 3);
    lua_call(lua, matcher.push_captures(), 1);
  }
  if (lua_toboolean(lua, -1) == 0) {
    lua_pop(lua, 1);
    return add_text(out, matched);
  }
  if (lua_isstring(lua, -1) == 0) luaL_error(lua, "invalid replacement value (a %s)", luaL_typename(lua, -1));
  luaL_addvalue(&out);
}

int gsub(lua_State* lua) {
  const std::string_view subject = check_text(lua, 1);
  Matcher matcher(lua, subject, check_text(lua, 2), true);
  luaL_argcheck(lua, lua_isstring(lua, 3) || lua_istable(lua, 3) || lua_isfunction(lua, 3), 3,
                "string/function/table expected");
  const lua_Integer limit =
      std::min<lua_Integer>(luaL_optinteger(lua, 4, INT_MAX), matcher.anchored() ? 1 : INT_MAX);
  luaL_Buffer out;
  luaL_buffinit(lua, &out);
  std::size_t copied = 0;
  lua_Integer count = 0;
  for (std::size_t from = 0; count < limit && matcher.search(from); ++count) {
    Sandbox::of(lua).spend(lua, 16);
    add_text(out, subject.substr(copied, matcher.begin - copied));
    add_replacement(lua, matcher, subject.substr(matcher.begin, matcher.end - matcher.begin), out);
    copied = matcher.end;
    from = std::max(matcher.end, matcher.begin + 1);
  }
  add_text(out, subject.substr(copied));
  luaL_pushresult(&out);
  lua_pushinteger(lua, count);
  return 2;
}

}  // namespace

void add_pattern_functions(lua_State* lua) {
  constexpr luaL_Reg kFunctions[] = {{"find", find},    {"match", match}, {"gmatch", gmatch},
                                     {"gfind", gmatch}, {"gsub", gsub},   {}};
  luaL_register(lua, nullptr, kFunctions);
}

}  // namespace quorate::commands::lua
