#include "commands/arguments.h"

#include <absl/strings/ascii.h>
#include <fast_float/fast_float.h>

#include <cctype>
#include <cerrno>
#include <cmath>
#include <cstdio>
#include "base/numbers.h"

namespace quorate::commands {
namespace {

constexpr std::size_t kMaxNumberText = 5 << 10;
constexpr std::size_t kGlobStepsPerByte = 256;

template <typename Real>
std::optional<Real> parse_with(Real (*convert)(const char*, char**), std::string_view text) {
  if (text.empty() || text.size() >= kMaxNumberText || std::isspace(static_cast<unsigned char>(text[0]))) {
    return std::nullopt;
  }
  const std::string terminated(text);
  char* end = nullptr;
  errno = 0;
  const Real value = convert(terminated.c_str(), &end);
  const bool out_of_range = errno == ERANGE && (std::isinf(value) || value == 0);
  if (end != terminated.c_str() + text.size() || out_of_range || std::isnan(value)) return std::nullopt;
  return value;
}

// Matches one character against the element that starts at `at`, and moves past that element.
bool match_element(std::string_view pattern, std::size_t& at, char character, bool ignore_case) {
  const auto fold = [&](char c) {
    const auto byte = static_cast<unsigned char>(c);
    return ignore_case ? std::tolower(byte) : byte;
  };
  const int wanted = fold(character);
  const char first = pattern[at++];
  if (first == '?') return true;
  if (first == '\\' && at < pattern.size()) return fold(pattern[at++]) == wanted;
  if (first != '[') return fold(first) == wanted;

  const bool negated = at < pattern.size() && pattern[at] == '^';
  if (negated) ++at;
  bool found = false;
  while (at < pattern.size()) {
    const char member = pattern[at++];
    if (member == ']') break;
    if (member == '\\' && at < pattern.size()) {
      found |= pattern[at++] == character;
    } else if (at + 1 < pattern.size() && pattern[at] == '-') {
      const auto [low, high] = std::minmax({fold(member), fold(pattern[at + 1])});
      found |= wanted >= low && wanted <= high;
      at += 2;
    } else {
      found |= fold(member) == wanted;
    }
  }
  return found != negated;
}

}  // namespace

std::string lower(std::string_view text) { return absl::AsciiStrToLower(std::string(text)); }

std::optional<std::int64_t> parse_integer(std::string_view text) {
  if (text.size() > 1 && text[text[0] == '-' ? 1 : 0] == '0') return std::nullopt;
  return parse_decimal<std::int64_t>(text);
}

std::optional<double> parse_double(std::string_view text) {
  double value = 0;
  const auto [end, error] = fast_float::from_chars(text.data(), text.data() + text.size(), value);
  const bool plain = error == std::errc() && end == text.data() + text.size();
  if (plain && (std::isnormal(value) || text == "0")) return value;
  return parse_with(std::strtod, text);  // Signs, hexadecimal, infinities and the edges of the range.
}

std::optional<long double> parse_long_double(std::string_view text) { return parse_with(std::strtold, text); }

std::string format_long_double(long double value) {
  if (std::isinf(value)) return value > 0 ? "inf" : "-inf";
  char buffer[kMaxNumberText];
  std::string_view text(buffer, std::snprintf(buffer, sizeof buffer, "%.17Lf", value));
  while (text.ends_with('0')) text.remove_suffix(1);
  if (text.ends_with('.')) text.remove_suffix(1);
  return std::string(text == "-0" ? "0" : text);
}

bool glob_match(std::string_view pattern, std::string_view text, bool ignore_case) {
  // Only the last star ever needs to take more, since it can absorb whatever an earlier one could.
  std::size_t after_star = std::string_view::npos;
  std::size_t star_took_until = 0;
  std::size_t at = 0;
  const std::size_t allowed = kGlobStepsPerByte * (pattern.size() + text.size());
  for (std::size_t position = 0, steps = 0; position < text.size();) {
    if (at < pattern.size() && pattern[at] == '*') {
      after_star = ++at;
      star_took_until = position;
      if (at == pattern.size()) return true;
    } else if (at < pattern.size() && match_element(pattern, at, text[position], ignore_case)) {
      ++position;
    } else if (after_star != std::string_view::npos && (steps += at - after_star) <= allowed) {
      at = after_star;
      position = ++star_took_until;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('*', at) == std::string_view::npos;
}

}  // namespace quorate::commands
