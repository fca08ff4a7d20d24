#include "sim/trial.h"

#include <algorithm>
#include <array>
#include <cstddef>
#include <span>

#include "base/testing.h"
#include "sim/clients.h"
#include "sim/faults/faults.h"
#include "sim/following.h"
#include "sim/health.h"
#include "sim/operator.h"
#include "sim/perturb.h"
#include "sim/sickness.h"
#include "sim/words.h"

namespace quorate::sim {
namespace {

constexpr Duration kFaultsLast = 30s;
constexpr Duration kPromotionLimit = 10s;
// From the end of the faults, or from the operator's last command.
constexpr Duration kWritesLimit = 20s;
constexpr Duration kStrengthLimit = 90s;
constexpr Duration kRestLasts = 3s;
constexpr Duration kRestLimit = 300s;
constexpr Duration kOperatorWaits = 8s;
constexpr unsigned kOperatorTries = 4;

// Append each new timer here. Otherwise it shifts the other timers' draws, and no kept plan replays.
constexpr std::array kAddedTimers{offsetof(cluster::Timing, favour_against_first)};

Plan perturbed(Plan plan) {
  if (plan.perturbation == 0) return plan;
  Random random(plan.perturbation);
  perturb(random, plan.replication.timing);
  const std::size_t in_place = std::min<std::size_t>(plan.timers_in_place, kAddedTimers.size());
  perturb(random, plan.cluster.timing, std::span(kAddedTimers).subspan(in_place));
  return plan;
}

Scenario draw_scenario(Random& random, const Plan& plan) {
  if (plan.mix == Mix::kGeneral && plan.replicas > 0 && random.chance(0.1)) return Scenario::kPromotions;
  // Sickness with tiny buffers is a known issue, which Seeds.SickMachinesWithTinyBuffers plays.
  const bool sick = suits_sickness(plan) && !has_tiny_buffers(plan) && random.chance(0.25);
  return sick ? Scenario::kSickness : Scenario::kFaults;
}

class Trial {
 public:
  Trial(const Plan& plan, Detail detail)
      : plan_(plan), world_(perturbed(plan), detail), clients_(world_), faults_(world_) {}

  void run() {
    create_cluster(world_);
    clients_.start();
    if (plan_.followed) following_.emplace(world_);
    world_.run_for(world_.stage.any_scale(1ms, 1s));
    complete_the_plan();
    if (plan_.scenario == Scenario::kPromotions) {
      for (const Instant end = now() + kFaultsLast; now() < end;) demand_promotion();
      demand_recovery();
    } else if (plan_.scenario == Scenario::kSickness) {
      for (int turn = 0; turn < 3; ++turn) {
        demand_routing_around(world_, world_.stage.pick(clients_.slots()));
        demand_recovery();
      }
    } else {
      const unsigned spells = plan_.faults.spells;
      for (unsigned spell = 0; spell < spells; ++spell) {
        const ClusterId cluster = world_.process(0)->agent().map().cluster;
        faults_.start();
        world_.run_for(kFaultsLast / spells);
        faults_.stop();
        demand_recovery();
        if (world_.process(0)->agent().map().cluster == cluster) continue;
        // Folders of the abandoned cluster are barred for good, so each node saves its new one first.
        world_.run_for(500ms);
        world_.discard_backups();
      }
    }
    faults_ended_ = now();
    demand_agreement();
    if (following_) following_->demand_agreement(clients_.slots());
    demand_rest();
  }

  Verdict verdict(std::optional<Violation> violation) {
    if (violation && world_.stage.tracing(Detail::kSteps)) trace_the_end(*violation);
    return {std::move(violation), world_.stage.fingerprint(), world_.history.answers(),
            now().time_since_epoch(), plan_};
  }

 private:
  Instant now() const { return world_.stage.now(); }

  // It draws even what the plan has already, so that a seed and its plan run alike.
  void complete_the_plan() {
    const Scenario scenario = draw_scenario(world_.stage.random, plan_);
    // Recovery is judged only when faults stop, so the mix that is about recovery stops them often.
    const unsigned spells = plan_.mix == Mix::kRestarts ? world_.stage.pick(std::array{1, 3, 6}) : 1;
    if (plan_.scenario != Scenario::kOpen) return;
    plan_.scenario = scenario;
    if (scenario != Scenario::kFaults) return;
    plan_.faults = faults_.plan();
    plan_.faults.spells = spells;
  }

  void trace_the_end(const Violation& violation) {
    const Stage& stage = world_.stage;
    for (const auto& [shard, record] : world_.records.newest()) {
      stage.trace(Detail::kSteps, kNobody, "= {}", words(world_, record));
    }
    for (const NodeNumber node : world_.all()) {
      Process* process = world_.process(node);
      stage.trace(Detail::kSteps, node, "= {}", process == nullptr ? "down" : words(*process));
    }
    stage.trace(Detail::kSteps, kNobody, "!!! {}: {}", violation.kind, violation.detail);
  }

