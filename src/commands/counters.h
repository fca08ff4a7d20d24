// The arithmetic that string and hash counters share.
#pragma once

#include <charconv>
#include <cmath>
#include <optional>
#include <string>

#include "commands/call.h"

namespace quorate::commands {

// A sum of integers, with its text.
class IntegerSum {
 public:
  // Replies with an error if it returns nothing: `not_integer` if `text` is no integer.
  static std::optional<IntegerSum> of(const Call& call, std::string_view text, std::int64_t increment,
                                      std::string_view not_integer) {
    const std::optional<std::int64_t> old = parse_integer(text);
    IntegerSum sum;
    if (!old || __builtin_add_overflow(*old, increment, &sum.value_)) {
      call.fail(old ? "ERR increment or decrement would overflow" : not_integer);
      return std::nullopt;
    }
    sum.size_ = std::to_chars(sum.text_, std::end(sum.text_), sum.value_).ptr - sum.text_;
    return sum;
  }

  std::int64_t value() const { return value_; }
  std::string_view text() const { return {text_, size_}; }

 private:
  std::int64_t value_ = 0;
  std::size_t size_ = 0;
  char text_[20];
};

// The text of a sum of floats. Replies with an error if it returns nothing.
inline std::optional<std::string> float_sum(const Call& call, std::string_view text, long double increment,
                                            std::string_view not_float) {
  const std::optional<long double> old = parse_long_double(text);
  if (old && std::isfinite(*old + increment)) return format_long_double(*old + increment);
  call.fail(old ? "ERR increment would produce NaN or Infinity" : not_float);
  return std::nullopt;
}

}  // namespace quorate::commands
