// Hands a script's text to Lua's compiler. Stock Lua 5.1 refuses [[ within a long string or comment, which
// Valkey allows. So the brackets of such a string become [=[ and ]=], with as many signs as it takes.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace quorate::commands::lua {

class SourceReader {
 public:
  explicit SourceReader(std::string_view source) : rest_(source) {}

  // The next piece, which is valid until the next call. It is empty only at the end.
  std::string_view next();

 private:
  std::string_view rest_;  // It begins outside any string or comment.
  std::string signs_;
  std::vector<std::string_view> pieces_;  // Those that come before the rest, in reverse.
};

}  // namespace quorate::commands::lua
