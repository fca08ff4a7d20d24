#include "commands/lua/source_reader.h"

#include <algorithm>
#include <utility>

namespace quorate::commands::lua {
namespace {

constexpr std::size_t kNone = std::string_view::npos;

std::size_t end_of_quoted(std::string_view text, std::size_t quote) {
  std::size_t at = quote + 1;
  while (at < text.size() && text[at] != text[quote]) at += text[at] == '\\' ? 2 : 1;
  return at + 1;
}

// What the first long string or comment that Lua would refuse has between its brackets. Empty if none.
std::string_view first_refused(std::string_view text) {
  for (std::size_t at = 0; (at = text.find_first_of("\"'-[", at)) != kNone;) {
    if (text[at] == '"' || text[at] == '\'') {
      at = end_of_quoted(text, at);
      continue;
    }
    const bool comment = text.substr(at).starts_with("--");
    if (comment) at += 2;
    const std::size_t second = text.substr(at).starts_with('[') ? text.find_first_not_of('=', at + 1) : kNone;
    if (second == kNone || text[second] != '[') {
      at = comment ? text.find_first_of("\r\n", at) : at + 1;
      continue;
    }
    const std::string closing = ']' + std::string(second - at - 1, '=') + ']';
    const std::size_t end = text.find(closing, second);
    if (end == kNone) break;
    const std::string_view inside = text.substr(second + 1, end - second - 1);
    if (closing == "]]" && inside.find("[[") != kNone) return inside;
    at = end + closing.size();
  }
  return {};
}

std::size_t longest_run_of_signs(std::string_view text) {
  std::size_t longest = 0, run = 0;
  for (const char each : text) {
    run = each == '=' ? run + 1 : 0;
    longest = std::max(longest, run);
  }
  return longest;
}

}  // namespace

std::string_view SourceReader::next() {
  if (pieces_.empty()) {
    const std::string_view inside = first_refused(rest_);
    if (inside.empty()) return std::exchange(rest_, {});
    signs_.assign(longest_run_of_signs(inside) + 1, '=');
    const std::string_view before = rest_.substr(0, inside.data() - rest_.data() - 1);
    const std::string_view bracketed = rest_.substr(before.size(), inside.size() + 2);
    pieces_ = {signs_, bracketed, signs_, before};
    rest_.remove_prefix(before.size() + bracketed.size());
  }
  const std::string_view piece = pieces_.back();
  pieces_.pop_back();
  return piece;
}

}  // namespace quorate::commands::lua
