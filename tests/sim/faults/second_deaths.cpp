// Faults that leave a shard with one full copy and a logger, and then strike those.
#include "sim/faults/faults.h"

namespace quorate::sim {

void Faults::leave_one_copy(const Nodes& /*victims*/, Duration lasting) {
  const ShardId shard = any_shard();
  Nodes doomed = world_.members(shard);
  std::erase(doomed, stage_.pick(doomed));
  const Duration away = 2 * world_.plan.cluster.timing.given.node_timeout + lasting;
  note("slow full copies down, and take away", doomed, away);
  world_.network.copy_time = stage_.any_scale(100ms, 8s);
  undo_after(2 * away, [this] { world_.network.copy_time = {}; });
  for (const NodeNumber node : doomed) {
    stage_.after(stage_.any_scale(10us, away / 2), [=, this] {
      if (!running_) return;
      const auto loss = static_cast<Loss>(stage_.random.below(3));
      if (loss == Loss::kPause) return pause({node}, away);
      if (loss == Loss::kPowerCut) world_.cut_power(node);
      kill({node}, away);
    });
  }
  strike_once_logged(shard, stage_.now() + 2 * away, lasting);
}

void Faults::strike_once_logged(ShardId shard, Instant until, Duration lasting) {
  const auto found = world_.records.newest().find(shard);
  if (!running_ || found == world_.records.newest().end() || stage_.now() > until) return;
  if (!found->second.logger)
    return stage_.after(20ms, [=, this] { strike_once_logged(shard, until, lasting); });
  const Nodes both{world_.members(shard).front(), world_.number_of(found->second.logger->node)};
  const Nodes victims = stage_.pick(std::array{Nodes{both[0]}, Nodes{both[0]}, Nodes{both[1]}, both});
  if (stage_.random.chance(0.3)) back_up(stage_.pick(victims));
  stage_.after(stage_.any_scale(1ms, 1s), [=, this] {
    if (!running_) return;
    if (stage_.random.chance(0.4)) return strike(victims);
    for (const NodeNumber node : victims) {
      if (stage_.random.chance(0.4)) world_.cut_power(node);
      kill({node}, stage_.any_scale(10ms, 10ms + 3 * lasting));
    }
    if (!folder_spoiled_ && stage_.random.chance(0.5)) spoil(stage_.pick(victims));
  });
}

}  // namespace quorate::sim
