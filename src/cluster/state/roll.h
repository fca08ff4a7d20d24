// The voters, and the table from which they start.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"
#include "base/protocol.h"
#include "cluster/state/cold_numbers.h"
#include "cluster/state/record.h"

namespace quorate::cluster {

struct Seat {
  NodeId node;
  RunId run;

  QUORATE_FIXED_FIELDS(node, run)
  friend auto operator<=>(const Seat&, const Seat&) = default;
};

// The ballot number in which the record's primary was last known to be running.
inline std::uint64_t last_seen_running(const Record& record) {
  return ballot_number_of(std::max(Epoch(record.tenure.value), record.outlived));
}

// The value that a renewal chooses: the next roll, as its differences from this one.
struct Renewal {
  std::uint64_t number = 0;  // One above this roll's.
  std::vector<std::uint16_t> unseated;
  std::vector<Seat> seated;
  unsigned margin = 0;
  std::uint64_t ballot_number = 0;
  std::vector<Epoch> floors;  // Those that rose.
  std::vector<Record> pending;
  ProtocolLevel level = kFirstProtocolLevel;
  std::uint64_t skipped = 0;  // Numbers that the next roll passes over (R2).
  bool cold = false;          // It may rest on older folders (R2).
  bool sound = false;         // Most of its voters' folders show that they are not (F3).

  std::uint64_t next_roll() const { return number + skipped; }

  QUORATE_FIELDS(number, unseated, seated, margin, ballot_number, floors, pending, level, skipped, cold,
                 sound)
  static constexpr std::size_t kFormat1Fields = 7;
};

// Whom the last recovery of a lost roll went on with.
struct Survivors {
  std::uint64_t lost_roll = 0;
  std::vector<NodeId> nodes;
  std::uint64_t unix_ms = 0;  // When. It is later than the recovery before, whatever the clocks say.

  QUORATE_FIELDS(lost_roll, nodes, unix_ms)
};

// The starting table is not spelled out. A chosen record may stand in for any earlier accepted one, and any
// vote for a lower one, so three fields say all that the old voters' tables held.
struct Roll {
  std::uint64_t number = 0;           // Zero before the node has a cluster's map.
  unsigned replicas = 0;              // Wanted for each shard.
  std::vector<Seat> seats;            // By node id.
  unsigned margin = 0;                // S13.
  std::uint64_t ballot_number = 0;    // Every shard counts as having voted in this round.
  std::vector<std::uint64_t> floors;  // By shard: whoever holds the roll knows a chosen record of this round.
  std::vector<Record> pending;        // Accepted above a floor, and perhaps chosen.
  ProtocolLevel level = kFirstProtocolLevel;  // In force: every node knows it. It never falls.
  bool recovered = false;  // Since the last cold renewal, an operator has given up the nodes that were away.
  std::optional<Survivors> survivors;
  std::uint64_t cold_from =
      0;  // The ballot number of the last cold renewal, once those follow the clock (D3).
  // An earlier cold_floor(), if every cold renewal since then has been by sound folders (F3).
  std::optional<std::uint64_t> remembers_from;
  std::uint64_t slow_from = 0;  // See slow_clock_from(). It is zero in a recovery's own roll.

  std::size_t majority() const { return seats.size() / 2 + 1; }
  std::uint64_t recovered_ms() const { return survivors ? survivors->unix_ms : 0; }
  std::optional<std::size_t> seat_of(const NodeId& node) const;
  bool seats_run(const NodeId& node, RunId run) const;
  Epoch floor(ShardId shard) const;
  const Record* pending_for(ShardId shard) const;
  // Ballot numbers below this are from before the last renewal that may have rested on older folders (R2).
  std::uint64_t cold_floor() const { return cold_from != 0 ? cold_from : million_of(ballot_number); }
  // The voters cannot have forgotten a record since this one's primary was last known to be running.
  bool vouches_for(const Record& record) const { return last_seen_running(record) >= cold_floor(); }
  // The same, if seals and beats are believed.
  bool remembers(const Record& record) const {
    return last_seen_running(record) >= remembers_from.value_or(cold_floor());
  }
  // The ballot number from which cold renewals follow a slow clock (D6). Zero unless it has been recovered.
  std::uint64_t slow_clock_from() const;
  Roll after(const Renewal& renewal) const;

  QUORATE_FIELDS(number, replicas, seats, margin, ballot_number, floors, pending, level, recovered, survivors,
                 cold_from, remembers_from, slow_from)
  static constexpr std::size_t kFormat1Fields = 7;
  bool valid() const;
};

}  // namespace quorate::cluster
