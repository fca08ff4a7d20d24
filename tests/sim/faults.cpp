#include "sim/faults.h"

#include <fmt/ranges.h>

#include <array>

#include "sim/health.h"
#include "sim/words.h"

namespace quorate::sim {
namespace {

using Damage = World::Damage;
using Part = Process::Part;

constexpr std::array<std::string_view, 16> kMoments{
    "suspect", "fail", "stand", "stand",      "take-over", "evict",     "admit",       "renewal",
    "save",    "hold", "held",  "rebuilding", "remnants",  "caught-up", "transferred", "move"};

}  // namespace

Faults::Faults(World& world)
    : world_(world),
      stage_(world.stage),
      gap_(stage_.any_scale(400ms, 8s)),
      longest_(stage_.pick(std::array<Duration, 3>{1s, 6s, 20s})),
      aims_(stage_.random.chance(0.6)),
      backed_up_with_seat_(world.size()) {
  constexpr std::array<Kind, 19> kAll{{{&Faults::kill, 5},
                                       {&Faults::kill_during_disk_work, 2},
                                       {&Faults::terminate, 2},
                                       {&Faults::cut_power, 2},
                                       {&Faults::spoil_folder, 3},
                                       {&Faults::cold_start, 1},
                                       {&Faults::readdress, 1},
                                       {&Faults::pause, 5},
                                       {&Faults::starve, 1},
                                       {&Faults::partition, 6},
                                       {&Faults::degrade_network, 3},
                                       {&Faults::censor, 5},
                                       {&Faults::reset_links, 2},
                                       {&Faults::trouble_disk, 3},
                                       {&Faults::skew_clock, 1},
                                       {&Faults::hand_over, 3},
                                       {&Faults::drain, 1},
                                       {&Faults::forget, 1},
                                       {&Faults::reshard, 2}}};
  const double share = stage_.pick(std::array{0.15, 0.4, 0.4, 0.8});
  while (kinds_.empty()) {
    for (const Kind& kind : kAll) {
      if (stage_.random.chance(share)) kinds_.insert(kinds_.end(), kind.weight, kind);
    }
  }
}

void Faults::start() {
  running_ = true;
  world_.on_moment = [this](std::string_view moment, NodeNumber node) { aim(moment, node); };
  for (const NodeNumber node : world_.all()) {
    stage_.after(stage_.any_scale(50ms, 20s), [this, node] { back_up(node); });
  }
  strike_next();
}

void Faults::stop() {
  stage_.trace(Detail::kSteps, kNobody, "* faults stop");
  running_ = false;
  world_.on_moment = nullptr;
  while (!undos_.empty()) undos_.extract(undos_.begin()).mapped()();
}

void Faults::strike_next() {
  if (!running_) return;
  if (folder_spoiled_ && !weakness(world_)) folder_spoiled_ = table_lost_ = false;
  strike(draw_victims());
  if (aims_) aimed_at_ = stage_.pick(kMoments);
  const Duration gap =
      stage_.random.chance(0.3) ? stage_.any_scale(100us, gap_) : stage_.random.between(0us, 2 * gap_);
  stage_.after(gap, [this] { strike_next(); });
}

void Faults::strike(const Nodes& victims) {
  const Duration lasting = stage_.any_scale(stage_.random.chance(0.2) ? 1ms : 200ms, longest_);
  if (running_ && !victims.empty()) (this->*stage_.pick(kinds_).strike)(victims, lasting);
}

void Faults::aim(std::string_view moment, NodeNumber node) {
  if (moment != aimed_at_) return;
  aimed_at_ = stage_.random.chance(0.4) ? stage_.pick(kMoments) : "";
  const Duration delay = stage_.any_scale(1us, 4 * (world_.plan.latency + world_.plan.sync_time));
  stage_.after(delay, [this, node] { strike(stage_.random.chance(0.7) ? Nodes{node} : draw_victims()); });
}

ShardId Faults::any_shard() {
  const auto& shards = world_.records.newest();
  return std::next(shards.begin(), static_cast<int>(stage_.random.below(shards.size())))->first;
}

Nodes Faults::draw_victims() {
  const Machine& any = world_.machine(static_cast<NodeNumber>(stage_.random.below(world_.size())));
  const Nodes members = world_.members(any_shard());
  const std::uint64_t draw = stage_.random.below(100);
  if (draw < 25) return {members.front()};
  if (draw < 50) return {any.number};
  if (draw < 58) return {members.back()};
  if (draw < 64) return {members.begin() + 1, members.end()};
  if (draw < 70) return {members.begin(), members.end() - 1};
  if (draw < 76) return members;
  if (draw < 80) return world_.nodes([&](NodeNumber node) { return world_.machine(node).host == any.host; });
  if (draw < 90) return world_.rack(any.rack);
  if (draw < 96) return world_.nodes([&](NodeNumber) { return stage_.random.chance(0.35); });
  return world_.all();
}

void Faults::undo_after(Duration delay, Task undo) {
  undos_[++last_undo_] = std::move(undo);
  stage_.after(delay, [this, id = last_undo_] {
    if (auto due = undos_.extract(id)) due.mapped()();
  });
}

void Faults::note(const char* what, const Nodes& victims, Duration lasting) {
  stage_.trace(Detail::kSteps, kNobody, "* {} n{} for {:.3f} s", what, fmt::join(victims, ",n"),
               seconds(lasting));
}

template <typename Act>
void Faults::for_processes(const Nodes& victims, Act act) {
  for (const NodeNumber node : victims) {
    if (Process* process = world_.process(node)) act(*process);
  }
}

// ---- Processes ----

void Faults::restart_after(NodeNumber node, Duration delay) {
  undo_after(stage_.random.between(delay * 3 / 4, delay), [this, node] { world_.start(node); });
}

void Faults::kill(const Nodes& victims, Duration lasting) {
  for (const NodeNumber node : victims) {
    world_.kill(node);
    restart_after(node, lasting);
  }
}

void Faults::kill_during_disk_work(const Nodes& victims, Duration lasting) {
  const bool power = stage_.random.chance(0.3);
  for_processes({stage_.pick(victims)}, [&](Process& process) {
    const Nodes victim{process.number()};
    process.interrupt_disk_work(static_cast<unsigned>(stage_.random.below(12)), [=, this] {
      stage_.trace(Detail::kSteps, victim[0], "* is interrupted in its disk work");
      if (power) world_.cut_power(victim[0]);
      kill(victim, lasting);
    });
    undo_after(20s, [&process] { process.spare_disk_work(); });
  });
}

void Faults::start_once_stopped(NodeNumber node) {
  const Process* process = world_.process(node);
  if (process != nullptr && process->stopping()) {
    return stage_.after(20ms, [this, node] { start_once_stopped(node); });
  }
  world_.start(node);
}

void Faults::terminate(const Nodes& victims, Duration lasting) {
  note("SIGTERM stops", victims, lasting);
  const bool leave_first = stage_.random.chance(0.8);
  for_processes(victims, [&](Process& process) {
    if (process.stopping()) return;
    process.stop(leave_first);
    undo_after(lasting, [this, node = process.number()] { start_once_stopped(node); });
  });
}

// Machines never die quite together.
void Faults::cut_power(const Nodes& victims, Duration lasting) {
  const bool rings_left = stage_.random.chance(0.3);
  const Duration spread = stage_.any_scale(10us, 2s);
  for (const NodeNumber node : victims) {
    stage_.after(node == victims[0] ? 0us : stage_.random.between(0us, spread), [=, this] {
      if (!running_) return;
      world_.cut_power(node, rings_left);
      restart_after(node, lasting);
    });
  }
}

void Faults::back_up(NodeNumber node) {
  const Process* process = world_.process(node);
  backed_up_with_seat_[node] = process == nullptr || process->agent().stats().seated || weakness(world_);
  world_.back_up(node);
}

void Faults::spoil(NodeNumber node) {
  const bool older = world_.machine(node).backup && stage_.random.chance(0.5);
  world_.damage(node, older ? Damage::kOlder : stage_.pick(std::array{Damage::kCorrupt, Damage::kEmpty}));
  folder_spoiled_ = true;
  table_lost_ = table_lost_ || !older;
}

// A folder that is only a little older does most harm, and most of all when its peers restart too.
void Faults::spoil_folder(const Nodes& victims, Duration lasting) {
  const NodeNumber node = stage_.pick(victims);
  if (stage_.random.chance(0.6)) back_up(node);
  stage_.after(stage_.any_scale(2ms, 4s), [=, this] {
    if (!running_) return;
    const Nodes stopped = stage_.random.chance(0.3) ? world_.all() : victims;
    if (stage_.random.chance(world_.plan.replication.ack_after_disk ? 0.5 : 0.1)) {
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

void Faults::readdress(const Nodes& victims, Duration lasting) {
  kill(victims, lasting);
  for (const NodeNumber node : victims) world_.change_address(node);
}

void Faults::pause(const Nodes& victims, Duration lasting) {
  constexpr std::array kNames{"pause the data thread of", "pause the bus thread of", "hang the disk of",
                              "pause"};
  const Part part =
      stage_.pick(std::array{Part::kAll, Part::kAll, Part::kAll, Part::kData, Part::kBus, Part::kDisk});
  note(kNames[static_cast<int>(part)], victims, lasting);
  for_processes(victims, [&](Process& process) {
    process.pause(part);
    undo_after(lasting, [&process, part] { process.resume(part); });
  });
}

void Faults::starve(const Nodes& victims, Duration lasting) {
  note("starve the CPU of", victims, lasting);
  const Duration lag = stage_.any_scale(2ms, 600ms);
  for_processes(victims, [&](Process& process) {
    process.set_lag(lag);
    undo_after(lasting, [this, &process] { process.set_lag(world_.plan.thread_lag); });
  });
}

void Faults::skew_clock(const Nodes& victims, Duration lasting) {
  note("skew the clock of", victims, lasting);
  for_processes(victims, [&](Process& process) {
    if (stage_.random.chance(0.3)) return process.jump_clock(stage_.any_scale(10ms, 3600s));
    process.set_clock_rate(stage_.pick(std::array{10, 50, 90, 110, 200, 500}));
    undo_after(lasting, [&process] { process.set_clock_rate(100); });
  });
}

// ---- The network and disks ----

void Faults::partition(const Nodes& victims, Duration lasting) {
  Nodes others = world_.all_but(victims);
  if (others.empty() || stage_.random.chance(0.35))
    others = world_.nodes([&](NodeNumber) { return stage_.random.chance(0.5); });
  const std::uint64_t direction = stage_.random.below(4);
  const std::uint64_t protocols = stage_.random.below(6);
  const Impairment cut{protocols == 0 ? kLinkPackets : (protocols == 1 ? kDatagrams : ~Packets{})};
  stage_.trace(Detail::kSteps, kNobody, "* cut {} n{} {} n{} for {:.3f} s",
               protocols == 0 ? "links" : (protocols == 1 ? "datagrams" : "all"), fmt::join(victims, ",n"),
               direction == 0 ? "<-" : (direction == 1 ? "->" : "<->"), fmt::join(others, ",n"),
               seconds(lasting));
  const auto id = direction == 0 ? world_.network.impair(others, victims, cut, true)
                                 : world_.network.impair(victims, others, cut, direction == 1);
  undo_after(lasting, [this, id] { world_.network.mend(id); });
}

void Faults::degrade_network(const Nodes& victims, Duration lasting) {
  const Impairment harm{.loss = stage_.pick(std::array{0.0, 0.02, 0.2, 0.5}),
                        .duplication = stage_.pick(std::array{0.0, 0.1, 0.5}),
                        .delay = stage_.any_scale(100us, 500ms),
                        .stragglers = stage_.pick(std::array{0.0, 0.05, 0.4})};
  const Nodes affected = stage_.random.chance(0.5) ? victims : world_.all();
  note("lose, repeat and delay the packets of", affected, 2 * lasting);
  const auto id = world_.network.impair(affected, world_.all(), harm);
  undo_after(2 * lasting, [this, id] { world_.network.mend(id); });
}

// Holding up one step of a protocol keeps its rivals and its other steps racing for far longer.
void Faults::censor(const Nodes& victims, Duration lasting) {
  using namespace cluster;  // NOLINT(google-build-using-namespace)
  static const std::vector<Message> kSteps{News{},
                                           News{},
                                           Pull{},
                                           Renewal{},
                                           Roll{},
                                           Unreachable{},
                                           VoteRequest{},
                                           Vote{},
                                           Claim{},
                                           Claim{},
                                           Accepted{},
                                           Accepted{},
                                           Refusal{},
                                           SealRequest{},
                                           Sealed{},
                                           RenewalClaim{},
                                           RenewalAccepted{},
                                           RenewalChosen{},
                                           Outbid{},
                                           Yielded{},
                                           Assign{}};
  Impairment harm{.packets = 0,
                  .loss = stage_.pick(std::array{0.0, 0.5, 0.9, 1.0}),
                  .delay = stage_.any_scale(20ms, 3s),
                  .stragglers = 0.1};
  std::string what = "hold up";
  do {
    const Message step = stage_.pick(kSteps);
    harm.packets |= 1ULL << step.index();
    what += " " + words(step);
  } while (stage_.random.chance(0.6));
  const Nodes affected = stage_.random.chance(0.4) ? victims : world_.all();
  note((what + " for").c_str(), affected, 3 * lasting);
  const auto id = world_.network.impair(affected, world_.all(), harm);
  undo_after(3 * lasting, [this, id] { world_.network.mend(id); });
}

void Faults::reset_links(const Nodes& victims, Duration /*lasting*/) {
  note("reset links of", victims, 0us);
  for_processes(victims, [&](Process& process) {
    for (Socket* socket : process.data().sockets()) {
      if (stage_.random.chance(0.7)) socket->reset(stage_.random.chance(0.3));
    }
  });
}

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

// ---- Planned work ----

void Faults::hand_over(const Nodes& /*victims*/, Duration /*lasting*/) {
  const Nodes members = world_.members(any_shard());
  do {
    for_processes({stage_.pick(members)}, [](Process& process) { process.request("FAILOVER", "", nullptr); });
  } while (stage_.random.chance(0.3));
}

void Faults::drain(const Nodes& victims, Duration lasting) {
  const NodeNumber node = victims.front();
  for_processes({node}, [&](Process& process) {
    const std::string target = fmt::format(R"({{"node": "{}")", world_.machine(node).folder.id.hex());
    process.request("DRAIN", target + "}", [=, this, &process](const cluster::Answer&) {
      undo_after(running_ ? lasting : 1ms,
                 [&process, target] { process.request("DRAIN", target + R"(, "undo": true})", nullptr); });
    });
  });
}

// Refused unless the node is FAIL and in no record. One that was only away must find its way back in.
void Faults::forget(const Nodes& victims, Duration lasting) {
  const NodeNumber node = victims.front();
  kill({node}, lasting);
  stage_.after(stage_.random.between(0us, lasting), [this, node] {
    if (!running_) return;
    for_processes({stage_.pick(world_.all())}, [&](Process& process) {
      process.request("FORGET", fmt::format(R"({{"node": "{}"}})", world_.machine(node).folder.id.hex()),
                      nullptr);
    });
  });
}

void Faults::reshard(const Nodes& victims, Duration /*lasting*/) {
  const std::uint64_t most = world_.size() / (world_.plan.replicas + 1);
  const std::uint64_t shards = most - stage_.random.below(std::min<std::uint64_t>(most, 3));
  for_processes({victims.front()}, [&](Process& process) {
    process.request("RESHARD", fmt::format(R"({{"shards": {}, "confirm": true}})", shards), nullptr);
  });
}

}  // namespace quorate::sim
