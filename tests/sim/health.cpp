#include "sim/health.h"

#include "cluster/healing/resharding.h"
#include "cluster/state/dead_shards.h"
#include "sim/loggers.h"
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

// Of an emptied folder, the only word is a node that was born at the old address.
bool is_heard_of(const World& world, const cluster::Member& member) {
  const Machine& machine = world.machine(world.number_of(member.node));
  if (machine.folder.id == member.node || machine.process == nullptr) return true;
  if (!world.records.copy(member.copy).moved && machine.starts == 1) return true;
  const cluster::NodeEntry* former = machine.process->agent().map().node(member.node);
  return former == nullptr || (former->address == machine.address && machine.born_here);
}

// R1, S13 and R2, from what was done to each folder and machine. A node with an empty folder has a new id,
// and cannot answer for a seat.
bool disks_can_renew(const World& world, const cluster::Map& map, bool any_seated) {
  const std::vector<cluster::Seat>& seats = map.roll().seats;
  std::size_t answering = 0;
  std::size_t sound = 0;
  std::size_t receipts = 0;
  for (const cluster::Seat& seat : seats) {
    const Machine& machine = world.machine(world.number_of(seat.node));
    if (machine.folder.id != seat.node) continue;
    ++answering;
    sound += machine.has_table_of(seat.run);
    receipts += machine.has_receipt_of(seat.run);
  }
  const std::size_t majority = seats.size() / 2 + 1;
  const bool with_margin = sound >= std::min(seats.size(), majority + world.due_margin(seats));
  if (receipts >= majority && (any_seated || with_margin) && world.each_shard_runs()) return true;

  std::size_t copies = 0;
  std::size_t heard = 0;
  bool any_live = false;
  bool whole_shard = false;
  for (const Record& record : map.active_records()) {
    const std::size_t present = std::ranges::count_if(
        record.in_sync, [&](const cluster::Member& member) { return is_heard_of(world, member); });
    copies += record.in_sync.size();
    heard += present;
    any_live |= std::ranges::any_of(record.in_sync, [&](const auto& member) { return world.holder(member); });
    whole_shard |= present == record.in_sync.size() && !record.slots.empty() &&
                   record.in_sync.size() >= cluster::min_copies_for(world.plan.replicas);
  }
  const bool every_node = std::ranges::all_of(map.nodes(), [&](const cluster::NodeEntry& entry) {
    const Machine& machine = world.machine(world.number_of(entry.id));
    return machine.folder.id == entry.id || (machine.address == entry.address && machine.starts == 1);
  });
  if (heard == copies)
    return with_margin ||
           (every_node && answering >= std::min(seats.size(), majority + world.due_margin(seats)));
  return with_margin && 2 * heard > copies && (any_live || whole_shard);
}

}  // namespace

RollHealth roll_health(const World& world) {
  const cluster::Map* map = nullptr;
  const cluster::Roll* newest = nullptr;
  RollHealth health;
  for (NodeNumber node = 0; node < world.size(); ++node) {
    if (world.process(node) == nullptr) continue;
    const cluster::Agent& agent = world.process(node)->agent();
    const cluster::Roll& roll = agent.map().roll();
    if (newest != nullptr && roll.number != newest->number) health.known_to_all = false;
    if (newest == nullptr || roll.number > newest->number) {
      map = &agent.map();
      newest = &roll;
      health.live = 0;
    }
    if (roll.number == newest->number && agent.stats().seated) ++health.live;
  }
  if (newest == nullptr || newest->seats.empty()) return health;
  health.seats = static_cast<unsigned>(newest->seats.size());
  health.past_proof = !health.has_majority() && !disks_can_renew(world, *map, health.live > 0);
  return health;
}

bool a_shard_is_past_proof(const World& world) {
  return std::ranges::any_of(world.records.newest(), [&](const auto& shard) {
    const Record& record = shard.second;
    if (world.holder(record.primary()) != nullptr || logger_brings_back(world, record)) return false;
    const bool all_heard =
        std::ranges::all_of(record.in_sync, [&](const auto& member) { return is_heard_of(world, member); });
    return !world.records.can_come_back(record, world.always_synced() && all_heard) ||
           (!all_heard && world.records.is_in_doubt(record));
  });
}

std::optional<NodeId> lost_outsider(const World& world, const cluster::Map& map) {
  for (const cluster::NodeEntry& entry : map.nodes()) {
    const Machine& machine = world.machine(world.number_of(entry.id));
    if (machine.folder.id == entry.id || (machine.born_here && machine.address == entry.address)) continue;
    const auto awaits_spares = [&](const auto& shard) { return world.records.is_in_doubt(shard.second); };
    if (!world.plan.cluster.restart_without_silent && !entry.left_out() && !record_that_needs(map, entry) &&
        std::ranges::any_of(world.records.newest(), awaits_spares))
      return entry.id;  // F5
    const auto found = entry.shard ? world.records.newest().find(*entry.shard) : world.records.newest().end();
    if (found == world.records.newest().end()) continue;
    const Record& record = found->second;
    const bool waits =
        world.records.is_in_doubt(record) ||
        std::ranges::none_of(record.in_sync, [&](const auto& member) { return world.holder(member); });
    if (waits && record.in_sync.size() <= world.plan.replicas && record.find(entry.id) == nullptr)
      return entry.id;
  }
  return std::nullopt;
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
  for (const auto& [shard, record] : world.records.newest()) {
    if (world.records.is_in_doubt(record)) return Violation{"a tenure stays in doubt", words(world, record)};
  }
  for (const cluster::NodeEntry& entry : map.nodes()) {
    const NodeNumber node = world.number_of(entry.id);
    if (entry.alive() && world.machine(node).folder.id != entry.id)
      return Violation{"a lost node is never declared FAIL", entry.name()};
  }
  for (const NodeNumber node : world.all()) {
    if (world.process(node)->agent().map().digest() != map.digest())
      return Violation{"maps differ", fmt::format("n0 and n{}", node)};
    const replication::Status status = world.process(node)->data().replica().stats().status;
    if (status.tail) return Violation{"a tail is never dropped", fmt::format("n{}", node)};
    if (status.phase != Phase::kIdle && !map.recorded(world.machine(node).folder.id))
      return Violation{"a spare is not idle", fmt::format("n{}", node)};
  }
  return std::nullopt;
}

}  // namespace quorate::sim
