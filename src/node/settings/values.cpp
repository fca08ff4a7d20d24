// Reading and showing each kind of value.
#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <stdexcept>

#include "base/numbers.h"
#include "base/overloaded.h"
#include "commands/arguments.h"
#include "node/memory_limits.h"
#include "node/settings/settings.h"
#include "os/socket.h"

namespace quorate::node {
namespace {

using commands::is_word;

struct Unit {
  std::string_view name;
  double factor;
};

// A number that is not negative, times the unit that follows it.
std::optional<std::uint64_t> scaled(std::string_view text, std::initializer_list<Unit> units) {
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  if (error != std::errc()) return std::nullopt;
  std::string_view suffix(end, text.end());
  if (suffix.starts_with(' ')) suffix.remove_prefix(1);
  for (const Unit& unit : units) {
    const double value = number * unit.factor;
    // A fraction must not round to 0, which often means no limit.
    if (is_word(suffix, unit.name) && (value == 0 || value >= 1) && value < 0x1p62)
      return static_cast<std::uint64_t>(value);
  }
  return std::nullopt;
}

std::optional<std::uint64_t> parse_bytes(std::string_view text) {
  const double percent = text.ends_with('%') ? static_cast<double>(memory_allowed()) / 100 : 0;
  return scaled(text, {{"", 1},
                       {"b", 1},
                       {"k", 1e3},
                       {"m", 1e6},
                       {"g", 1e9},
                       {"kb", 0x1p10},
                       {"mb", 0x1p20},
                       {"gb", 0x1p30},
                       {"tb", 0x1p40},
                       {"ki", 0x1p10},
                       {"mi", 0x1p20},
                       {"gi", 0x1p30},
                       {"ti", 0x1p40},
                       {"kib", 0x1p10},
                       {"mib", 0x1p20},
                       {"gib", 0x1p30},
                       {"tib", 0x1p40},
                       {"%", percent}});
}

std::vector<std::string_view> split(std::string_view text, std::string_view separators) {
  std::vector<std::string_view> parts;
  while (!text.empty()) {
    const std::string_view part = text.substr(0, text.find_first_of(separators));
    if (!part.empty()) parts.push_back(part);
    text.remove_prefix(std::min(text.size(), part.size() + 1));
  }
  return parts;
}

}  // namespace

void Setting::assign(Settings& settings, std::string_view value) const {
  const auto expect = [&](bool met, std::string_view what) {
    if (!met)
      throw std::runtime_error(fmt::format("{} must be {}, not '{}'", name, what, value.substr(0, 60)));
  };
  const auto among = [&](std::string_view choices) -> std::optional<std::size_t> {
    const std::vector<std::string_view> words = split(choices, "|");
    const auto found =
        std::ranges::find_if(words, [&](std::string_view word) { return is_word(value, word); });
    return found == words.end() ? std::nullopt : std::optional<std::size_t>(found - words.begin());
  };
  std::visit(
      Overloaded{[&](const Text& text) {
                   settings.*text.member = text.canonical != nullptr ? text.canonical(value) : value;
                 },
                 [&](const Choice& choice) {
                   expect(among(choice.words).has_value(), fmt::format("one of {}", choice.words));
                   choice.set(settings, *among(choice.words));
                 },
                 [&](const Count& count) {
                   std::uint64_t number = 0;
                   const auto [end, error] = std::from_chars(value.begin(), value.end(), number);
                   expect(error == std::errc() && end == value.end() && number >= count.low &&
                              number <= count.high,
                          fmt::format("a whole number from {} to {}", count.low, count.high));
                   settings.*count.member = number;
                 },
                 [&](const Bytes& bytes) {
                   if (bytes.auto_percent != 0 && is_word(value, "auto")) {
                     settings.automatic.insert(name);
                     return share_memory(settings, settings.memory_share);
                   }
                   const auto size = parse_bytes(value);
                   expect(size.has_value(), "a size such as 64mb, 2gb or 50%");
                   expect(*size >= bytes.low, fmt::format("at least {} bytes", bytes.low));
                   settings.*bytes.member = *size;
                   settings.automatic.erase(name);
                 },
                 [&](const Time& time) {
                   const auto micros =
                       scaled(value, {{"", 1e3}, {"ms", 1e3}, {"s", 1e6}, {"min", 60e6}, {"h", 3600e6}});
                   expect(micros.has_value(), "a time such as 750ms or 2s");
                   expect(Duration(*micros) >= time.low, fmt::format("at least {} ms", to_millis(time.low)));
                   settings.*time.member = Duration(*micros);
                 },
                 [&](const Switch& option) {
                   expect(among("yes|true|on|1|no|false|off|0").has_value(), "yes or no");
                   settings.*option.member = among("yes|true|on|1").has_value();
                 },
                 [&](const Addresses& list) {
                   for (const std::string_view text : split(value, ", \t")) {
                     const auto address = Address::parse_with_bus(text);
                     expect(address.has_value(), "a list of host:port");
                     (settings.*list.member).push_back(*address);
                   }
                 }},
      kind);
}

std::string Setting::show(const Settings& settings) const {
  return std::visit(
      Overloaded{
          [&](const Text& text) { return settings.*text.member; },
          [&](const Choice& choice) { return std::string(split(choice.words, "|")[choice.get(settings)]); },
          [&](const Time& time) {
            const Duration value = settings.*time.member;
            return value % 1ms == 0us
                       ? std::to_string(to_millis(value))
                       : fmt::format("{:.3f}", std::chrono::duration<double, std::milli>(value).count());
          },
          [&](const Switch& option) { return std::string(settings.*option.member ? "yes" : "no"); },
          [&](const Addresses& list) {
            std::string text;
            for (const Address& address : settings.*list.member) {
              text += (text.empty() ? "" : " ") + address.text_with_bus();
            }
            return text;
          },
          [&](const auto& number) { return std::to_string(settings.*number.member); }},
      kind);
}

std::uint64_t automatic_size(std::string_view name, std::uint64_t share) {
  constexpr std::uint64_t kLargeShare = std::uint64_t{3584} << 20;  // What a kernel may leave of 4 GiB.
  constexpr unsigned kLargeSharesPercentForData = 80;
  if (name == "maxmemory" && share >= kLargeShare) return share / 100 * kLargeSharesPercentForData;
  const auto& bytes = std::get<Setting::Bytes>(find_setting(name)->kind);
  return std::max(bytes.low, share / 100 * bytes.auto_percent);
}

void share_memory(Settings& settings, std::uint64_t share) {
  settings.memory_share = share;
  for (const std::string_view name : settings.automatic)
    settings.*std::get<Setting::Bytes>(find_setting(name)->kind).member = automatic_size(name, share);
  if (settings.automatic.contains("maxmemory"))
    settings.maxmemory = std::max(settings.maxmemory, settings.kept_maxmemory);
}

Address Settings::bound() const {
  return {bind, static_cast<std::uint16_t>(port), static_cast<std::uint16_t>(bus_port)};
}

Address Settings::announced() const {
  const auto host_or_both = [](const Address& bare) {
    return os::Endpoint::numeric(bare) ? bare : Address::parse(bare.host).value_or(bare);
  };
  Address address = host_or_both({announce, static_cast<std::uint16_t>(port)});
  address.bus_port = static_cast<std::uint16_t>(bus_port);
  if (announce_bus.empty()) return address;
  const auto only_port = parse_decimal<std::uint16_t>(announce_bus).value_or(0);
  return address.with_bus(only_port != 0 ? Address{address.host, only_port}
                                         : host_or_both({announce_bus, address.bus().port}));
}

}  // namespace quorate::node
