// HyperLogLog sketches in the string format of Redis, so that they can be copied to and from it.
//
// A sketch is "HYLL", a byte that is 0 for dense or 1 for sparse, three spare bytes, a cached count of eight
// bytes whose top bit marks it stale, and then 16,384 registers. Dense registers take six bits each, lowest
// bit first. Sparse ones are runs: 00xxxxxx is up to 64 zeros, 01xxxxxx xxxxxxxx up to 16,384, and 1vvvvvxx
// up to four registers with a value of up to 32. Each length and value is stored less one.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace quorate::commands::hyperloglog {

inline constexpr std::size_t kRegisterCount = 16384;
inline constexpr std::size_t kHeaderSize = 16;
using Registers = std::array<std::uint8_t, kRegisterCount>;

// What an element asks of a sketch: that this register be at least this high.
struct Observation {
  explicit Observation(std::string_view element);

  std::size_t index;
  std::uint8_t value;
};

// A change to a sketch's string.
struct Edit {
  enum class Kind { kNone, kSplice, kOutgrown, kCorrupt };

  Kind kind;
  std::size_t offset = 0;
  std::size_t count = 0;  // Of the bytes that go.
  std::string bytes;
};

// Checks the header and the size. The other functions take only strings that pass.
bool is_sketch(std::string_view string);
bool is_dense(std::string_view sketch);
std::string empty_sketch();

std::optional<std::uint64_t> cached_count(std::string_view sketch);
Edit mark_stale(std::string_view sketch);
// kOutgrown means that the sketch must become dense first.
Edit observe(std::string_view sketch, Observation observation);

// Raises each register to the sketch's. Returns false if the sketch is corrupt.
bool merge_into(Registers& registers, std::string_view sketch);
// The result is sparse if that is allowed and short enough.
std::string encode(const Registers& registers, bool allow_sparse);

// Ertl's improved estimator, from "New cardinality estimation algorithms for HyperLogLog sketches" (2017).
std::uint64_t estimate(const Registers& registers);
std::optional<std::uint64_t> estimate(std::string_view sketch);  // Nothing if it is corrupt.

}  // namespace quorate::commands::hyperloglog
