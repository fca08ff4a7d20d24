// Reading arguments by Redis's rules, and the error texts that several families share.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace quorate::commands {

inline constexpr std::string_view kSyntaxError = "ERR syntax error";
inline constexpr std::string_view kWrongType =
    "WRONGTYPE Operation against a key holding the wrong kind of value";
inline constexpr std::string_view kNotInteger = "ERR value is not an integer or out of range";
inline constexpr std::string_view kNotFloat = "ERR value is not a valid float";
inline constexpr std::string_view kNotPositive = "ERR value is out of range, must be positive";
inline constexpr std::string_view kNoSuchKey = "ERR no such key";

// Whether `text` is `lower_case` in any case.
inline bool is_word(std::string_view text, std::string_view lower_case) {
  if (text.size() != lower_case.size()) return false;
  for (std::size_t i = 0; i < text.size(); ++i) {
    const char c = text[i];
    if ((c >= 'A' && c <= 'Z' ? c + ('a' - 'A') : c) != lower_case[i]) return false;
  }
  return true;
}

std::string lower(std::string_view text);

// Canonical decimals only: no plus sign, spaces, leading zeros or "-0".
std::optional<std::int64_t> parse_integer(std::string_view text);
// What strtod takes, "inf" included, but no NaN, leading space, or overflow or underflow to zero.
std::optional<double> parse_double(std::string_view text);
std::optional<long double> parse_long_double(std::string_view text);
// As INCRBYFLOAT stores and GEOPOS shows: 17 decimals, less trailing zeros.
std::string format_long_double(long double value);

// Glob matching with *, ?, [a-z], [^a] and backslash. It is exact, and takes linear time unless the pattern
// is costly.
bool glob_match(std::string_view pattern, std::string_view text, bool ignore_case = false);
// Whether the pattern could match some text that begins with this prefix.
bool glob_may_begin(std::string_view pattern, std::string_view prefix);
// Whether matching could take the product of the two lengths. Commands that search data refuse such a
// pattern.
bool is_costly_glob(std::string_view pattern, bool ignore_case = false);
inline constexpr std::string_view kCostlyGlob =
    "ERR The pattern has a part between two stars that is over 256 bytes long and is not plain text";

}  // namespace quorate::commands
