#include "sim/health.h"

#include "cluster/healing/resharding.h"
#include "sim/words.h"

namespace quorate::sim {
namespace {

using cluster::Record;
using Phase = replication::Status::Phase;

std::optional<Violation> shard_weakness(const World& world, const Record& record) {
  const auto amiss = [&](const char* kind) { return Violation{kind, words(world, record)}; };
  for (const cluster::Member& member : record.in_sync) {
    Process* holder = world.holder(member);
    if (holder == nullptr) return amiss("a dead copy stays in sync");
    const replication::ShardCopy& replica = holder->data().replica();
    if (replica.view() == nullptr || replica.view()->epoch != record.epoch) {
      return amiss("a copy does not learn its record");
    }
    const replication::Status status = replica.stats().status;
    const Phase due = record.led_by(member.copy) ? Phase::kLeading : Phase::kFollowing;
    if (status.phase != due || status.disk_failing) return amiss("an in-sync copy does not play its part");
    if (holder->agent().map().self().abdicated == record.tenure)
      return amiss("a primary asks to be replaced");
  }
  if (record.in_sync.size() <= world.plan.replicas) return amiss("a shard stays short of copies");
  if (record.in_sync.size() > world.plan.replicas + 1) return amiss("a shard keeps too many copies");
  if (record.outgoing || record.incoming) return amiss("a move does not end");
  return std::nullopt;
}

std::optional<Violation> difference(const World& world, const Record& record) {
  const Lists& original = world.holder(record.primary())->data().lists();
  for (const cluster::Member& member : record.in_sync) {
    const Lists& copy = world.holder(member)->data().lists();
    const std::vector<Slot> slots = copy.slots();
    const auto same = [&](Slot slot) { return copy.read(slot) == original.read(slot); };
    if (slots != original.slots() || !std::ranges::all_of(slots, same)) {
      return Violation{"copies differ",
                       fmt::format("n{} in {}", world.number_of(member.node), words(world, record))};
    }
    if (!std::ranges::all_of(slots, [&](Slot slot) { return record.slots.contains(slot); })) {
      return Violation{"a shard keeps another's slots", words(world, record)};
    }
  }
  return std::nullopt;
}

std::optional<Violation> misrouting(const World& world, NodeNumber node) {
  const auto routing = world.process(node)->agent().routing();
  for (const auto& [id, record] : world.records.newest()) {
    if (record.slots.empty()) continue;
    const cluster::Routing::Shard* shard = routing->owner(record.slots.ranges().front().first);
    const Address& primary = world.machine(world.number_of(record.primary().node)).address;
    if (shard == nullptr || shard->epoch != record.epoch || shard->slots != record.slots ||
        routing->nodes[shard->contact].address != primary ||
        shard->state != cluster::Routing::Shard::State::kServing) {
      return Violation{"a node keeps a wrong route", fmt::format("n{} for {}", node, words(world, record))};
    }
  }
  for (const cluster::Routing::Node& other : routing->nodes) {
    if (other.failed && world.machine(world.number_of(other.id)).folder.id == other.id) {
      return Violation{"a live node stays failed",
                       fmt::format("n{} of n{}", node, world.number_of(other.id))};
    }
  }
  return std::nullopt;
}

// S13, from what was done to each seat's folder: a majority and a margin must answer, and those whose folders
// are sound must meet every majority. A node with an empty folder has a new id, and cannot answer.
bool disks_can_renew(const World& world, const std::vector<cluster::Seat>& seats) {
  std::size_t answering = 0;
  std::size_t sound = 0;
  for (const cluster::Seat& seat : seats) {
    const Machine& machine = world.machine(world.number_of(seat.node));
    if (machine.folder.id != seat.node) continue;
    ++answering;
    if (std::ranges::count(machine.past_runs | std::views::take(machine.spoiled_runs), seat.run) == 0)
      ++sound;
  }
  const std::size_t majority = seats.size() / 2 + 1;
  return answering >= std::min(seats.size(), majority + world.due_margin(seats)) &&
         sound + majority > seats.size();
}

}  // namespace

RollHealth roll_health(const World& world) {
  const cluster::Roll* newest = nullptr;
  RollHealth health;
  for (NodeNumber node = 0; node < world.size(); ++node) {
    if (world.process(node) == nullptr) continue;
    const cluster::Agent& agent = world.process(node)->agent();
    const cluster::Roll& roll = agent.map().roll();
    if (newest != nullptr && roll.number != newest->number) health.known_to_all = false;
    if (newest == nullptr || roll.number > newest->number) {
      newest = &roll;
      health.live = 0;
    }
    if (roll.number == newest->number && agent.stats().seated) ++health.live;
  }
  if (newest == nullptr || newest->seats.empty()) return health;
  health.seats = static_cast<unsigned>(newest->seats.size());
  health.past_proof = !health.has_majority() && !disks_can_renew(world, newest->seats);
  return health;
}

std::optional<Violation> weakness(const World& world) {
  for (NodeNumber node = 0; node < world.size(); ++node) {
    const Process* process = world.process(node);
    if (process == nullptr || process->stopping())
      return Violation{"a node does not stop", fmt::format("n{}", node)};
  }
  std::size_t slots = 0;
  for (const auto& [shard, record] : world.records.newest()) {
    if (auto amiss = shard_weakness(world, record)) return amiss;
    slots += record.slots.size();
  }
  if (slots != kSlotCount) return Violation{"slots lack one owner", fmt::format("{} are owned", slots)};
  const RollHealth roll = roll_health(world);
  if (roll.live < roll.seats || roll.seats == 0) {
    return Violation{"the roll is not renewed",
                     fmt::format("{} of {} seats are live", roll.live, roll.seats)};
  }
  if (!roll.known_to_all) return Violation{"a node does not learn the roll", ""};
  return std::nullopt;
}

std::optional<Violation> disagreement(const World& world) {
  if (auto amiss = weakness(world)) return amiss;
  for (const auto& [shard, record] : world.records.newest()) {
    if (auto amiss = difference(world, record)) return amiss;
    for (const NodeNumber node : world.members(shard)) {
      const std::size_t rings = world.machine(node).rings.size();
      if (rings > 1) return Violation{"rings pile up", fmt::format("n{} has {}", node, rings)};
    }
  }
  for (NodeNumber node = 0; node < world.size(); ++node) {
    if (auto amiss = misrouting(world, node)) return amiss;
  }
  return std::nullopt;
}

std::optional<Violation> loose_end(const World& world) {
  if (auto amiss = weakness(world)) return amiss;
  const cluster::Map& map = world.process(0)->agent().map();
  if (!cluster::goal_reached(map)) return Violation{"a resharding does not end", ""};
  for (const cluster::NodeEntry& entry : map.nodes()) {
    const NodeNumber node = world.number_of(entry.id);
    if (entry.alive() && world.machine(node).folder.id != entry.id)
      return Violation{"a lost node is never declared FAIL", entry.name()};
  }
  for (const NodeNumber node : world.all()) {
    if (world.process(node)->agent().map().digest() != map.digest())
      return Violation{"maps differ", fmt::format("n0 and n{}", node)};
    const replication::Status status = world.process(node)->data().replica().stats().status;
    if (status.phase != Phase::kIdle && !map.recorded(world.machine(node).folder.id))
      return Violation{"a spare is not idle", fmt::format("n{}", node)};
  }
  return std::nullopt;
}

}  // namespace quorate::sim
