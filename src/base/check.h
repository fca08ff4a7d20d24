// Assertions of our own invariants. They stay on in release builds; bad input never reaches one.
#pragma once

namespace quorate {

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace quorate

#define QUORATE_CHECK(condition)                     \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void()                                      \
       : ::quorate::check_failed(#condition, __FILE__, __LINE__))
