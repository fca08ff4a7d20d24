// One unit of load, and the mixes that workloads make of them.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <string>
#include <string_view>

#include "base/slots.h"
#include "base/time.h"

namespace quorate::tools::bench {

// The families of keys. Each has a three-letter prefix.
enum class Table : std::uint8_t { kPosition, kTrip, kHold, kLimit, kCell, kSeen, kEvents };
inline constexpr std::size_t kTables = 7;

enum class Kind : std::uint8_t {
  kSet,
  kGet,
  kGeoAdd,
  kGeoSearch,
  kHashSet,
  kHashIncrement,
  kMulti,
  kHashGetAll,
  kHold,
  kIncrement,
  kZAdd,
  kXAdd,
  kScript,
  kWatch,
  // Used only before and after the measured run.
  kLoadTrip,
  kLoadCell,
  kLoadSeen,
  kReadHold,
  kReadLimit,
  kDelete,
};
inline constexpr std::size_t kMixableKinds = 14;

struct KindInfo {
  std::string_view name;
  Table table;
  bool write;
};

inline constexpr KindInfo kKinds[] = {
    {"set", Table::kPosition, true},    {"get", Table::kPosition, false},   {"geoadd", Table::kCell, true},
    {"geosearch", Table::kCell, false}, {"hset", Table::kTrip, true},       {"hincrby", Table::kTrip, true},
    {"multi", Table::kTrip, true},      {"hgetall", Table::kTrip, false},   {"hold", Table::kHold, true},
    {"incr", Table::kLimit, true},      {"zadd", Table::kSeen, true},       {"xadd", Table::kEvents, true},
    {"evalsha", Table::kLimit, true},   {"watch", Table::kLimit, true},     {"hset", Table::kTrip, true},
    {"geoadd", Table::kCell, true},     {"zadd", Table::kSeen, true},       {"get", Table::kHold, false},
    {"get", Table::kLimit, false},      {"unlink", Table::kPosition, true},
};

constexpr const KindInfo& info(Kind kind) { return kKinds[static_cast<std::size_t>(kind)]; }

// How often each kind is drawn.
struct Mix {
  // A workload's name, one kind's name, or a list such as "get=90,set=10". Throws std::invalid_argument.
  static Mix parse(const std::string& text);
  static std::string names();

  bool uses(Table table) const;

  std::array<unsigned, kMixableKinds> weights{};
};

struct Operation {
  Kind kind;
  Table table;
  std::uint8_t replies = 0;  // That its commands earn.
  std::uint8_t refusals = 0;
  bool measured = false;
  Slot slot = 0;
  std::uint32_t tag = 0;    // The key's hash tag.
  std::uint32_t index = 0;  // Of the key among its thread's; for a cell, of the driver among all.
  Instant due;              // When it was meant to be sent.

  // What the ledger knew when it was sent.
  std::uint32_t version = 0;
  std::uint32_t least_version = 0;
  std::uint32_t least_count = 0;

  bool write() const { return info(kind).write; }
};

// One that has been redirected keeps its place, or under overload it would wait through the backlog twice.
inline void queue_by_age(std::deque<Operation>& queue, const Operation& operation) {
  const bool youngest = queue.empty() || queue.back().due <= operation.due;
  const auto older = [&](const Operation& each) { return each.due <= operation.due; };
  queue.insert(youngest ? queue.end() : std::partition_point(queue.begin(), queue.end(), older), operation);
}

}  // namespace quorate::tools::bench
