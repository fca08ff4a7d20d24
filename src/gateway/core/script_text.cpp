#include "gateway/core/script_text.h"

#include <algorithm>

#include "commands/arguments.h"

namespace quorate::gateway {
namespace {

constexpr std::string_view kLuaSpace = " \t\r\n";

// Takes any spaces and then one of these characters.
bool take_mark(std::string_view& text, std::string_view marks) {
  const std::size_t at = text.find_first_not_of(kLuaSpace);
  if (at == text.npos || marks.find(text[at]) == marks.npos) return false;
  text.remove_prefix(at + 1);
  return true;
}

// Whether it begins as ('get', or ("time") does.
bool spells_out_command(std::string_view arguments) {
  if (!take_mark(arguments, "(") || !take_mark(arguments, "'\"")) return false;
  arguments.remove_prefix(
      std::min(arguments.find_first_not_of("abcdefghijklmnopqrstuvwxyz_"), arguments.size()));
  return take_mark(arguments, "'\"") && take_mark(arguments, ",)");
}

}  // namespace

Publishes may_publish(std::string_view script) {
  const std::string lowered = commands::lower(script);
  const std::string_view text = lowered;
  if (text.find("publish") != text.npos) return Publishes::kYes;
  for (const std::string_view indirect : {"redis[", "server[", "loadstring"}) {
    if (text.find(indirect) != text.npos) return Publishes::kPerhaps;
  }
  for (const std::string_view call : {".call", ".pcall"}) {
    for (std::size_t at = text.find(call); at != text.npos; at = text.find(call, at + 1)) {
      if (!spells_out_command(text.substr(at + call.size()))) return Publishes::kPerhaps;
    }
  }
  return Publishes::kNo;
}

}  // namespace quorate::gateway
