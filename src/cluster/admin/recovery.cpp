#include "cluster/admin/recovery.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "cluster/admin/json.h"
#include "cluster/admin/slot_owners.h"
#include "cluster/state/seating.h"
#include "cluster/state/witnesses.h"

namespace quorate::cluster {
namespace {

constexpr std::uint64_t kRollNumbersSkipped = 1'000'000;

}  // namespace

std::map<ShardId, Record> Recovery::latest_records() const {
  std::map<ShardId, Record> latest = call_.accepted();
  for (const Record& record : map_.roll().pending) keep_latest(latest, record);
  for (const Record& record : map_.records()) keep_latest(latest, record);
  return latest;
}

std::string Recovery::describe_seats() const {
  return fmt::format("{} of {} seats answer", call_.tally().total(), map_.roll().seats.size());
}

std::string Recovery::describe_lost_roll(bool slots_in_question) const {
  const auto absent = [this](const NodeEntry& entry) { return !call_.present().contains(entry.id); };
  const std::string why =
      call_.left_out().empty()
          ? describe_seats() + ", too few to renew the roll"
          : fmt::format(
                "an earlier recovery left out {} of the nodes that answer. This one goes back to them, and "
                "gives up every write that the recovered cluster has taken since",
                call_.left_out().size());
  return fmt::format(
      "{}. Recovery makes a new cluster of the {} nodes that answer, and bars the other {}. Writes that only "
      "those others hold are lost{}",
      why, call_.present().size(), std::ranges::count_if(map_.nodes(), absent),
      slots_in_question ? ". Slots were moving, and each stays with its source unless a log or record shows "
                          "that it left. The target then sets its own keys of it aside as a backup"
                        : "");
}

// Once the voters answer, a folder is judged within a second or so, and its shard may then need no recovery.
void Recovery::await_verdicts(ShardId shard) const {
  for (const NodeEntry& node : map_.nodes()) {
    if (call_.present().contains(node.id) && node.holds_data_of(shard) &&
        node.idle_data->standing == Standing::kUnjudged)
      throw Refused(fmt::format("{} is still checking its folder with the voters; ask again", node.name()));
  }
}

// A shard's primary may know a later record than this node does, if the voters have accepted one.
SilentNodes::Nodes Recovery::find_sides(const SilentNodes& silent, std::vector<RevivalPlan>& dead) const {
  const std::map<ShardId, Record> latest = latest_records();
  SilentNodes::Nodes side;
  for (RevivalPlan& plan : dead) {
    if (!plan.choice) continue;
    for (const Record* record : {plan.record, &latest.at(plan.record->shard())}) {
      std::ranges::copy(silent.side_of_shard(*record), std::back_inserter(side));
      std::ranges::copy(silent.ended_copies(*record), std::back_inserter(plan.ended));
    }
  }
  return side;
}

// Two survivors that replaced the roll at once would each make a cluster of their own. One that counts this
// node in has called it first, so the node with the higher id can give way until that call has had its
// effect.
void Recovery::on(const Sender& from, const PreVote& call) {
  if (!call.with_table || from.node >= map_.id) return;
  rival_ = from.node;
  rival_until_ = timers_.now() + 2 * timing_.roll_call_lasts;
}

std::string Recovery::conclude(const RecoveryScope& scope, const std::string& token) {
  if (map_.barred() && !map_.left_out()) throw Refused(std::string(map_.why_barred));
  if (call_.overtaken()) throw Refused("the roll has just been renewed; ask again");
  const bool can_renew = may_renew(map_, call_.tally(), call_.present());
  const bool lost = !can_renew || !call_.left_out().empty();
  if (lost && clock_.disputed())
    throw Refused(
        "the clocks of the hosts that answer disagree, or give a time that has passed, and the new epochs "
        "come from the clock. Set them right, or start another host");
  const RevivalPlanner planner(map_, call_.holdings());
  std::vector<RevivalPlan> dead = lost ? std::vector<RevivalPlan>() : planner.plan(scope);
  for (const RevivalPlan& plan : dead) await_verdicts(plan.record->shard());
  const SilentNodes silent(map_, call_.present(), scope.gone);
  const SilentNodes::Nodes side = lost ? silent.side_of_cluster() : find_sides(silent, dead);
  const std::string refusal = silent.refusal(side);

  std::string roll = describe_seats();
  std::map<ShardId, Record> records;
  if (lost) {
    for (const auto& [node, holding] : call_.holdings()) {
      if (holding.state == replication::Holding::State::kUnread)
        throw Refused(fmt::format("{} is still reading its folder; ask again", map_.name(node)));
    }
    records = latest_records();
    std::uint64_t top = map_.top_ballot_number();
    for (const auto& [shard, record] : records) top = std::max(top, ballot_number_of(record.epoch));
    const std::uint64_t number = number_for_recovery(top, log_.unix_ms(), random_);
    roll = describe_lost_roll(settle_slots(records, map_, call_.holdings(), number));
  }
  Json report = {{"roll_lost", lost},
                 {"roll", roll},
                 {"shards", Json::array()},
                 {"must_be_gone", silent.names_of(side)},
                 {"refusal", refusal.empty() ? Json() : Json(refusal)},
                 {"started", !token.empty()}};
  for (const RevivalPlan& plan : dead) report["shards"].push_back(planner.describe(plan));
  const std::string picture =
      encoded(text_of(report["shards"])) +
      (lost ? encoded(std::vector(call_.present().begin(), call_.present().end())) : "");
  report["token"] = hex_id(XXH3_64bits_withSeed(picture.data(), picture.size(), map_.cluster.value));

  if (!token.empty()) {
    if (report["token"] != token) throw Refused("the cluster has changed since that report; look again");
    if (!lost && dead.empty()) throw Refused("there is nothing to recover");
    if (!refusal.empty()) throw Refused(refusal);
    if (lost && call_.stale()) throw Refused("this node stalled while it called the others; ask again");
    if (lost && !timers_.reached(rival_until_))
      throw Refused(fmt::format("{} has just been asked to recover too; ask again", map_.name(rival_)));
    if (lost && can_renew) bar_the_rest();
    if (lost) replace_roll(records);
    revivals_ = dead;
    for (const RevivalPlan& revival : revivals_) {
      if (!revival.choice) continue;
      log_.add({.kind = EventKind::kRecover,
                .text = fmt::format("an operator gave shard {} to {}: {}", revival.record->shard().value,
                                    revival.choice->name(), planner.risk_of(revival)),
                .shard = revival.record->shard(),
                .node = revival.choice->id});
    }
    orders_until_ = timers_.now() + timing_.recovery_lasts;
    order_timer_.start(timers_.now(), timing_.recovery_repeat_first, timing_.recovery_repeat_longest);
    turn();
  }
  return text_of(report);
}

// The nodes that are not barred could still hold ballots, whose records the new roll would lack.
void Recovery::bar_the_rest() {
  for (const NodeId& node : call_.present()) outbox_.send(node, Reborn{.soon = true});
  throw Refused("the nodes that were not yet barred are stopping first; ask again");
}

// The survivors become a cluster with a new id, so no message of the abandoned side can ever count here.
void Recovery::replace_roll(const std::map<ShardId, Record>& records) {
  const Roll old = map_.roll();
  for (const auto& [shard, record] : records) {
    learner_.learn(record);
    log_.chosen(record);
  }
  for (const NodeEntry& entry : map_.nodes()) {
    if (call_.present().contains(entry.id)) continue;
    NodeEntry barred = entry.with(NodeEntry::Liveness::kFailed);
    barred.copy = {};  // Unlike a survivor that has yet to hear of the new cluster.
    barred.version = entry.version.next();
    learner_.learn(barred);
  }
  former_ = map_.cluster;
  learner_.join(successor_of(former_, random_()));
  reborn_.assign(call_.present().begin(), call_.present().end());
  std::erase(reborn_, map_.id);
  Roll roll = founding_roll(map_, old.number + kRollNumbersSkipped, old.replicas);
  roll.recovered = true;
  if (follows_clock(roll.ballot_number)) roll.cold_from = roll.ballot_number;
  // A recovery that began since, while this node stalled, must count as the later.
  const std::uint64_t age_ms = to_millis(timers_.now() - call_.began());
  const std::uint64_t called_ms = log_.unix_ms() - std::min(age_ms, log_.unix_ms());
  roll.survivors = Survivors{old.number,
                             {call_.present().begin(), call_.present().end()},
                             std::max(called_ms, old.recovered_ms() + 1)};
  learner_.learn(std::move(roll));
  log_.add({.kind = EventKind::kRecover,
            .text = fmt::format("an operator replaced the lost roll: {} nodes go on as cluster {}",
                                call_.present().size(), hex_id(map_.cluster.value)),
            .node = map_.id});
}

void Recovery::repeat_orders() {
  Header former = outbox_.header();
  former.cluster = former_;
  for (const NodeId& id : reborn_) {
    const NodeEntry* node = map_.node(id);
    if (!node) continue;
    outbox_.reply(Sender{{.node = id}, node->address}, Reborn{map_.cluster}, former);
    outbox_.send(id, Probe{});
  }
  for (const auto& [record, tenure, choice, left_alone, ended, lay] : revivals_) {
    if (!choice || record->tenure != tenure) continue;
    if (choice->draining) outbox_.send(choice->id, Drain{choice->run, true});
    if (choice->shard != record->shard()) outbox_.send(choice->id, Assign{choice->version, record->shard()});
    outbox_.send(choice->id, Revive{tenure, ended, lay});
  }
}

Json Recovery::trust_clock(const Json& request) {
  const std::string& host = map_.self().host;
  if (!clock_.wall()) throw Refused("this node has yet to read its clock; ask again");
  if (label_key(request.value("host", host)) != label_key(host))
    throw Refused("this node is on another host");
  for (const NodeEntry& node : map_.nodes()) {
    if (node.alive() && node.host != host) {
      throw Refused(fmt::format(
          "host {} is not FAIL, so the cluster's time comes from several clocks. Set the wrong one "
          "right or, if the other hosts are lost, see quorate recover",
          node.host));
    }
  }
  if (request.value("confirm", false)) clock_.trust_wall();
  const auto time_by = [&](std::optional<Duration> offset) {
    return offset ? Json((timers_.now() + *offset).time_since_epoch().count()) : Json();
  };
  return {{"host", host},
          {"clock_us", time_by(clock_.wall())},
          {"cluster_us", time_by(clock_.known() ? clock_.estimate() : std::nullopt)},
          {"passed_us", clock_.passed_us() ? Json(*clock_.passed_us()) : Json()}};
}

void Recovery::turn() {
  call_.turn();
  if (timers_.now() < orders_until_ && order_timer_.fire(timers_)) repeat_orders();
}

}  // namespace quorate::cluster
