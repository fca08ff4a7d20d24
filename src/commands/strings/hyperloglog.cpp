#include "commands/strings/hyperloglog.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <numbers>
#include <utility>

#include "base/bytes.h"

namespace quorate::commands::hyperloglog {
namespace {

constexpr int kIndexBits = 14;
constexpr int kRankBits = 64 - kIndexBits;
constexpr std::size_t kDenseSize = kHeaderSize + kRegisterCount * 6 / 8;
constexpr std::size_t kLongestSparse = 3000;
constexpr unsigned kHighestSparseValue = 32;
constexpr unsigned kLongestValueRun = 4;
constexpr std::size_t kFormAt = 4;
constexpr std::size_t kStaleAt = kHeaderSize - 1;

using Histogram = std::array<std::uint32_t, 64>;  // How many registers have each value.

std::string header(bool dense) {
  std::string bytes = "HYLL";
  bytes.resize(kHeaderSize);
  bytes[kFormAt] = dense ? 0 : 1;
  bytes[kStaleAt] = '\x80';
  return bytes;
}

// MurmurHash64A, with the seed that the format fixes.
std::uint64_t hash_element(std::string_view bytes) {
  constexpr std::uint64_t kMultiplier = 0xc6a4a7935bd1e995;
  const auto fold = [](std::uint64_t word) { return word ^ word >> 47; };
  std::uint64_t hash = 0xadc83b19 ^ (bytes.size() * kMultiplier);
  for (; bytes.size() >= 8; bytes.remove_prefix(8))
    hash = (hash ^ fold(load<std::uint64_t>(bytes.data()) * kMultiplier) * kMultiplier) * kMultiplier;
  if (!bytes.empty()) {
    std::uint64_t tail = 0;
    copy_bytes(reinterpret_cast<char*>(&tail), bytes);
    hash = (hash ^ tail) * kMultiplier;
  }
  return fold(fold(hash) * kMultiplier);
}

struct Run {
  // Moves `at` past the run. One that is cut short is longer than any sketch.
  static Run read(std::string_view sketch, std::size_t& at) {
    const unsigned first = static_cast<std::uint8_t>(sketch[at++]);
    if (first < 0x40) return {0, first + 1};
    if (first >= 0x80) return {(first >> 2 & 31) + 1, (first & 3) + 1};
    if (at == sketch.size()) return {0, kRegisterCount + 1};
    return {0, ((first & 63) << 8 | static_cast<std::uint8_t>(sketch[at++])) + 1};
  }

  void write(std::string& out) const {
    const unsigned extra = length - 1;
    if (value == 0 && extra >= 64) out += static_cast<char>(0x40 | extra >> 8);
    out += static_cast<char>(value == 0 ? extra : 0x80 | (value - 1) << 2 | extra);
  }

