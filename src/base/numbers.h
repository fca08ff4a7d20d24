// Reading a number from text.
#pragma once

#include <charconv>
#include <optional>
#include <string_view>

namespace quorate {

// Nothing unless all of `text` is a decimal number in the type's range, with no plus sign or space.
template <typename Integer>
std::optional<Integer> parse_decimal(std::string_view text) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

}  // namespace quorate
