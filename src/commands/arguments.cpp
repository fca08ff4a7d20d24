#include "commands/arguments.h"

#include <absl/strings/ascii.h>
#include <fast_float/fast_float.h>

#include <cctype>
#include <cerrno>
#include <cmath>
#include <cstdio>
#include <cstring>
#include "base/numbers.h"

namespace quorate::commands {
namespace {

constexpr std::size_t kMaxNumberText = 5 << 10;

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

// The part of a pattern up to its next star.
struct Run {
  // It stops early once it is too long for a text of `most` characters.
  Run(std::string_view& pattern, std::size_t most, bool folded) : ignore_case(folded), plain(!folded) {
    std::size_t end = 0;
    for (; end < pattern.size() && pattern[end] != '*' && length <= most; ++length) {
      const bool special = pattern[end] == '?' || pattern[end] == '[' || pattern[end] == '\\';
      plain &= !special;
      special ? void(match_element(pattern, end, 0, false)) : void(++end);
    }
    elements = pattern.substr(0, end);
    pattern.remove_prefix(end);
  }

  bool begins(std::string_view text) const {
    if (text.size() < length) return false;
    for (std::size_t at = 0, position = 0; position < length; ++position) {
      if (!match_element(elements, at, text[position], ignore_case)) return false;
    }
    return true;
  }

  // Removes the text up to the end of the first match, if there is one.
  bool pass(std::string_view& text) const {
    if (plain && length != 0 && length <= text.size()) {
      const void* found = memmem(text.data(), text.size(), elements.data(), length);
      if (found == nullptr) return false;
      text.remove_prefix(static_cast<const char*>(found) - text.data());
    }
    while (text.size() >= length && !begins(text)) text.remove_prefix(1);
    if (text.size() < length) return false;
    text.remove_prefix(length);
    return true;
  }

  bool ignore_case;
  bool plain;
  std::string_view elements;
  std::size_t length = 0;  // Of the text that it matches.
};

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

// The first run must begin the text and the last must end it. Each of the others takes its first match.
bool glob_match(std::string_view pattern, std::string_view text, bool ignore_case) {
  const Run first(pattern, text.size(), ignore_case);
  if (!first.begins(text)) return false;
  text.remove_prefix(first.length);
  while (!pattern.empty()) {
    pattern.remove_prefix(1);
    const Run run(pattern, text.size(), ignore_case);
    if (pattern.empty()) return run.begins(text.substr(text.size() - std::min(run.length, text.size())));
    if (!run.pass(text)) return false;
  }
  return text.empty();
}

bool glob_may_begin(std::string_view pattern, std::string_view prefix) {
  std::size_t at = 0;
  for (const char character : prefix) {
    if (at == pattern.size()) return false;
    if (pattern[at] == '*') return true;
    if (!match_element(pattern, at, character, false)) return false;
  }
  return true;
}

bool is_costly_glob(std::string_view pattern, bool ignore_case) {
  constexpr std::size_t kLongestRun = 256;
  for (bool first = true; !pattern.empty(); first = false) {
    const Run run(pattern, SIZE_MAX, ignore_case);
    if (pattern.empty()) break;
    if (!first && !run.plain && run.elements.size() > kLongestRun) return true;
    pattern.remove_prefix(1);
  }
  return false;
}

}  // namespace quorate::commands
