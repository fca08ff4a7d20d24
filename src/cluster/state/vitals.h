// What a node tells the others for the sake of operators. No rule of safety rests on it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "base/codec.h"

namespace quorate::cluster {

struct Vitals {
  static constexpr std::size_t kMaxProblems = 16;
  static constexpr std::size_t kMaxText = 300;
  static constexpr std::uint64_t kDataSteps = 16;
  static constexpr std::string_view kDamaged = "damaged";  // The kind of problem that a recovery shows.
  // That of a node which was told to stop, but stays for the voters' majority.
  static constexpr std::string_view kNeededVote = "needed-vote";
  static constexpr std::string_view kTooSmall = "too-small";  // Its memory cannot hold its copy.

  struct Problem {
    std::string kind;
    std::string text;       // It goes on from the node's name.
    bool critical = false;  // Clients are being refused.

    QUORATE_FIELDS(kind, text, critical)
    bool valid() const { return std::max(kind.size(), text.size()) <= kMaxText; }
    friend bool operator==(const Problem&, const Problem&) = default;
  };

  // Settings that should agree on all nodes. None is known while the first is zero.
  std::uint64_t node_timeout_ms = 0;
  std::uint64_t maxmemory = 0;
  std::vector<Problem> problems;
  unsigned memory_sharers = 1;   // The nodes that it then knew of on its machine.
  std::uint64_t data_bytes = 0;  // Of an in-sync copy, to within a quarter, and maxmemory / kDataSteps.
  std::uint16_t stand_in_port = 0;
  std::string primary_zone;  // The setting.

  QUORATE_FIELDS(node_timeout_ms, maxmemory, problems, memory_sharers, data_bytes, stand_in_port,
                 primary_zone)
  bool valid() const { return problems.size() <= kMaxProblems && primary_zone.size() <= kMaxText; }
  friend bool operator==(const Vitals&, const Vitals&) = default;
};

class Map;

// A sentence for each of those settings in which live nodes differ, naming two of them.
std::vector<std::string> differing_settings(const Map& map);

}  // namespace quorate::cluster
