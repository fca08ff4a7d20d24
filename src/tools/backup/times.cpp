#include "tools/backup/times.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
#include <fmt/core.h>

#include <ctime>
#include <optional>
#include <regex>
#include <set>
#include <stdexcept>

namespace quorate::tools {
namespace {

constexpr std::size_t kLongestTyped = 100;
constexpr Millis kLongestSpan = Millis{3650} * 86'400'000;

// In lower case, with the odd spaces and dashes that come with pasted text made plain.
std::string plain(std::string_view typed) {
  const std::string text = absl::StrReplaceAll(
      std::string(typed.substr(0, kLongestTyped)),
      {{"\u00a0", " "}, {"\u202f", " "}, {"\u2212", "-"}, {"\u2011", "-"}, {"\ufeff", ""}, {"\"", ""}});
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace(text));
}

std::optional<Millis> span_in(std::string text) {
  static const std::regex kPart(
      R"((\d{1,9}(?:\.\d+)?) *(?:(ms|milliseconds?)|(seconds?|secs?|s)|(minutes?|mins?|m)|(hours?|hrs?|h)|(days?|d)|(weeks?|w)) *)");
  constexpr double kUnits[] = {1, 1e3, 60e3, 3600e3, 86400e3, 7 * 86400e3};
  double total = 0;
  do {
    std::smatch part;
    if (!std::regex_search(text, part, kPart, std::regex_constants::match_continuous)) return std::nullopt;
    for (std::size_t unit = 0; unit < std::size(kUnits); ++unit) {
      if (part[unit + 2].matched) total += std::stod(part[1]) * kUnits[unit];
    }
    text = part.suffix();
  } while (!text.empty());
  return total <= kLongestSpan ? std::optional(static_cast<Millis>(total)) : std::nullopt;
}

// "25" after a decimal point is 250.
Millis thousandths(const std::string& digits) { return std::stoi((digits + "000").substr(0, 3)); }

// The C library is asked, so that TZ means what it does to `date`. Abseil takes a rule such as JST-9 for UTC.
std::int64_t local_offset_at(std::time_t time) {
  std::tm local{};
  ::tzset();
  ::localtime_r(&time, &local);
  return local.tm_gmtoff;
}

// The seconds by which this machine's clocks were ahead of UTC when they showed that time.
std::int64_t local_offset_for(std::time_t shown) {
  constexpr std::time_t kDay = 86'400;
  std::set<std::int64_t> offsets{local_offset_at(shown - kDay), local_offset_at(shown + kDay)};
  std::erase_if(offsets, [&](std::int64_t offset) { return local_offset_at(shown - offset) != offset; });
  if (offsets.size() == 1) return *offsets.begin();
  throw std::invalid_argument(
      "this machine's clocks changed around that time, so add Z or an offset such as +01:00");
}

std::optional<Millis> date_and_time_in(const std::string& text) {
  static const std::regex kTime(
      R"((\d{4})[-/]?(\d\d)[-/]?(\d\d)(?:[t_]|,? +)(\d\d?):?(\d\d)(?::?(\d\d)(?:[.,](\d+))?)?)"
      R"( *(z|utc|gmt)? *(?:([+-])(\d\d?)(?::?([0-5]\d))?(?: +[a-z]{3,5})?)?)");
  std::smatch parts;
  if (!std::regex_match(text, parts, kTime)) return std::nullopt;
  const auto number = [&](int index) { return parts[index].matched ? std::stoi(parts[index]) : 0; };
  const absl::CivilSecond civil(number(1), number(2), number(3), number(4), number(5), number(6));
  if (civil.month() != number(2) || civil.day() != number(3) || civil.hour() != number(4) ||
      civil.minute() != number(5) || number(10) > 14)
    return std::nullopt;
  const int offset = (parts[9] == '-' ? -60 : 60) * (60 * number(10) + number(11));
  const bool local = !parts[8].matched && !parts[9].matched;
  const std::time_t shown = civil - absl::CivilSecond();
  return 1000 * (shown - (local ? local_offset_for(shown) : offset)) + thousandths(parts[7]);
}

}  // namespace

std::string shown_time(Millis time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(time), absl::UTCTimeZone());
}

Millis parse_span(std::string_view typed) {
  if (const std::optional<Millis> span = span_in(plain(typed))) return *span;
  throw std::invalid_argument(
      fmt::format("expected a span of up to ten years such as 90s, 6h or 2d, not '{:.100}'", typed));
}

Millis parse_time(std::string_view typed, Millis now) {
  static const std::regex kSince1970(R"(@?(?:(\d{10})(?:\.(\d+))?|(\d{13})))");
  const std::string text = plain(typed);
  std::optional<Millis> time;
  if (std::smatch parts; std::regex_match(text, parts, kSince1970)) {
    time = parts[3].matched ? std::stoll(parts[3]) : std::stoll(parts[1]) * 1000 + thousandths(parts[2]);
  } else if (text.ends_with("ago")) {
    if (const std::optional<Millis> span = span_in(text.substr(0, text.size() - 3))) time = now - *span;
  } else {
    time = date_and_time_in(text);
  }
  if (time) return *time;
  throw std::invalid_argument(
      fmt::format("expected a time such as {}, '2027-01-06 13:00 +01:00' or '10 minutes ago', not '{:.100}'",
                  shown_time(now), typed));
}

}  // namespace quorate::tools
