#include "cluster/admin/recovery.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <functional>

#include "cluster/admin/json.h"
#include "cluster/healing/census.h"
#include "cluster/state/seating.h"
#include "cluster/state/succession.h"

namespace quorate::cluster {
namespace {

// Far above any round that the abandoned side may have reached, since a copy follows no lower tenure than its
// own.
constexpr std::uint64_t kBallotNumbersSkipped = 1'000'000;

}  // namespace

RecoveryScope RecoveryScope::parse(const Json& request) {
  RecoveryScope scope{.all = request.value("all", false)};
  for (const Json& shard : request.value("shards", Json::array())) {
    if (!shard.is_number_unsigned() || shard >= kMaxShards)
      throw Refused("\"shards\" must list shards' numbers");
    scope.named.emplace(shard.get<std::uint16_t>());
  }
  return scope;
}

// Its node does not answer, and nothing shows that its folder is lost.
bool Recovery::out_of_reach(const Member& member) const {
  const NodeEntry* entry = map_.node(member.node);
  if (!entry || entry->forgotten() || call_.present().contains(member.node)) return false;
  return std::ranges::none_of(map_.nodes(), [&](const NodeEntry& other) {
    return other.address.text() == entry->address.text() && other.first_run &&
           call_.present().contains(other.id);
  });
}

std::string Recovery::risk_of(const Revival& revival) const {
  const auto& [record, tenure, choice, spared] = revival;
  if (spared)
    return "nothing, since it is left alone. Start its nodes, or name the shard to bring it back empty";
  if (!choice) return "no node is free to take the shard; join a spare";
  const char* loss =
      !choice->holds_data_of(record->shard()) ? "no node in reach holds its data: its slots come back empty"
      : !record->find(choice->id) ? "the best survivor had fallen out of sync: every write since then is lost"
                                  : "writes acknowledged after the end of this node's log are lost; those "
                                    "followed by WAITAOF are kept, "
                                    "unless its disk was rolled back";
  const bool may_return =
      std::ranges::any_of(record->in_sync, std::bind_front(&Recovery::out_of_reach, this));
  return fmt::format("{}{}", loss,
                     may_return ? ". A node that returns with more sets that aside as a backup" : "");
}

Json Recovery::describe(const Revival& revival) const {
  const Record& record = *revival.record;
  const Group surviving = survivors_of(record);
  Json survivors = Json::array(), missing = Json::array();
  for (const NodeEntry* node : surviving) {
    survivors.push_back({{"node", node->id.hex()},
                         {"address", node->address.text()},
                         {"was_in_sync", record.find(node->id) != nullptr},
                         {"tenure", node->idle_data->position.tenure.value},
                         {"offset", node->idle_data->position.offset.value}});
  }
  for (const Member& member : record.in_sync) {
    const NodeEntry* node = map_.node(member.node);
    if (std::ranges::count(surviving, node) > 0) continue;
    missing.push_back({{"node", member.node.hex()},
                       {"address", node ? Json(node->address.text()) : Json()},
                       {"state", out_of_reach(member) ? "out of reach" : "gone"}});
  }
  return {{"shard", record.shard().value},
          {"tenure", revival.tenure.value},
          {"slots", json_of(record.slots)},
          {"why", condition_of(map_, record).why},
          {"choice", revival.choice ? Json(revival.choice->id.hex()) : Json()},
          {"left_alone", revival.spared},
          {"risk", risk_of(revival)},
          {"survivors", std::move(survivors)},
          {"missing", std::move(missing)}};
}

// The furthest first, and of equals, those that were in sync.
std::vector<const NodeEntry*> Recovery::survivors_of(const Record& record) const {
  Group survivors;
  for (const NodeEntry& entry : map_.nodes()) {
    if (call_.present().contains(entry.id) && entry.holds_data_of(record.shard()))
      survivors.push_back(&entry);
  }
  std::ranges::sort(survivors, std::greater{}, [&](const NodeEntry* entry) {
    return std::tuple(entry->idle_data->position, record.find(entry->id) != nullptr, entry->id);
  });
  return survivors;
}

std::vector<Recovery::Revival> Recovery::dead_shards(const RecoveryScope& scope) const {
  Census census(map_);
  std::vector<Revival> dead;
  std::set<const NodeEntry*> taken;
  const auto first_free = [&](const Group& nodes, auto suitable) -> const NodeEntry* {
    const auto found = std::ranges::find_if(nodes, [&](const NodeEntry* node) {
      return call_.present().contains(node->id) && node->staying() && !node->disk_failing && suitable(node) &&
             taken.insert(node).second;
    });
    return found == nodes.end() ? nullptr : *found;
  };
  const auto any = [](const NodeEntry*) { return true; };
  for (const Record& record : map_.active_records()) {
    const Group& holders = census.shards.at(record.shard()).holders;
    const bool loading = std::ranges::any_of(
        holders, [](const NodeEntry* node) { return node->activity == NodeEntry::Activity::kLoading; });
    if (record.has_no_slots()) continue;  // It has nothing to lose, so the rebalancer sees to it.
    if (map_.live_copies(record) > 0 || loading ||
        condition_of(map_, record).state != Condition::State::kDown)
      continue;
    if (!scope.named.empty() && !scope.named.contains(record.shard())) continue;
    const NodeEntry* survivor = first_free(survivors_of(record), any);
    const bool spared = !survivor && !scope.all && scope.named.empty() &&
                        std::ranges::any_of(record.in_sync, std::bind_front(&Recovery::out_of_reach, this));
    dead.push_back({&record, record.tenure, survivor, spared});
  }
  // Failing a survivor: one of the shard's own nodes, a spare, or a replica that another shard can do
  // without.
  for (Revival& revival : dead) {
    if (revival.spared) continue;
    if (!revival.choice) revival.choice = first_free(census.shards.at(revival.record->shard()).holders, any);
    if (!revival.choice) revival.choice = first_free(census.spares, any);
    for (auto& [id, donor] : census.shards) {
      if (revival.choice || !donor.at_rest() || donor.in_sync < map_.copies() ||
          donor.in_sync <= map_.min_copies())
        continue;
      revival.choice =
          first_free(donor.holders, [&donor](const NodeEntry* node) { return !donor.leads(node); });
      if (revival.choice) --donor.in_sync;
    }
  }
  return dead;
}

std::string Recovery::conclude(const RecoveryScope& scope, const std::string& token) {
  const Roll& roll = map_.roll();
  if (call_.overtaken()) throw Refused("the roll has just been renewed; ask again");
  const bool lost = !call_.tally().renewal_quorum();
  const std::vector<Revival> dead = lost ? std::vector<Revival>() : dead_shards(scope);

  Json report = {{"roll_lost", lost}, {"shards", Json::array()}, {"started", !token.empty()}};
  report["roll"] = fmt::format(
      "{} of {} seats answer{}", call_.tally().total(), roll.seats.size(),
      !lost ? ""
            : fmt::format(
                  ", too few to renew the roll. Recovery makes a new cluster of the {} nodes that answer, "
                  "and bars the other {}. Writes that only those others hold are lost, and if they are "
                  "running they must be stopped",
                  call_.present().size(), std::ranges::count_if(map_.nodes(), [this](const NodeEntry& entry) {
                    return !call_.present().contains(entry.id);
                  })));
  for (const Revival& revival : dead) report["shards"].push_back(describe(revival));
  const std::string picture =
      encoded(text_of(report["shards"])) +
      (lost ? encoded(std::vector(call_.present().begin(), call_.present().end())) : "");
  report["token"] = hex_id(XXH3_64bits_withSeed(picture.data(), picture.size(), map_.cluster.value));

  if (!token.empty()) {
    if (report["token"] != token) throw Refused("the cluster has changed since that report; look again");
    if (!lost && dead.empty()) throw Refused("there is nothing to recover");
    if (lost) replace_roll();
    revivals_ = dead;
    for (const Revival& revival : revivals_) {
      if (!revival.choice) continue;
      log_.add({.kind = EventKind::kRecover,
                .text = fmt::format("an operator gave shard {} to {}: {}", revival.record->shard().value,
                                    revival.choice->name(), risk_of(revival)),
                .shard = revival.record->shard(),
                .node = revival.choice->id});
    }
    orders_until_ = timers_.now() + timing_.recovery_lasts;
    order_timer_.start(timers_.now(), timing_.recovery_repeat_first, timing_.recovery_repeat_longest);
    turn();
  }
  return text_of(report);
}

// The survivors become a cluster with a new id, so no message of the abandoned side can ever count here.
void Recovery::replace_roll() {
  const Roll old = map_.roll();
  std::map<ShardId, Record> latest = call_.accepted();
  for (const Record& record : old.pending) keep_latest(latest, record);
  for (const Record& record : map_.records()) keep_latest(latest, record);
  const std::uint64_t ballot_number = map_.top_ballot_number() + kBallotNumbersSkipped;
  for (auto& [shard, record] : latest) {
    record.epoch = make_epoch(ballot_number, shard);
    learner_.learn(record);
    log_.chosen(record);
  }
  for (const NodeEntry& entry : map_.nodes()) {
    if (entry.alive() && !call_.present().contains(entry.id))
      learner_.learn(entry.with(NodeEntry::Liveness::kFailed));
  }
  former_ = map_.cluster;
  learner_.join(successor_of(former_, random_()));
  reborn_.assign(call_.present().begin(), call_.present().end());
  std::erase(reborn_, map_.id);
  Roll roll = founding_roll(map_, old.number + kBallotNumbersSkipped, old.replicas);
  roll.level = std::max(roll.level, old.level);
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
  for (const auto& [record, tenure, choice, spared] : revivals_) {
    if (!choice || record->tenure != tenure) continue;
    if (choice->shard != record->shard()) outbox_.send(choice->id, Assign{choice->version, record->shard()});
    outbox_.send(choice->id, Revive{tenure});
  }
}

void Recovery::turn() {
  call_.turn();
  if (timers_.now() < orders_until_ && order_timer_.fire(timers_)) repeat_orders();
}

}  // namespace quorate::cluster
