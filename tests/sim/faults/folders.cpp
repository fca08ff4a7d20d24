// Faults in disks and in what they hold.
#include "sim/faults/faults.h"
#include "sim/health.h"

namespace quorate::sim {

using Damage = World::Damage;

void Faults::trouble_disk(const Nodes& victims, Duration lasting) {
  constexpr std::array kNames{"slow the disk of", "fill the disk of", "fail the syncs of"};
  const auto trouble = static_cast<DiskTrouble>(stage_.random.below(kNames.size()));
  note(kNames[static_cast<int>(trouble)], victims, lasting);
  const Duration usual = world_.plan.sync_time;
  const Duration sync_time = trouble == DiskTrouble::kNone ? stage_.any_scale(30ms, 1500ms) : usual;
  for (const NodeNumber node : victims) {
    world_.set_disk(node, trouble, sync_time);
    undo_after(lasting, [=, this] { world_.set_disk(node, DiskTrouble::kNone, usual); });
  }
}

void Faults::back_up(NodeNumber node) {
  if (backups_kept_) return;
  const Process* process = world_.process(node);
  backed_up_with_seat_[node] = process == nullptr || process->agent().stats().seated || weakness(world_);
  world_.back_up(node);
}

void Faults::spoil(NodeNumber node) {
  const bool older = world_.machine(node).backup && stage_.random.chance(0.5);
  world_.damage(node, older ? Damage::kOlder : stage_.pick(std::array{Damage::kCorrupt, Damage::kEmpty}));
  folder_spoiled_ = true;
}

// A folder that is only a little older does most harm, and most of all when its peers restart too.
void Faults::spoil_folder(const Nodes& victims, Duration lasting) {
  const NodeNumber node = stage_.pick(victims);
  if (stage_.random.chance(0.6)) back_up(node);
  stage_.after(stage_.any_scale(2ms, 4s), [=, this] {
    if (!running_) return;
    const Nodes stopped = stage_.random.chance(0.3) ? world_.all() : victims;
    if (stage_.random.chance(world_.plan.replication.ack_after == replication::AckAfter::kDisk ? 0.5 : 0.1)) {
      for (const NodeNumber each : stopped) world_.cut_power(each, stage_.random.chance(0.3));
    }
    kill(stopped, lasting);
    if (!folder_spoiled_) spoil(node);
  });
}

void Faults::cold_start(const Nodes& /*victims*/, Duration lasting) {
  Nodes spoiled;
  if (!weakness(world_) && world_.plan.replicas >= 2) {
    for (const auto& [shard, record] : world_.records.newest()) {
      const NodeNumber node = stage_.pick(world_.members(shard));
      if (!world_.process(node)->agent().stats().seated && !backed_up_with_seat_[node])
        spoiled.push_back(node);
    }
  }
  kill(world_.all(), lasting);
  if (folder_spoiled_) return;
  for (const NodeNumber node : spoiled) spoil(node);
}

// One copy of a shard keeps its folder, and comes back last. The others go back to an earlier moment.
void Faults::roll_back_a_shard(const Nodes& /*victims*/, Duration lasting) {
  const ShardId shard = any_shard();
  const Nodes members = world_.members(shard);
  if (folder_spoiled_ || members.size() < 3) return;
  const Duration spread = stage_.any_scale(10us, 1s);
  for (const NodeNumber node : members)
    stage_.after(stage_.random.between(0us, spread), [this, node] { back_up(node); });
  stage_.after(spread + stage_.any_scale(2ms, 3s), [=, this] {
    if (!running_ || folder_spoiled_) return;
    const Nodes stopped = stage_.random.chance(0.3) ? world_.all() : members;
    const bool cleanly = stage_.random.chance(0.35);
    if (cleanly) for_processes(stopped, [](Process& process) { process.stop(false); });
    undo_after(cleanly ? 300ms : 0ms, [=, this] {
      const bool power_fails = running_ && stage_.random.chance(0.7);
      for (const NodeNumber node : stopped) {
        power_fails ? world_.cut_power(node, stage_.random.chance(0.2)) : world_.kill(node);
      }
      const Nodes older = running_ && !folder_spoiled_ ? choose_older(shard, stopped) : Nodes{};
      for (const NodeNumber node : older) world_.damage(node, Damage::kOlder);
      folder_spoiled_ = folder_spoiled_ || !older.empty();
      for (const NodeNumber node : stopped) {
        const bool last = std::ranges::count(members, node) > std::ranges::count(older, node);
        restart_after(node, last ? lasting + stage_.any_scale(1ms, 10s) : lasting);
      }
    });
  });
}

// S13's margin may be as low as one, so only one of them may have held a seat.
Nodes Faults::choose_older(ShardId shard, const Nodes& stopped) {
  if (!world_.records.newest().contains(shard)) return {};
  Nodes members = world_.members(shard);
  std::erase(members, stage_.pick(members));
  Nodes older;
  unsigned seats = 0;
  for (const NodeNumber node : members) {
    const Machine& machine = world_.machine(node);
    if (!machine.backup || std::ranges::count(stopped, node) == 0) continue;
    if (!machine.seated_since_backup || seats++ == 0) older.push_back(node);
  }
  return older;
}

// Cleanly, by a kill or by a loss of power.
void Faults::stop_all(Task then) {
  const bool cleanly = stage_.random.chance(0.4);
  if (cleanly) for_processes(world_.all(), [](Process& process) { process.stop(false); });
  undo_after(cleanly ? 300ms : 0ms, [this, then = std::move(then)] {
    const bool power_fails = running_ && stage_.random.chance(0.4);
    for (const NodeNumber node : world_.all()) power_fails ? world_.cut_power(node) : world_.kill(node);
    then();
  });
}

// Every folder is copied, as the nodes run or while they are stopped. The cluster goes on, and mostly stops.
// Then any of the copies are put back, the voters' too.
void Faults::restore_folders(const Nodes& /*victims*/, Duration lasting) {
  if (folder_spoiled_ || backups_kept_) return;
  const auto copy_and_go_on = [=, this] {
    for (const NodeNumber node : world_.all()) back_up(node);
    backups_kept_ = true;
    for (const NodeNumber node : world_.all()) world_.start(node);
    const Duration later = stage_.any_scale(20ms, 8s);
    for (std::uint64_t left = stage_.random.below(2 * world_.plan.shards); left > 0; --left) {
      stage_.after(stage_.random.between(0us, later), [this] {
        if (running_) hand_over({}, {});
      });
    }
    undo_after(later, [=, this, copied = world_.records.newest()] {
      if (running_ && stage_.random.chance(0.3)) return restore_any(copied, lasting);
      if (running_) return stop_all([=, this] { restore_any(copied, lasting); });
      backups_kept_ = false;
    });
  };
  if (weakness(world_)) return;
  stage_.random.chance(0.5) ? stop_all(copy_and_go_on) : copy_and_go_on();
}

// Each shard keeps a witness: a copy that has been in sync since the folders were `copied`, or else all that
// it has had. The older folders mostly start first, and may be restarted a few times before the others come.
void Faults::restore_any(const std::map<ShardId, cluster::Record>& copied, Duration lasting) {
  backups_kept_ = false;
  std::map<ShardId, cluster::Record> shards = copied;
  for (const auto& [shard, record] : world_.records.newest()) shards.try_emplace(shard);
  std::set<NodeId> intact;
  for (const auto& [shard, record] : shards) {
    const auto [always, ever] = world_.records.nodes_since(shard, record.epoch);
    if (always.empty()) intact.insert(ever.begin(), ever.end());
    if (!always.empty()) intact.insert(stage_.pick(std::vector(always.begin(), always.end())));
  }
  const double share = stage_.pick(std::array{0.4, 0.8, 1.0});
  const Nodes older = world_.nodes([&](NodeNumber node) {
    const Machine& machine = world_.machine(node);
    return running_ && !folder_spoiled_ && machine.backup && !intact.contains(machine.folder.id) &&
           stage_.random.chance(share);
  });
  const bool reboot = stage_.random.chance(0.7);
  for (const NodeNumber node : older) {
    if (world_.process(node) != nullptr) reboot ? world_.cut_power(node) : world_.kill(node);
    world_.damage(node, Damage::kOlder);
  }
  folder_spoiled_ = folder_spoiled_ || !older.empty();
  if (older.size() > 1) world_.records.voters_may_forget();
  for (const NodeNumber node : world_.all()) {
    const bool first = stage_.random.chance(std::ranges::count(older, node) > 0 ? 0.9 : 0.3);
    restart_after(node, first ? lasting / 8 : lasting / 8 + stage_.any_scale(100ms, 10s));
  }
  if (running_ && stage_.random.chance(0.3)) crash_loop(older, lasting);
}

// Every node stops, in one way or in several, and perhaps again while the cluster is starting.
void Faults::restart_all(const Nodes& victims, Duration lasting) {
  const std::uint64_t way = stage_.random.below(10);
  if (way < 2) return terminate(world_.all(), lasting);
  if (way < 4) return cut_power(world_.all(), lasting);
  const Duration spread = stage_.any_scale(10us, 3s);
  const NodeNumber unlucky = stage_.random.chance(0.5) ? stage_.pick(victims) : kNobody;
  for (const NodeNumber node : world_.all()) {
    stage_.after(stage_.random.between(0us, spread), [=, this] {
      if (!running_) return;
      kill({node}, lasting + stage_.random.between(0us, spread));
      if (node == unlucky && !folder_spoiled_) spoil(node);
    });
  }
}

}  // namespace quorate::sim
