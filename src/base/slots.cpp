#include "base/slots.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <stdexcept>

#include "base/numbers.h"

namespace quorate {
namespace {

// kCrcTables[n][byte] is the CRC of that byte followed by n zeros.
constexpr auto kCrcTables = [] {
  std::array<std::array<std::uint16_t, 256>, 8> tables{};
  for (unsigned byte = 0; byte < 256; ++byte) {
    unsigned crc = byte << 8;
    for (auto& table : tables) {
      for (int bit = 0; bit < 8; ++bit) crc = (crc << 1) ^ ((crc & 0x8000) != 0 ? 0x1021 : 0);
      table[byte] = static_cast<std::uint16_t>(crc);
    }
  }
  return tables;
}();

// Takes kSize bytes with lookups that do not wait for each other.
template <std::size_t kSize>
unsigned extend_crc(unsigned crc, std::string_view& bytes) {
  const auto* byte = reinterpret_cast<const std::uint8_t*>(bytes.data());
  bytes.remove_prefix(kSize);
  const unsigned first = kCrcTables[kSize - 1][byte[0] ^ (crc >> 8)];
  if constexpr (kSize == 1) {
    return first ^ ((crc << 8) & 0xffff);
  } else {
    unsigned rest = 0;
#pragma GCC unroll 8
    for (std::size_t i = 2; i < kSize; ++i) rest ^= kCrcTables[kSize - 1 - i][byte[i]];
    return rest ^ first ^ kCrcTables[kSize - 2][byte[1] ^ (crc & 0xff)];
  }
}

}  // namespace

Slot key_slot(std::string_view key) {
  if (const std::size_t open = key.find('{'); open != std::string_view::npos) {
    const std::size_t close = key.find('}', open);
    if (close != std::string_view::npos && close > open + 1) key = key.substr(open + 1, close - open - 1);
  }
  unsigned crc = 0;
  while (key.size() >= 8) crc = extend_crc<8>(crc, key);
  if (key.size() >= 4) crc = extend_crc<4>(crc, key);
  if (key.size() >= 2) crc = extend_crc<2>(crc, key);
  if (!key.empty()) crc = extend_crc<1>(crc, key);
  return crc % kSlotCount;
}

std::size_t SlotSet::size() const {
  std::size_t count = 0;
  for (const SlotRange range : ranges_) count += range.last - range.first + 1;
  return count;
}

bool SlotSet::contains(Slot slot) const {
  const auto range = std::ranges::lower_bound(ranges_, slot, {}, &SlotRange::last);
  return range != ranges_.end() && range->first <= slot;
}

std::optional<Slot> SlotSet::first_from(Slot slot) const {
  const auto range = std::ranges::lower_bound(ranges_, slot, {}, &SlotRange::last);
  return range == ranges_.end() ? std::nullopt : std::optional(std::max(range->first, slot));
}

SlotSet SlotSet::coarsened(std::size_t most_ranges) const {
  if (ranges_.size() <= most_ranges) return *this;
  const SlotSet span(ranges_.front().first, ranges_.back().last);
  SlotSet gaps = span - *this;
  std::ranges::stable_sort(gaps.ranges_, std::greater(), [](SlotRange gap) { return gap.last - gap.first; });
  gaps.ranges_.resize(most_ranges - 1);
  std::ranges::sort(gaps.ranges_, {}, &SlotRange::first);
  return span - gaps;
}

std::string SlotSet::text() const {
  std::string text;
  for (const SlotRange range : ranges_) {
    if (!text.empty()) text += ',';
    text += std::to_string(range.first);
    if (range.last != range.first) text += '-' + std::to_string(range.last);
  }
  return text;
}

bool SlotSet::valid() const {
  int lowest = 0;
  for (const SlotRange range : ranges_) {
    if (range.first < lowest || range.last < range.first || range.last >= kSlotCount) return false;
    lowest = range.last + 2;
  }
  return true;
}

SlotSet operator|(const SlotSet& left, const SlotSet& right) {
  std::vector<SlotRange> sorted;
  std::ranges::merge(left.ranges_, right.ranges_, std::back_inserter(sorted), {}, &SlotRange::first,
                     &SlotRange::first);
  SlotSet both;
  for (const SlotRange range : sorted) {
    if (!both.empty() && range.first <= both.ranges_.back().last + 1) {
      both.ranges_.back().last = std::max(both.ranges_.back().last, range.last);
    } else {
      both.ranges_.push_back(range);
    }
  }
  return both;
}

SlotSet operator-(const SlotSet& left, const SlotSet& right) {
  SlotSet rest;
  for (const SlotRange range : left.ranges_) {
    Slot first = range.first;
    auto cut = std::ranges::lower_bound(right.ranges_, first, {}, &SlotRange::last);
    for (; cut != right.ranges_.end() && cut->first <= range.last; ++cut) {
      if (cut->first > first) rest.ranges_.push_back({first, static_cast<Slot>(cut->first - 1)});
      first = cut->last + 1;
    }
    if (first <= range.last) rest.ranges_.push_back({first, range.last});
  }
  return rest;
}

SlotSet parse_slots(std::string_view text) {
  SlotSet slots;
  for (std::string_view rest = text; !rest.empty();) {
    const std::string_view range = rest.substr(0, rest.find(','));
    rest.remove_prefix(std::min(rest.size(), range.size() + 1));
    const std::size_t dash = range.find('-');
    const auto first = parse_decimal<Slot>(range.substr(0, dash));
    const auto last = dash == range.npos ? first : parse_decimal<Slot>(range.substr(dash + 1));
    if (!first || !last || *first > *last || *last >= kSlotCount) {
      throw std::invalid_argument("expected slots from 0 to 16383, as in 0-99,200, not '" +
                                  std::string(text.substr(0, 60)) + "'");
    }
    slots = slots | SlotSet(*first, *last);
  }
  return slots;
}

}  // namespace quorate
