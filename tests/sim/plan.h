// The shape and the settings of one simulated cluster, and what a trial does to it.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/protocol.h"
#include "cluster/options.h"
#include "replication/options.h"
#include "sim/tenant.h"
#include "storage/options.h"

namespace quorate::sim {

// The faults that a seed favours. Each hundred million seeds take the next mix.
enum class Mix { kGeneral, kRestarts, kOlderFolders, kCongestion, kSecondDeaths };
inline constexpr std::size_t kMixes = 5;
inline constexpr std::uint64_t kSeedsPerMix = 100'000'000;

enum class Scenario {
  kOpen,        // The trial draws one, and its faults.
  kFaults,      // Random faults, and then recovery.
  kPromotions,  // One node or rack is lost at a time.
  kSickness,    // One machine at a time falls sick.
};

// What gives a folder away when it is put back.
enum class Folders {
  kCopies,           // Its seal, which is broken.
  kWitnessedImages,  // A beat, if any majority of the voters has a later one. Otherwise it is a copy.
  kImages,           // A beat, if any node that answers has a later one.
  kUnsealed,         // Neither, as no node can save a seal.
};

struct FaultPlan {
  std::map<std::string, unsigned> weights;  // By the name of each kind that strikes.
  Duration gap = 2s;                        // The mean time between strikes.
  Duration longest = 6s;
  bool aims = false;    // Whether further strikes aim at the moments of a protocol.
  unsigned spells = 1;  // The cluster must recover after each.
};

// Its defaults are the product's, with small buffers. A field that a seed draws needs a name in
// plan_text.cpp.
struct Plan {
  std::uint64_t seed = 1;
  Mix mix = Mix::kGeneral;
  Scenario scenario = Scenario::kOpen;
  FaultPlan faults = FaultPlan();
  unsigned shards = 3;
  unsigned replicas = 2;
  unsigned spares = 0;
  unsigned racks = 3;
  unsigned zones = 0;  // The racks are dealt among them. Only stories set it.
  unsigned nodes_per_host = 1;
  ProtocolLevel level = highest_protocol_level();  // Of the release that every machine starts with.
  Folders folders = Folders::kCopies;
  bool followed = false;  // Streams have marks, and a trial reads the feed of changes.

  cluster::Options cluster;
  replication::Options replication{.frame_bytes = 2048};
  storage::Options storage{.ring_bytes = 16 << 10, .small_block_bytes = 2048, .prepared_bytes = 1024};

  std::uint64_t perturbation = 0;  // Unless zero, the seed from which a trial perturbs every timer.
  unsigned timers_in_place = 0;    // So many of `kAddedTimers` do not draw last, as when this plan failed.

  unsigned keys_per_shard = 3;
  Duration command_gap = 40ms;  // The mean time between bursts of commands, for each shard.
  Duration latency = 200us;
  Duration first_retransmit =
      8ms;                     // It doubles after each loss, up to 200 ms. Before Linux 6.15 it starts there.
  Duration thread_lag = 40us;  // How long the data and bus threads take to wake, and so how much they batch.
  Duration queue_stall{};  // The longest that an order or a report may be held up between those two threads.
  Duration sync_time = 2ms;
  Duration stall_timeout = 2s;
  std::size_t link_window = 64 << 10;
  Duration began{};  // The wall clock as the simulation starts, since 1970. Only stories set it.
  // If set, each process serves one of these, and the Front and the Lists stay idle.
  std::function<std::unique_ptr<Tenant>(Tenant::Home)> make_tenant;

  unsigned nodes() const { return shards * (replicas + 1) + spares; }
  unsigned rack_of(unsigned node) const { return node % racks; }
  unsigned host_of(unsigned node) const { return node / (racks * nodes_per_host) * racks + rack_of(node); }
};

// A cluster of 3 to about 20 nodes, or else of `nodes`, often with odd timers and tiny buffers.
Plan draw_plan(std::uint64_t seed, unsigned nodes = 0);

// As "seed=7 shards=2 node_timeout=400ms", with only what differs from the defaults. Unlike a seed, this text
// keeps its meaning when the draws change.
std::string to_text(const Plan& plan);
// Throws std::invalid_argument.
Plan parse_plan(std::string_view text);

}  // namespace quorate::sim
