#include "sim/world.h"

#include <algorithm>

#include "base/check.h"
#include "base/testing.h"
#include "cluster/folder/seal_state.h"
#include "cluster/paxos/acceptor_state.h"

namespace quorate::sim {
namespace {

// Ports below this stand for the names of seeds, which follow a node to its new address.
constexpr std::uint16_t kFirstPort = 100;

cluster::SealState seal_in(const Folder& folder) {
  return folder.seal.state ? from_stored<cluster::SealState>(*folder.seal.state).value()
                           : cluster::SealState();
}

}  // namespace

World::World(const Plan& plan, Detail detail)
    : plan(plan),
      stage(plan.seed, detail),
      network(stage, this->plan),
      history(stage),
      records(stage, plan.replicas + 1),
      machines_(plan.nodes()),
      by_port_(kFirstPort, kNobody),
      bus_bytes_(plan.nodes()) {
  stage.trace(Detail::kSteps, kNobody, "{}", to_text(plan));
  for (NodeNumber node = 0; node < size(); ++node) {
    Machine& machine = machines_[node];
    machine.number = node;
    machine.rack = plan.rack_of(node);
    if (plan.zones != 0) machine.zone = fmt::format("z{}", machine.rack % plan.zones);
    machine.host = plan.host_of(node);
    machine.highest_level = plan.level;
    machine.sync_time = plan.sync_time;
    if (node < kSeeds) by_port_[node + 1] = node;
    change_address(node);
    new_folder(machine);
  }
  for (NodeNumber node = 0; node < size(); ++node) start(node);
}

bool World::run_until(const std::function<bool()>& done, Duration limit, Duration step) {
  for (const Instant end = stage.now() + limit; !done(); run_for(step)) {
    if (stage.now() >= end) return false;
  }
  return true;
}

void World::new_folder(Machine& machine) {
  machine.folder = {};
  machine.backup.reset();
  machine.lose_receipt();
  machine.starts = 0;
  machine.born_here = true;
  auto& id = machine.folder.id.bytes;
  std::ranges::generate(id, [&] { return static_cast<std::uint8_t>(stage.random()); });
  // The second half of the id's short form, which the nodes' own messages show, reads as the node's number.
  const auto digits = [](unsigned two) { return static_cast<std::uint8_t>(two / 10 * 16 + two % 10); };
  id[2] = digits(machine.number / 100);
  id[3] = digits(machine.number % 100);
  numbers_[machine.folder.id] = machine.number;
}

// Under any roll that a folder holds, those seats that lack a later beat of this machine's are no majority.
bool World::is_witnessed(const Machine& machine) const {
  const std::uint64_t beat = seal_in(machine.folder).beat;
  const auto lacks_a_later = [&](const cluster::Seat& seat) {
    const Folder& folder = machines_[number_of(seat.node)].folder;
    return std::ranges::none_of(seal_in(folder).kept, [&](const cluster::KeptBeat& kept) {
      return kept.node == machine.folder.id && kept.count > beat;
    });
  };
  return std::ranges::all_of(machines_, [&](const Machine& other) {
    const std::optional<std::string>& map = other.folder.agent_files.map;
    const cluster::Roll roll = map ? from_stored<cluster::MapFile>(*map).value().roll : cluster::Roll();
    return std::cmp_less(std::ranges::count_if(roll.seats, lacks_a_later), roll.majority());
  });
}

void World::spoil_last_write(NodeNumber node) {
  Machine& machine = machines_[node];
  records.damaged(node);
  machine.ever_corrupted = true;
  const Volume::Names& names = machine.folder.volume.names();
  const auto& [name, segment] = *std::prev(names.lower_bound("log."));
  *std::ranges::mismatch(segment->bytes, machine.backup.value().volume.names().at(name)->bytes).in1 ^= 1;
  segment->durable = segment->bytes;
}

void World::put_log_back(NodeNumber node) {
  Machine& machine = machines_[node];
  records.damaged(node);
  machine.folder.volume = machine.backup.value().volume.copy();
}

void World::touch_folder(NodeNumber node) {
  cluster::FoundSeal::Match& match = machines_[node].folder.seal.match;
  match = std::min(match, cluster::FoundSeal::Match::kButForTimes);
}

void World::start(NodeNumber node) {
  Machine& machine = machines_[node];
  if (machine.process != nullptr) return;
  stage.trace(Detail::kSteps, node, "* starts as {}", machine.folder.id.brief());
  if (std::exchange(machine.is_image, false) && plan.folders == Folders::kWitnessedImages) {
    if (is_witnessed(machine)) {
      QUORATE_PROBE("sim: an image of a disk is put back");
    } else {
      move_folder(node);
    }
  }
  machine.powered = true;
  ++machine.starts;
  machine.disk_troubled_this_run = machine.disk_trouble != DiskTrouble::kNone;
  machine.process = &processes_.emplace_back(*this, machine);
}

Cores& World::share_cores(const Nodes& nodes, unsigned count) {
  Cores& cores = cores_.emplace_back(stage, count);
  for (const NodeNumber node : nodes) {
    machines_[node].cores = &cores;
    if (process(node) != nullptr) process(node)->cores_changed();
  }
  return cores;
}

void World::end_process(Machine& machine) {
  if (machine.process == nullptr) return;
  machine.past_runs.push_back(machine.process->agent().map().node(machine.folder.id)->run);
  ended_at_[machine.past_runs.back()] = stage.now();
  const std::optional<std::string>& votes = machine.folder.agent_files.table;
  const auto file = votes ? from_stored<cluster::TableFile>(*votes) : std::nullopt;
  if (file && file->table.seal.driver == machine.past_runs.back()) driver_died_in_ = file->table.roll;
  std::exchange(machine.process, nullptr)->end(machine.powered);
}

void World::kill(NodeNumber node) {
  if (process(node) != nullptr) stage.trace(Detail::kSteps, node, "* is killed");
  end_process(machines_[node]);
}

void World::exited(NodeNumber node) {
  stage.trace(Detail::kSteps, node, "* exits cleanly");
  const bool keeps_receipt = process(node) != nullptr && process(node)->agent().seat_is_needed();
  end_process(machines_[node]);
  if (!keeps_receipt) machines_[node].lose_receipt();
}

void World::cut_power(NodeNumber node, bool rings_left) {
  stage.trace(Detail::kSteps, node, "* loses power{}", rings_left ? ", but keeps its rings" : "");
  Machine& machine = machines_[node];
  machine.powered = false;
  end_process(machine);
  machine.folder.volume.lose_power(stage.random);
  if (!rings_left) {
    machine.rings.clear();
    machine.lose_receipt();
  }
  records.lost_power(node);
}

HostMemory World::change_host(NodeNumber node, HostMemory memory) {
  Machine& machine = machines_[node];
  stage.trace(Detail::kSteps, node, "* has its disk moved to another host");
  HostMemory left{std::exchange(machine.rings, std::move(memory.rings)), machine.receipt};
  machine.lose_receipt();
  machine.receipt = memory.receipt;
  records.lost_power(node);
  return left;
}

void World::lose(const Nodes& nodes, Loss loss) {
  stage.trace(Detail::kSteps, nodes.front(), "* is lost with {} others, in way {}", nodes.size() - 1,
              static_cast<int>(loss));
  if (loss == Loss::kPartition) network.impair(nodes, all_but(nodes), {});
  for (const NodeNumber node : nodes) {
    if (loss == Loss::kKill) kill(node);
    if (loss == Loss::kPowerCut) cut_power(node);
    if (loss == Loss::kPause) process(node)->pause(Process::Part::kAll);
  }
}

void World::regain(const Nodes& nodes, Loss loss) {
  network.mend_all();
  for (const NodeNumber node : nodes) {
    if (loss == Loss::kPause) process(node)->resume(Process::Part::kAll);
    start(node);
  }
}

void World::back_up(NodeNumber node) {
  stage.trace(Detail::kSteps, node, "* has its folder copied");
  Machine& machine = machines_[node];
  machine.backup = machine.folder.copy();
  machine.seated_since_backup =
      machine.process == nullptr || machine.process->agent().map().roll().seat_of(machine.folder.id);
}

void World::discard_backups() {
  for (Machine& machine : machines_) machine.backup.reset();
}

void World::damage(NodeNumber node, Damage damage) {
  Machine& machine = machines_[node];
  QUORATE_CHECK(machine.process == nullptr);
  records.damaged(node);
  machine.spoiled_runs = machine.past_runs.size();
  machine.born_here = false;
  machine.ever_corrupted = machine.ever_corrupted || damage == Damage::kCorrupt;
  std::string what = "an empty folder";
  if (damage == Damage::kOlder) {
    machine.folder = machine.backup.value().copy();
    machine.is_image = plan.folders != Folders::kCopies;
    if (!machine.is_image) move_folder(node);
    what = "its older folder";
  } else if (damage == Damage::kEmpty) {
    new_folder(machine);
  } else if (damage == Damage::kCorrupt && stage.random.chance(0.8)) {
    what = "a corrupt folder: " + machine.folder.volume.corrupt(stage.random);
  } else if (damage == Damage::kCorrupt && stage.random.chance(0.5)) {
    machine.folder.agent_files.map.reset();
    what = "a corrupt map";
  } else {
    machine.folder.agent_files.table.reset();
    what = "a corrupt table";
  }
  stage.trace(Detail::kSteps, node, "* gets {}", what);
}

void World::change_address(NodeNumber node) {
  Machine& machine = machines_[node];
  if (machine.process != nullptr) return;
  if (machine.address.port != 0) by_port_[machine.address.port] = kNobody;
  machine.address = {fmt::format("n{}", node), static_cast<std::uint16_t>(by_port_.size())};
  by_port_.push_back(node);
  machine.born_here = machine.starts == 0;
  records.moved(node);
  if (stage.now() != Instant()) stage.trace(Detail::kSteps, node, "* moves to {}", machine.address.text());
}

void World::ask_for(NodeNumber node, replication::AckAfter rule) {
  asked_for_memory_ |= rule == replication::AckAfter::kMemory;
  machines_[node].ack_after = rule;
  if (Process* running = process(node)) running->ask_for(rule);
}

void World::set_disk(NodeNumber node, DiskTrouble trouble, Duration sync_time) {
  machines_[node].disk_trouble = trouble;
  machines_[node].disk_troubled_this_run |= trouble != DiskTrouble::kNone;
  machines_[node].sync_time = sync_time;
  if (process(node) != nullptr) process(node)->disk_speed_changed();
}

Nodes World::nodes(const std::function<bool(NodeNumber)>& wanted) const {
  Nodes found;
  for (NodeNumber node = 0; node < size(); ++node) {
    if (wanted(node)) found.push_back(node);
  }
  return found;
}

Nodes World::all() const { return all_but({}); }

Nodes World::all_but(const Nodes& some) const {
  return nodes([&](NodeNumber node) { return std::ranges::find(some, node) == some.end(); });
}

Nodes World::rack(unsigned rack) const {
  return nodes([&](NodeNumber node) { return machines_[node].rack == rack; });
}

unsigned World::due_margin(const std::vector<cluster::Seat>& seats) const {
  std::map<unsigned, unsigned> on_host;
  for (const cluster::Seat& seat : seats) ++on_host[machines_[number_of(seat.node)].host];
  return std::max(static_cast<unsigned>(seats.size() / 10), std::ranges::max(on_host | std::views::values));
}

Nodes World::members(ShardId shard) const {
  Nodes found;
  for (const cluster::Member& member : records.newest().at(shard).in_sync) {
    found.push_back(number_of(member.node));
  }
  return found;
}

Process* World::holder(const cluster::Member& member) const {
  Process* found = process(number_of(member.node));
  return found != nullptr && found->data().replica().stats().status.copy == member.copy ? found : nullptr;
}

std::vector<Address> World::seeds_of(NodeNumber node) const {
  std::vector<Address> seeds;
  for (NodeNumber seed = 0; seed < std::min(kSeeds, size()); ++seed) {
    if (seed != node) seeds.push_back({"seed", static_cast<std::uint16_t>(seed + 1)});
  }
  if (machines_[node].further_seed) seeds.push_back(*machines_[node].further_seed);
  return seeds;
}

}  // namespace quorate::sim
