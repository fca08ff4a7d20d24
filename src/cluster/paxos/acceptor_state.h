// A voter's memory, and the two files that keep it and the map.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/wire/messages.h"

namespace quorate::cluster {

// What a seat has answered since its roll began, less what the saved map has overtaken.
struct AcceptorState {
  struct Row {
    Epoch voted;
    RunId proposer;
    std::optional<Record> accepted;

    QUORATE_FIELDS(voted, proposer, accepted)
    static constexpr std::size_t kFormat1Fields = 3;
  };

  std::uint64_t roll = 0;
  std::vector<Row> rows;  // One for each shard at most.
  RenewalBallot seal;     // Zero until it is sealed (S11).
  std::optional<RenewalAccept> renewal;

  bool sealed() const { return seal.ballot_number != 0; }

  QUORATE_FIELDS(roll, rows, seal, renewal)
  static constexpr std::size_t kFormat1Fields = 4;
};

inline constexpr std::uint8_t kFileFormat = 2;

struct MapFile {
  std::uint8_t format = kFileFormat;
  std::uint64_t generation = 0;
  std::vector<RunId> runs;  // The last few that used this folder.
  ClusterId cluster;
  std::vector<NodeEntry> nodes;  // This node's own comes first.
  std::vector<Record> records;
  Roll roll;
  Goal goal;
  bool left_out = false;          // This node has heard that a recovery went on without it.
  std::uint64_t sure_number = 0;  // As in Map.

  QUORATE_FIELDS(format, generation, runs, cluster, nodes, records, roll, goal, left_out, sure_number)
  static constexpr std::size_t kFormat1Fields = 8;
  bool valid() const { return format <= kFileFormat && !nodes.empty(); }
};

struct TableFile {
  std::uint8_t format = kFileFormat;
  std::uint64_t generation = 0;  // It is complete only beside a MapFile at least this new.
  AcceptorState table;
  // Receipt::table, while this was being saved. Zero from a release that keeps no receipts.
  std::uint64_t previous = 0;

  QUORATE_FIELDS(format, generation, table, previous)
  static constexpr std::size_t kFormat1Fields = 3;
  bool valid() const { return format <= kFileFormat; }
};

}  // namespace quorate::cluster
