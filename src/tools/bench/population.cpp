#include "tools/bench/population.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <stdexcept>

#include "os/entropy.h"

namespace quorate::tools::bench {
namespace {

constexpr std::string_view kPrefixes[kTables] = {"pos:{", "trp:{", "hld:{", "lim:{",
                                                 "geo:{", "see:{", "evt:{"};
// A prime above any count of keys, so multiplying by it permutes both the ranks and the 32-bit numbers.
constexpr std::uint64_t kShuffle = 2654435761;
constexpr double kSmallestCell = 50;
constexpr double kLargestCell = 5000;
constexpr std::string_view kAlphabet = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";
// Far more than a compressor remembers.
constexpr std::uint32_t kVariedFillers = 16 << 20;

std::string random_text(Random& random, std::size_t size, std::string_view alphabet = kAlphabet) {
  std::string text(size, ' ');
  for (char& letter : text) letter = alphabet[random.below(alphabet.size())];
  return text;
}

// A CRC is linear, so each half of a tag makes its own contribution to the slot.
std::vector<std::uint32_t> tags_in(SlotRange slots, std::uint64_t count) {
  constexpr std::uint32_t kHalves = 1 << 16;
  std::vector<std::vector<std::uint32_t>> lows(kSlotCount);
  for (std::uint32_t low = 0; low < kHalves; ++low) lows[tag_slot(low) ^ tag_slot(0)].push_back(low);
  std::vector<std::uint32_t> tags;
  for (std::uint32_t high = 0; high < kHalves && tags.size() < count; ++high) {
    const Slot base = tag_slot(high << 16);
    for (unsigned slot = slots.first; slot <= slots.last; ++slot) {
      for (const std::uint32_t low : lows[slot ^ base]) tags.push_back(high << 16 | low);
    }
  }
  if (tags.size() < count)
    throw std::invalid_argument(fmt::format("--confine can put {} drivers in these slots", tags.size()));
  return tags;
}

}  // namespace

Key::Key(Table table, std::uint32_t tag, std::string_view run) {
  std::memcpy(text_.data(), kPrefixes[static_cast<std::size_t>(table)].data(), 5);
  write_hex(text_.data() + 5, tag);
  std::memcpy(text_.data() + 13, "}:", 2);
  std::memcpy(text_.data() + 15, run.data(), 5);
}

void write_hex(char* out, std::uint32_t number) {
  for (int digit = 7; digit >= 0; --digit, number >>= 4) out[digit] = "0123456789abcdef"[number & 15];
}

Slot tag_slot(std::uint32_t tag) {
  char text[8];
  write_hex(text, tag);
  return key_slot({text, sizeof text});
}

ZipfShare::ZipfShare(std::uint64_t keys, double skew, unsigned first, unsigned stride)
    : first_(first),
      stride_(stride),
      size_((keys - first + stride - 1) / stride),
      power_(1 - skew),
      offset_((first + 1.0) / stride),
      head_(std::pow(offset_, -skew)),
      tail_start_(std::pow(offset_ + 0.5, power_)),
      tail_((std::pow(offset_ + size_ - 0.5, power_) - tail_start_) / power_) {}

std::uint32_t ZipfShare::draw(Random& random) const {
  const double point = random.fraction() * weight() - head_;
  if (point < 0) return 0;
  const double index = std::pow(tail_start_ + point * power_, 1 / power_) - offset_ + 0.5;
  return std::min(static_cast<std::uint32_t>(index), size_ - 1);
}

Population::Population(const Options& options)
    : keys_(options.keys),
      members_(options.members),
      filler_starts_(options.varied_values ? kVariedFillers : 1) {
  if (options.confine) confined_tags_ = tags_in(options.slots, keys_);
  Random fresh(os::entropy());
  run_ = random_text(fresh, 5);

  Random random(options.seed);
  for (std::uint32_t& salt : salts_) salt = random();
  const unsigned longest = std::max({options.value_size, options.largest_value_size, 300U});
  filler_ = options.varied_values ? random_text(fresh, longest + filler_starts_, kAlphabet.substr(0, 16))
                                  : random_text(random, longest);
  for (std::uint64_t start = 0; start < keys_;) {
    cell_starts_.push_back(start);
    const double varied = kSmallestCell * std::pow(kLargestCell / kSmallestCell, random.fraction());
    start += members_ != 0 ? members_ : static_cast<std::uint32_t>(varied);
  }
  cell_starts_.push_back(keys_);
}

std::uint32_t Population::tag(Table table, std::uint32_t number) const {
  const std::uint64_t shuffled = number * kShuffle + salts_[static_cast<std::size_t>(table)];
  return confined_tags_.empty() ? shuffled : confined_tags_[shuffled % confined_tags_.size()];
}

std::string_view Population::filler(std::size_t size, std::uint32_t salt) const {
  return {filler_.data() + (salt * kShuffle >> 8 & (filler_starts_ - 1)), size};
}

std::uint32_t Population::driver(std::uint32_t rank) const { return (rank * kShuffle + salts_[0]) % keys_; }

Population::Cell Population::cell_of(std::uint32_t driver) const {
  return cell(std::ranges::upper_bound(cell_starts_, driver) - cell_starts_.begin() - 1);
}

}  // namespace quorate::tools::bench