  unsigned value;
  unsigned length;
};

// Calls visit(first register, run) for each run. Returns whether they cover exactly all the registers.
template <typename Visit>
bool for_each_run(std::string_view sketch, Visit visit) {
  std::size_t index = 0;
  for (std::size_t at = kHeaderSize; at < sketch.size();) {
    const Run run = Run::read(sketch, at);
    if (run.length > kRegisterCount - index) return false;
    visit(std::exchange(index, index + run.length), run);
  }
  return index == kRegisterCount;
}

// Each six bytes hold eight registers, which three shifts spread over a word.
void merge_dense(Registers& registers, std::string_view sketch) {
  using Words [[gnu::vector_size(16)]] = std::uint64_t;
  using Bytes [[gnu::vector_size(16)]] = std::uint8_t;
  const char* packed = sketch.data() + kHeaderSize;
  for (std::size_t index = 0; index < kRegisterCount; index += sizeof(Bytes), packed += 12) {
    Words words = Words{load<std::uint64_t>(packed - 2), load<std::uint64_t>(packed + 4)} >> 16;
    words = (words & 0xffffff) | (words << 8 & 0xffffff00000000);
    words = (words & 0xfff00000fff) | (words << 4 & 0xfff00000fff0000);
    const auto own = std::bit_cast<Bytes>((words & 0x3f003f003f003f) | (words << 2 & 0x3f003f003f003f00));
    const auto old = load<Bytes>(&registers[index]);
    store(&registers[index], own > old ? own : old);
  }
}

std::string encode_dense(const Registers& registers) {
  std::string sketch = header(true);
  sketch.resize(kDenseSize + 2);
  char* const packed = sketch.data() + kHeaderSize;
  for (std::size_t group = 0; group < kRegisterCount / 8; ++group) {
    auto word = load<std::uint64_t>(&registers[8 * group]);
    word = (word & 0x3f003f003f003f) | (word >> 2 & 0xfc00fc00fc00fc0);
    word = (word & 0xfff00000fff) | (word >> 4 & 0xfff00000fff000);
    store(packed + 6 * group, (word & 0xffffff) | (word >> 8 & 0xffffff000000));
  }
  sketch.resize(kDenseSize);
  return sketch;
}

Edit observe_dense(std::string_view sketch, Observation observation) {
  // The two bytes that end with the register's last bit. The first register's begin in the header.
  const std::size_t bit = 8 * kHeaderSize + 6 * observation.index;
  const std::size_t offset = (bit + 5) / 8 - 1;
  const std::size_t shift = bit - 8 * offset;
  const unsigned pair = load<std::uint16_t>(sketch.data() + offset);
  if ((pair >> shift & 63) >= observation.value) return {Edit::Kind::kNone};
  Edit edit{Edit::Kind::kSplice, offset, 2};
  ByteWriter(edit.bytes)
      .fixed(static_cast<std::uint16_t>((pair & ~(63U << shift)) | observation.value << shift));
  return edit;
}

// Joins equal neighbours, in as few steps as Redis takes. So the two write the same bytes.
template <typename Runs>
void join_neighbours(Runs& runs) {
  for (std::size_t at = 0, steps = 0; steps < 5 && at + 1 < runs.size(); ++steps) {
    const Run next = runs[at + 1];
    if (next.value == 0 || next.value != runs[at].value || runs[at].length + next.length > kLongestValueRun) {
      ++at;
    } else {
      runs[at].length += next.length;
      runs.erase(runs.begin() + at + 1);
    }
  }
}

Edit observe_sparse(std::string_view sketch, Observation observation) {
  if (observation.value > kHighestSparseValue) return {Edit::Kind::kOutgrown};
  std::size_t previous = kHeaderSize, start = kHeaderSize, end = kHeaderSize;
  std::size_t passed = 0;
  Run run{};
  while (passed <= observation.index) {
    if (end == sketch.size()) return {Edit::Kind::kCorrupt};
    previous = std::exchange(start, end);
    run = Run::read(sketch, end);
    passed += run.length;
  }
  if (passed > kRegisterCount) return {Edit::Kind::kCorrupt};
  if (run.value >= observation.value) return {Edit::Kind::kNone};

  absl::InlinedVector<Run, 12> runs;
  if (std::size_t at = previous; at != start) runs.push_back(Run::read(sketch, at));
  const auto after = static_cast<unsigned>(passed - observation.index - 1);
  std::string split;
  for (const Run part :
       {Run{run.value, run.length - after - 1}, Run{observation.value, 1}, Run{run.value, after}}) {
    if (part.length != 0) runs.emplace_back(part).write(split);
  }
  if (split.size() > end - start && sketch.size() + split.size() - (end - start) > kLongestSparse)
    return {Edit::Kind::kOutgrown};
  while (runs.size() < 6 && end < sketch.size()) runs.push_back(Run::read(sketch, end));
  if (runs.back().length > kRegisterCount) return {Edit::Kind::kCorrupt};
  join_neighbours(runs);
  Edit edit{Edit::Kind::kSplice, previous, end - previous};
  for (const Run& part : runs) part.write(edit.bytes);
  return edit;
}

// The two series of Ertl's estimator, which correct for registers that are empty and for those that are full.
double sigma(double x) {
  if (x == 1) return INFINITY;
  double sum = x;
  for (double weight = 1, before = -1; sum != before; weight *= 2) {
    x *= x;
    before = std::exchange(sum, sum + x * weight);
  }
  return sum;
}

double tau(double x) {
  if (x == 0 || x == 1) return 0;
  double sum = 1 - x;
  for (double weight = 0.5, before = -1; sum != before; weight /= 2) {
    x = std::sqrt(x);
    before = std::exchange(sum, sum - (1 - x) * (1 - x) * weight);
  }
  return sum / 3;
}

std::uint64_t estimate(const Histogram& histogram) {
  constexpr double kCount = kRegisterCount;
  double sum = kCount * tau((kCount - histogram[kRankBits + 1]) / kCount);
  for (int value = kRankBits; value >= 1; --value) sum = (sum + histogram[value]) / 2;
  sum += kCount * sigma(histogram[0] / kCount);
  return std::llround(std::min(0.5 / std::numbers::ln2 * kCount * kCount / sum, 9e18));
}

}  // namespace

Observation::Observation(std::string_view element) {
  const std::uint64_t hash = hash_element(element);
  index = hash % kRegisterCount;
  value = std::min(std::countr_zero(hash >> kIndexBits), kRankBits) + 1;
}

// No sparse sketch takes more than two bytes a register.
bool is_sketch(std::string_view string) {
  if (string.size() < kHeaderSize || !string.starts_with("HYLL")) return false;
  return is_dense(string) ? string.size() == kDenseSize
                          : string[kFormAt] == 1 && string.size() <= kHeaderSize + 2 * kRegisterCount;
}

bool is_dense(std::string_view sketch) { return sketch[kFormAt] == 0; }

std::string empty_sketch() {
  std::string sketch = header(false);
  Run{0, kRegisterCount}.write(sketch);
  return sketch;
}

std::optional<std::uint64_t> cached_count(std::string_view sketch) {
  const auto count = load<std::int64_t>(sketch.data() + kHeaderSize - 8);
  return count >= 0 ? std::optional<std::uint64_t>(count) : std::nullopt;
}

Edit mark_stale(std::string_view sketch) {
  if (!cached_count(sketch)) return {Edit::Kind::kNone};
  return {Edit::Kind::kSplice, kStaleAt, 1, {static_cast<char>(sketch[kStaleAt] | 0x80)}};
}

Edit observe(std::string_view sketch, Observation observation) {
  return is_dense(sketch) ? observe_dense(sketch, observation) : observe_sparse(sketch, observation);
}

bool merge_into(Registers& registers, std::string_view sketch) {
  if (!is_dense(sketch)) {
    return for_each_run(sketch, [&](std::size_t first, Run run) {
      for (std::size_t index = first; run.value != 0 && index < first + run.length; ++index)
        registers[index] = std::max<std::uint8_t>(registers[index], run.value);
    });
  }
  merge_dense(registers, sketch);
  return true;
}

std::string encode(const Registers& registers, bool allow_sparse) {
  if (!allow_sparse) return encode_dense(registers);
  std::string sketch = header(false);
  for (std::size_t index = 0; index < kRegisterCount;) {
    Run run{registers[index], 0};
    const std::size_t end =
        run.value == 0 ? kRegisterCount : std::min(kRegisterCount, index + kLongestValueRun);
    for (; index < end && registers[index] == run.value; ++index) ++run.length;
    run.write(sketch);
    if (run.value > kHighestSparseValue || sketch.size() > kLongestSparse) return encode_dense(registers);
  }
  return sketch;
}

std::uint64_t estimate(const Registers& registers) {
  // Most registers have one of a few values, and counting those in one place would make each step wait.
  std::array<Histogram, 8> lanes{};
  for (std::size_t index = 0; index < kRegisterCount; index += lanes.size()) {
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < 8; ++lane) ++lanes[lane][registers[index + lane]];
  }
  Histogram histogram{};
  for (const Histogram& lane : lanes) std::ranges::transform(histogram, lane, histogram.begin(), std::plus());
  return estimate(histogram);
}

std::optional<std::uint64_t> estimate(std::string_view sketch) {
  if (is_dense(sketch)) {
    Registers registers{};
    merge_dense(registers, sketch);
    return estimate(registers);
  }
  Histogram histogram{};
  if (!for_each_run(sketch, [&](std::size_t, Run run) { histogram[run.value] += run.length; }))
    return std::nullopt;
  return estimate(histogram);
}

}  // namespace quorate::commands::hyperloglog
