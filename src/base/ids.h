// The names and numbers of the protocol, each with a type of its own.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace quorate {

// A number that mixes with no other kind of number. Zero means "none" unless the alias says otherwise.
template <typename Tag, typename Number = std::uint64_t>
struct Strong {
  Number value = 0;

  constexpr Strong() = default;
  constexpr explicit Strong(Number number) : value(number) {}
  constexpr explicit operator bool() const { return value != 0; }
  constexpr Strong next() const { return Strong(value + 1); }
  friend constexpr auto operator<=>(const Strong&, const Strong&) = default;

  template <typename Hasher>
  friend Hasher AbslHashValue(Hasher hasher, Strong number) {
    return Hasher::combine(std::move(hasher), number.value);
  }
};

using ClusterId = Strong<struct ClusterTag>;
// The recovery of a lost roll gives a cluster a new id. It keeps the old one's upper half and counts up the
// next byte, so that a gateway can tell a successor from a stranger, and from the side that was abandoned.
constexpr ClusterId successor_of(ClusterId former, std::uint64_t random) {
  return ClusterId((former.value & 0xffffffff00000000) | ((former.value + (1 << 24)) & 0xff000000) |
                   (random & 0xffffff) | 1);
}
// Two ids of one cluster, of which a recovery has made one or both.
constexpr bool related(ClusterId one, ClusterId other) {
  return one != other && one.value >> 32 == other.value >> 32;
}
constexpr bool succeeds(ClusterId later, ClusterId former) {
  return related(later, former) && static_cast<std::int8_t>((later.value >> 24) - (former.value >> 24)) > 0;
}

// Sides that were recovered apart from each other have ids that do not show which came last.
struct ClusterSide {
  ClusterId id;
  std::uint64_t recovered_ms = 0;  // Unix time, or zero if it was never recovered or that is not known.

  constexpr bool replaces(const ClusterSide& other) const {
    if (!related(id, other.id)) return false;
    if (recovered_ms != 0 && other.recovered_ms != 0)
      return recovered_ms != other.recovered_ms ? recovered_ms > other.recovered_ms : id > other.id;
    // Of equal counts, the one with no time was made by release 0.2.0.
    return succeeds(id, other.id) || (recovered_ms != 0 && !succeeds(other.id, id));
  }
};

using RunId = Strong<struct RunTag>;
using CopyId = Strong<struct CopyTag>;
using Epoch = Strong<struct EpochTag>;
using Tenure = Strong<struct TenureTag>;                 // The epoch in which a primary took over.
using ShardId = Strong<struct ShardTag, std::uint16_t>;  // Counts from zero.
using MoveId = Strong<struct MoveTag>;

// A count of bytes from the start of a shard's stream.
struct Offset {
  std::uint64_t value = 0;

  friend constexpr auto operator<=>(const Offset&, const Offset&) = default;
  friend constexpr Offset operator+(Offset offset, std::uint64_t bytes) { return {offset.value + bytes}; }
  friend constexpr std::uint64_t operator-(Offset later, Offset earlier) {
    return later.value - earlier.value;
  }
};

// A place in a shard's history: an offset, and the tenure that wrote the byte before it.
struct Position {
  Tenure tenure;
  Offset offset;

  friend constexpr auto operator<=>(const Position&, const Position&) = default;
};

// A node's stable name, shown as 40 hex digits.
struct NodeId {
  std::array<std::uint8_t, 20> bytes{};

  static std::optional<NodeId> parse(std::string_view hex);
  std::string hex() const;
  std::string brief() const { return hex().substr(0, 8); }
  friend auto operator<=>(const NodeId&, const NodeId&) = default;
  // The default would call the C library.
  friend bool operator==(const NodeId& left, const NodeId& right) {
    return __builtin_memcmp(left.bytes.data(), right.bytes.data(), sizeof left.bytes) == 0;
  }

  template <typename Hasher>
  friend Hasher AbslHashValue(Hasher hasher, const NodeId& id) {
    return Hasher::combine_contiguous(std::move(hasher), id.bytes.data(), id.bytes.size());
  }
};

}  // namespace quorate
