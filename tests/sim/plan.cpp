#include "sim/plan.h"

#include <algorithm>

#include "sim/sickness.h"
#include "sim/stage.h"

namespace quorate::sim {
namespace {

template <typename T>
T one_of(Random& random, std::initializer_list<T> choices) {
  return choices.begin()[random.below(choices.size())];
}

// Leaves `setting` alone half of the time.
template <typename T>
void vary(Random& random, T& setting, std::initializer_list<std::type_identity_t<T>> choices) {
  if (random.chance(0.5)) setting = one_of(random, choices);
}

void draw_small_shape(Random& random, Plan& plan) {
  plan.shards = one_of(random, {1U, 1U, 2U, 2U, 3U, 3U, 3U, 3U, 4U, 5U});
  plan.replicas = one_of(random, {0U, 1U, 1U, 2U, 2U, 2U, 2U, 2U, 2U, 2U, 2U, 3U});
  if (plan.mix == Mix::kOlderFolders || plan.mix == Mix::kSecondDeaths) {
    plan.shards = std::max(plan.shards, 3U);
    plan.replicas = std::max(plan.replicas, 2U);
  }
  plan.spares = one_of(random, {0U, 0U, 0U, 1U, 1U, 2U, plan.replicas + 1});
  while (plan.nodes() < 3) ++plan.spares;
  plan.racks = one_of(random, {1U, 3U, 3U, 3U, 4U, 5U});
  plan.nodes_per_host = one_of(random, {1U, 1U, 1U, 2U});
  vary(random, plan.command_gap, {20ms, 100ms, 400ms});
}

void draw_large_shape(Random& random, Plan& plan, unsigned nodes) {
  plan.shards = nodes / 3;
  plan.spares = nodes % 3;
  plan.racks = nodes >= 21 ? 7 : 3;
  plan.nodes_per_host = nodes >= 100 ? one_of(random, {1U, 4U, 8U}) : 1;
  plan.keys_per_shard = 1;
  plan.command_gap = 400ms;
  plan.thread_lag = 2ms;
}

void draw_timers(Random& random, Plan& plan) {
  Timeouts timeouts;
  vary(random, timeouts.node_timeout, {Timeouts::kShortest, 150ms, 400ms, 1s, 2s});
  vary(random, timeouts.slow_margin, {1ms, 2ms, 20ms});
  plan.cluster.timing = {timeouts};
  vary(random, plan.cluster.timing.replace_after, {100ms, 1s});
  vary(random, plan.cluster.timing.rebalance_after, {1s, 3s});
  vary(random, plan.cluster.rebuilds_per_host, {1});
  vary(random, timeouts.evict_after, {Timeouts::kShortest, 120ms, 300ms, 1s, 4s});
  plan.replication.timing = {timeouts};
  vary(random, plan.replication.timing.fresh_for,
       {25ms, 5s});  // With 5 s, deposed primaries go on executing.
  plan.perturbation = random();
  vary(random, plan.storage.small_block_bytes, {0, 300});
  vary(random, plan.storage.sync_every, {50ms, 10s});
  vary(random, plan.thread_lag, {500us, 4ms});
  vary(random, plan.latency, {30us, 1ms, 5ms});
  vary(random, plan.sync_time, {100us, 10ms, 20ms});
  if (plan.seed % 8 == 0) plan.replication.few_writes = 1;  // Half of the seeds whose rounds are paced.
}

void draw_buffers(Random& random, Plan& plan) {
  vary(random, plan.replication.rounds_in_flight, {1, 8});
  vary(random, plan.replication.frame_bytes, {64, 100, 500});
  vary(random, plan.replication.unconfirmed_bytes, {100, 2000});
  vary(random, plan.replication.backlog_bytes, {4000, 20000});
  vary(random, plan.replication.idle_backlog_bytes, {0, 200, 2000});
  plan.replication.compact_after_bytes = one_of(random, {1000U, 5000U, 20000U, 1U << 20});
  vary(random, plan.storage.ring_bytes, {4096, 8192});
  vary(random, plan.storage.segment_bytes, {500, 3000});
  vary(random, plan.storage.unsynced_bytes, {200, 2000});
  vary(random, plan.storage.queued_piece_bytes, {50, 500});
  vary(random, plan.link_window, {200, 1500});
}

}  // namespace

Plan draw_plan(std::uint64_t seed, unsigned nodes) {
  Random random(~seed);
  Plan plan{.seed = seed, .mix = static_cast<Mix>(seed / kSeedsPerMix % kMixes)};
  if (nodes == 0) {
    draw_small_shape(random, plan);
  } else {
    draw_large_shape(random, plan, nodes);
  }
  plan.replication.ack_after = random.chance(plan.mix == Mix::kOlderFolders ? 0.7 : 0.5)
                                   ? replication::AckAfter::kDisk
                                   : replication::AckAfter::kMemory;
  if (random.chance(0.6)) draw_timers(random, plan);
  if (random.chance(0.8)) draw_buffers(random, plan);
  // Samples and relays otherwise need more than 24 seats.
  if (nodes == 0 && plan.mix != Mix::kGeneral && random.chance(plan.mix == Mix::kCongestion ? 0.7 : 0.25)) {
    plan.cluster.large_roll = 0;
    plan.nodes_per_host = one_of(random, {1U, 2U, 3U, 4U});
  }
  vary(random, plan.queue_stall, {2ms, 40ms, 40ms});
  vary(random, plan.first_retransmit, {200ms});
  vary(random, plan.folders, {Folders::kWitnessedImages, Folders::kWitnessedImages, Folders::kUnsealed});
  if (random.chance(0.8)) plan.cluster.restart_wait = one_of<Duration>(random, {0ms, 200ms, 1s, 3s});
  plan.cluster.restart_without_silent = Random(plan.seed).chance(0.5);
  plan.replication.log_first = plan.mix != Mix::kSecondDeaths || seed % 10 != 0;
  return plan;
}

}  // namespace quorate::sim
