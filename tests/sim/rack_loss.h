// Measures the loss of one rack in seven, with default settings, on a network of limited capacity.
#pragma once

#include "sim/world.h"

namespace quorate::sim {

struct RackLoss {
  unsigned nodes = 540;
  Loss loss = Loss::kKill;
  Capacity capacity;
  unsigned nodes_per_host = 0;  // Zero spreads the nodes over 35 hosts.
  unsigned cores_per_host = 0;  // Zero makes threads cost nothing.
  Duration latency = 200us;
  Duration stagger{};  // Of a partition.
  std::uint64_t seed = 1;
  bool zone = false;  // One of three zones is lost instead. A packet takes 1 ms more between two of them.
  Duration watch_return{};  // If set, the rack comes back and is watched for so long.
};

// From the loss until three seconds after every shard has taken a write, or else for ten seconds.
struct Aftermath {
  Duration outage{};  // Of the worst shard.
  unsigned shards_down = 0;
  unsigned primaries_lost = 0;
  unsigned take_overs = 0;
  unsigned renewals = 0;
  unsigned suspicions = 0;
  unsigned harmed = 0;   // Copies outside the rack that some record left out.
  unsigned returns = 0;  // Times that a node saw a FAIL refuted, which was therefore false.
  Network::Totals packets;
  std::uint64_t peak_bus_bytes = 0;  // Of any node in any second.
  Duration return_stall{};           // The longest that any shard then waited to take a write.
  unsigned return_evictions = 0;
  std::string timeline;

  std::string summary() const;
};

// Partitions the nodes from one other host after another.
void cut_off_gradually(World& world, const Nodes& nodes, Duration stagger);

// Throws the first Violation.
Aftermath lose_a_rack(const RackLoss& setting, Detail detail = Detail::kSilent);

}  // namespace quorate::sim