  // Promises 4 and 5: from full strength, one node or one of seven racks is lost and stays lost.
  void demand_promotion() {
    Random& random = world_.stage.random;
    const Machine& any = world_.machine(static_cast<NodeNumber>(random.below(world_.size())));
    const Nodes victims = world_.plan.racks >= 7 ? world_.rack(any.rack) : Nodes{any.number};
    const auto loss = static_cast<Loss>(random.below(4));
    world_.lose(victims, loss);
    if (!clients_.await_writes(now(), kPromotionLimit))
      throw Violation{"no promotion in 10 s", unwritten(now() - kPromotionLimit)};
    world_.run_for(world_.stage.any_scale(10ms, 8s));
    world_.regain(victims, loss);
    demand_recovery();
    world_.run_for(world_.stage.any_scale(500ms, 4s));
    demand_recovery();
  }

  std::string unwritten(Instant since) {
    for (const Slot slot : clients_.slots()) {
      if (world_.history.last_write(slot) > since) continue;
      const cluster::Record* owner = world_.records.owner(slot);
      return owner == nullptr ? fmt::format("slot {} has no owner", slot) : words(world_, *owner);
    }
    return "";
  }

  bool forget_a_lost_node() {
    for (const NodeNumber node : world_.all()) {
      const Process* process = world_.process(node);
      if (process == nullptr) continue;
      if (const auto lost = lost_outsider(world_, process->agent().map()))
        return ask(world_, node, "FORGET", fmt::format(R"({{"node": "{}"}})", lost->hex())).ok;
    }
    return false;
  }

  bool call_operator_if_allowed() {
    if (lead_seeds_back(world_) || forget_a_lost_node()) return true;
    const RollHealth roll = roll_health(world_);
    if (!roll.past_proof && !(roll.has_majority() && a_shard_is_past_proof(world_))) return false;
    const Nodes staying = world_.nodes([&](NodeNumber node) {
      return world_.process(node) != nullptr && !world_.process(node)->stopping();
    });
    if (staying.empty() || !recover(world_, world_.stage.pick(staying))) return false;
    QUORATE_PROBE("sim: an operator had to recover");
    return true;
  }

  void demand_recovery() {
    Instant since = now();
    for (unsigned tries = 0;;) {
      const bool writes = clients_.await_writes(since, kOperatorWaits);
      if (writes && world_.run_until([&] { return !weakness(world_); }, kOperatorWaits, 100ms)) return;
      if (tries < kOperatorTries && call_operator_if_allowed()) {
        ++tries;
        since = now();
      } else if (!writes && now() > since + kWritesLimit) {
        const char* kind = roll_health(world_).has_majority() ? "a shard stays down" : "the roll stays lost";
        throw Violation{tries > 0 ? std::string("after RECOVER, ") + kind : kind, unwritten(since)};
      } else if (now() > since + kStrengthLimit) {
        throw weakness(world_).value();
      }
    }
  }

  // Clients see every key once more. Then all falls quiet. A FAIL is no error yet: stragglers from before
  // the faults stopped may be on their way for a few more seconds.
  void demand_agreement() {
    world_.run_for(2 * world_.plan.cluster.timing.given.node_timeout);
    clients_.stop();
    const unsigned fails = world_.events("fail");
    if (!clients_.await_writes(now(), kWritesLimit))
      throw Violation{"a shard stops again", unwritten(now() - kWritesLimit)};
    if (!world_.run_until([&] { return !disagreement(world_); }, kStrengthLimit, 500ms)) {
      throw disagreement(world_).value();
    }
    if (world_.events("fail") > fails) QUORATE_PROBE("sim: a FAIL after recovery");
  }

  // Healing comes to an end. Each of its steps costs a real cluster a full copy, or its clients a reconnect.
  void demand_rest() {
    const Duration calm = world_.plan.cluster.timing.rebalance_after + kRestLasts;
    const auto unrest = [&]() -> std::optional<Violation> {
      const auto& [time, kind] = world_.last_event();
      if (now() > std::max(faults_ended_, time) + calm) return loose_end(world_);
      return Violation{"the cluster never comes to rest", kind};
    };
    if (!world_.run_until([&] { return !unrest(); }, kRestLimit, 500ms)) throw unrest().value();
  }

  Plan plan_;
  Instant faults_ended_;
  World world_;
  Clients clients_;
  Faults faults_;
  std::optional<Following> following_;
};

}  // namespace

Verdict run_trial(const Plan& plan, Detail detail) {
  Trial trial(plan, detail);
  try {
    trial.run();
  } catch (const Violation& violation) {
    return trial.verdict(violation);
  }
  return trial.verdict(std::nullopt);
}

}  // namespace quorate::sim
