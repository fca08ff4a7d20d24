#include "sim/faults/faults.h"

#include <fmt/ranges.h>

#include <array>

#include "sim/health.h"

namespace quorate::sim {
namespace {

constexpr std::array<std::string_view, 16> kMoments{
    "suspect", "fail", "stand", "stand",      "take-over", "evict",     "admit",       "renewal",
    "save",    "hold", "held",  "rebuilding", "remnants",  "caught-up", "transferred", "move"};

}  // namespace

Faults::Faults(World& world)
    : world_(world),
      stage_(world.stage),
      plan_{.gap = stage_.any_scale(400ms, 8s),
            .longest = stage_.pick(std::array<Duration, 3>{1s, 6s, 20s}),
            .aims = stage_.random.chance(0.6)},
      backed_up_with_seat_(world.size()) {
  // The weights are for each Mix in turn.
  constexpr std::array<Kind, 27> kAll{
      {{"kill", &Faults::kill, {5, 5, 2, 5, 2}},
       {"kill_during_disk_work", &Faults::kill_during_disk_work, {2, 1, 1, 0, 2}},
       {"terminate", &Faults::terminate, {2, 2, 1, 2, 2}},
       {"cut_power", &Faults::cut_power, {2, 2, 2, 2, 2}},
       {"spoil_folder", &Faults::spoil_folder, {3, 6, 2, 1, 2}},
       {"cold_start", &Faults::cold_start, {1, 4, 1, 1, 1}},
       {"readdress", &Faults::readdress, {1, 2, 1, 1, 1}},
       {"pause", &Faults::pause, {5, 2, 2, 5, 2}},
       {"starve", &Faults::starve, {1, 1, 0, 2, 1}},
       {"partition", &Faults::partition, {6, 3, 2, 6, 2}},
       {"degrade_network", &Faults::degrade_network, {3, 1, 1, 3, 2}},
       {"censor", &Faults::censor, {5, 5, 2, 3, 2}},
       {"reset_links", &Faults::reset_links, {2, 0, 1, 2, 2}},
       {"trouble_disk", &Faults::trouble_disk, {3, 3, 2, 1, 2}},
       {"skew_clock", &Faults::skew_clock, {1, 0, 0, 1, 1}},
       {"hand_over", &Faults::hand_over, {3, 2, 2, 2, 2}},
       {"drain", &Faults::drain, {1, 1, 1, 1, 1}},
       {"forget", &Faults::forget, {1, 3, 1, 1, 1}},
       {"reshard", &Faults::reshard, {2, 3, 2, 1, 2}},
       {"change_ack_after", &Faults::change_ack_after, {1, 2, 1, 0, 1}},
       {"sicken", &Faults::sicken, {4, 1, 1, 3, 2}},
       {"restart_all", &Faults::restart_all, {0, 6, 0, 0, 1}},
       {"crash_loop", &Faults::crash_loop, {0, 3, 0, 0, 0}},
       {"roll_back_a_shard", &Faults::roll_back_a_shard, {0, 0, 10, 0, 0}},
       {"restore_folders", &Faults::restore_folders, {0, 0, 10, 0, 1}},
       {"leave_one_copy", &Faults::leave_one_copy, {0, 0, 0, 0, 16}},
       {"congest", &Faults::congest, {0, 0, 0, 6, 0}}}};
  const auto mix = static_cast<std::size_t>(world.plan.mix);
  const double share = stage_.pick(std::array{0.15, 0.4, 0.4, 0.8});
  while (plan_.weights.empty()) {
    for (const Kind& kind : kAll) {
      const unsigned weight = kind.weights[mix];
      const bool defines_mix = kind.weights[0] == 0;
      if (weight > 0 && (defines_mix || stage_.random.chance(share))) plan_.weights[kind.name] = weight;
    }
  }
  if (!world.plan.faults.weights.empty()) plan_ = world.plan.faults;
  auto unknown = plan_.weights;
  for (const Kind& kind : kAll) {
    if (const auto weight = unknown.extract(kind.name)) kinds_.insert(kinds_.end(), weight.mapped(), kind);
  }
  if (!unknown.empty()) throw std::invalid_argument("no such kind of fault: " + unknown.begin()->first);
}

void Faults::start() {
  running_ = true;
  ++spell_;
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
  if (folder_spoiled_ && !weakness(world_)) folder_spoiled_ = false;
  strike(draw_victims());
  if (plan_.aims) aimed_at_ = stage_.pick(kMoments);
  const Duration gap = stage_.random.chance(0.3) ? stage_.any_scale(100us, plan_.gap)
                                                 : stage_.random.between(0us, 2 * plan_.gap);
  stage_.after(gap, [this, spell = spell_] {
    if (spell == spell_) strike_next();
  });
}

void Faults::strike(const Nodes& victims) {
  const Duration lasting = stage_.any_scale(stage_.random.chance(0.2) ? 1ms : 200ms, plan_.longest);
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

void Faults::hide_for(Duration delay, Task undo) {
  world_.begin_hiding();
  undo_after(delay, [this, undo = std::move(undo)] {
    undo();
    world_.end_hiding();
  });
}

void Faults::note(const char* what, const Nodes& victims, Duration lasting) {
  stage_.trace(Detail::kSteps, kNobody, "* {} n{} for {:.3f} s", what, fmt::join(victims, ",n"),
               seconds(lasting));
}

void Faults::for_processes(const Nodes& victims, const std::function<void(Process&)>& act) {
  for (const NodeNumber node : victims) {
    if (Process* process = world_.process(node)) act(*process);
  }
}

}  // namespace quorate::sim
