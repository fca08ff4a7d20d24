#include "cluster/admin/revival_plan.h"

#include <fmt/format.h>

#include <functional>

#include "cluster/healing/census.h"
#include "cluster/state/condition.h"
#include "cluster/state/dead_shards.h"
#include "cluster/state/succession.h"
#include "cluster/state/tails.h"

namespace quorate::cluster {
namespace {

using State = replication::Holding::State;

constexpr std::size_t kRangesNamed = 4;

SlotSet longest_ranges(const SlotSet& slots) {
  std::vector<SlotRange> ranges = slots.ranges();
  std::ranges::stable_sort(ranges, std::greater{}, [](SlotRange range) { return range.last - range.first; });
  SlotSet longest;
  for (const SlotRange range : ranges | std::views::take(kRangesNamed))
    longest = longest | SlotSet(range.first, range.last);
  return longest;
}

const char* why_unknown(State state) {
  return state == State::kUnread    ? "is still reading its folder"
         : state == State::kUnsaved ? "has yet to write a snapshot, for which its disk needs room"
         : state == State::kShelved ? "was taking a full copy, and has yet to go back to its old files"
                                    : "has not yet let go of its last primary";
}

}  // namespace

RecoveryScope RecoveryScope::parse(const Json& request) {
  RecoveryScope scope{.all = request.value("all", false),
                      .gone = request.value("gone", std::vector<std::string>())};
  if (scope.gone.size() > kMaxNodes)
    throw Refused(fmt::format("\"gone\" must list at most {} names", kMaxNodes));
  if (std::ranges::any_of(
          scope.gone, [](const std::string& name) { return name.empty() || name.size() > 2 * kMaxLabel; }))
    throw Refused("a name in \"gone\" is empty or too long");
  for (const Json& shard : request.value("shards", Json::array())) {
    if (!shard.is_number_unsigned() || shard >= kMaxShards)
      throw Refused("\"shards\" must list shards' numbers");
    scope.named.emplace(shard.get<std::uint16_t>());
  }
  return scope;
}

// One that is being drained can, since the recovery ends its drain.
bool RevivalPlanner::can_lead(const NodeEntry* node) const {
  return node->alive() && !node->leaving && !node->disk_failing;
}

// It can start a shard empty, and gives up nothing for it that may be a last copy.
bool RevivalPlanner::is_free(const NodeEntry* node) const {
  if (!holdings_.contains(node->id) || !can_lead(node) || node->draining) return false;
  const replication::Holding& holding = holding_of(node);
  const bool empty = holding.state == State::kAtRest && !holding.position.tenure;
  return empty || (holding.state != State::kUnread && !(holding.shard && is_dead(map_, *holding.shard)));
}

// It does not answer, and nothing shows that its folder is lost.
bool RevivalPlanner::out_of_reach(const NodeEntry* node) const {
  if (!node || node->forgotten() || holdings_.contains(node->id)) return false;
  return std::ranges::none_of(map_.nodes(), [&](const NodeEntry& other) {
    return other.address.text() == node->address.text() && other.first_run && holdings_.contains(other.id);
  });
}

// The furthest first.
RevivalPlanner::Nodes RevivalPlanner::survivors_of(const Record& record) const {
  Nodes survivors;
  for (const auto& [id, holding] : holdings_) {
    if (map_.node(id) && holding.has_data_of(record.shard())) survivors.push_back(map_.node(id));
  }
  std::ranges::sort(survivors, std::greater{}, [&](const NodeEntry* node) {
    return std::tuple(holding_of(node).position, can_lead(node), record.find(node->id) != nullptr,
                      !node->draining, node->id);
  });
  return survivors;
}

// Those that last had any of its data, in sync or not.
RevivalPlanner::Nodes RevivalPlanner::out_of_reach_of(const Record& record) const {
  Nodes nodes;
  for (const NodeEntry& node : map_.nodes()) {
    const bool held = record.names(node.id) || has_logged(node, record) || node.shard == record.shard() ||
                      node.holds_data_of(record.shard());
    if (held && out_of_reach(&node)) nodes.push_back(&node);
  }
  return nodes;
}

// Those in reach whose tails can be laid over the survivor's data, or over nothing, and go further (L9). One
// that may still grow comes first, and then the furthest.
RevivalPlanner::Nodes RevivalPlanner::loggers_ahead_of(const Record& record,
                                                       const NodeEntry* survivor) const {
  Nodes loggers;
  if (map_.is_exposed(record)) return loggers;  // A tail may be of the other history.
  const Position held = survivor ? holding_of(survivor).position : Position();
  const IdleData data = survivor ? survivor->idle_data.value_or(IdleData()) : IdleData();
  for (const NodeEntry& node : map_.nodes()) {
    if (!holdings_.contains(node.id) || !has_logged(node, record) || !node.tail->has_images) continue;
    const replication::Spliced* spliced = splice_of(data, node.tail->id);
    if ((!node.tail->end || *node.tail->end > held) && !(spliced && spliced->proof)) loggers.push_back(&node);
  }
  std::ranges::sort(loggers, std::greater{}, [&](const NodeEntry* node) {
    return std::tuple(!node->tail->end, node->tail->end, record.logged_by(node->id), node->id);
  });
  return loggers;
}

// The shard that must come back first, and settle which of the two has some slots.
std::optional<ShardId> RevivalPlanner::awaited_by(const Record& record) const {
  if (const Record* rival = rival_for_slots(map_, record)) return rival->shard();
  return awaits_source(map_, record) ? std::optional(record.incoming->peer) : std::nullopt;
}

// No scope overrides what a node in reach may hold. An operator who would do without it stops it.
std::string RevivalPlanner::why_leave_alone(const Record& record, const RecoveryScope& scope) const {
  for (const auto& [id, holding] : holdings_) {
    if (holding.may_have_data_of(record.shard()) || (record.anchor && holding.state == State::kUnread)) {
      return fmt::format("{} {}, and may hold its data. {}", map_.name(id), why_unknown(holding.state),
                         holding.state == State::kUnsaved
                             ? "Make room there and run recover again. If you restart that node instead, it "
                               "has only its older files"
                             : "Run recover again in a moment, or stop that node");
    }
  }
  if (const Record* rival = rival_for_slots(map_, record);
      rival && is_dead(map_, rival->shard()) && rival->added < record.added)
    return fmt::format("Shard {} first gives up the slots that both have", rival->shard().value);
  const Nodes survivors = survivors_of(record);
  const NodeEntry* best = survivors.empty() ? nullptr : survivors.front();
  if (best && !can_lead(best)) {
    return fmt::format("{} has the most of its data, but {}", best->name(),
                       best->disk_failing
                           ? "cannot write to its disk. Make room there, or move its folder "
                             "to a sound disk. To do without its data, stop it"
                           : "is stopping, or is marked FAIL. Run recover again once it is back");
  }
  if (const NodeEntry* logger = best ? unspliced_tail(map_, record, *best) : nullptr) {
    return fmt::format("{} has yet to copy the log that {} has kept. Run recover again in a moment",
                       best->name(), logger->name());
  }
  if (const Nodes loggers = loggers_ahead_of(record, best); !loggers.empty() && !loggers.front()->tail->end) {
    return fmt::format("{} is still logging for its last primary. Run recover again in a moment",
                       loggers.front()->name());
  }
  if (awaits_source(map_, record) && !(best && record.find(best->id))) {
    return fmt::format("Shard {} has yet to keep or give up slots {}. Run recover again once it has",
                       record.incoming->peer.value, record.incoming->slots.text());
  }
  if (!best && !scope.all && scope.named.empty() && !out_of_reach_of(record).empty())
    return fmt::format("Start its nodes, or give --shard {} to bring it back {}", record.shard().value,
                       loggers_ahead_of(record, best).empty() ? "empty" : "from its logger's log alone");
  return {};
}

std::vector<RevivalPlan> RevivalPlanner::plan(const RecoveryScope& scope) const {
  std::vector<RevivalPlan> plans;
  for (const Record& record : map_.active_records()) {
    if (!is_dead(map_, record.shard()) || condition_of(map_, record).state != Condition::State::kDown)
      continue;
    if (!scope.named.empty() && !scope.named.contains(record.shard())) continue;
    RevivalPlan plan{
        .record = &record, .tenure = record.tenure, .left_alone = why_leave_alone(record, scope)};
    const Nodes survivors = survivors_of(record);
    if (plan.left_alone.empty() && !survivors.empty()) plan.choice = survivors.front();
    if (const Nodes loggers = loggers_ahead_of(record, plan.choice);
        plan.left_alone.empty() && !loggers.empty())
      plan.lay = Member{loggers.front()->id, loggers.front()->tail->id};
    plans.push_back(std::move(plan));
  }
  choose_empty_nodes(plans);
  return plans;
}

// Failing a survivor: one of the shard's own nodes, a spare, or a replica that another shard can do without.
void RevivalPlanner::choose_empty_nodes(std::vector<RevivalPlan>& plans) const {
  Census census(map_);
  std::set<const NodeEntry*> taken;
  const auto take = [&](auto&& nodes) -> const NodeEntry* {
    for (const NodeEntry* node : nodes) {
      if (is_free(node) && taken.insert(node).second) return node;
    }
    return nullptr;
  };
  for (RevivalPlan& plan : plans) {
    if (plan.choice || !plan.left_alone.empty()) continue;
    plan.choice = take(census.shards.at(plan.record->shard()).holders);
    if (!plan.choice) plan.choice = take(census.spares);
    for (auto& [id, donor] : census.shards) {
      if (plan.choice || !donor.at_rest() || donor.in_sync < map_.copies() ||
          donor.in_sync <= map_.min_copies())
        continue;
      Nodes replicas = donor.holders;
      std::erase_if(replicas, std::bind_front(&Census::Shard::leads, &donor));
      plan.choice = take(replicas);
      if (plan.choice) --donor.in_sync;
    }
  }
}

// A copy does not know when it fell out of sync, only which slots it has keys in.
std::string RevivalPlanner::risk_of_moves(const Record& record, const NodeEntry* survivor) const {
  const replication::Holding& holding = holding_of(survivor);
  const SlotSet slots = slots_at_stake(map_, record);
  const bool gained = slots != record.slots || record.added.value > holding.position.tenure.value;
  const SlotSet empty = slots - holding.keys.value_or(SlotSet());
  if (!gained || empty.empty()) return {};
  return fmt::format(
      ". Slots that have moved into the shard since then come back empty, however old their keys were{}",
      !holding.keys ? ""
                    : fmt::format(": it has no key in {} of the {} slots, among them {}", empty.size(),
                                  slots.size(), longest_ranges(empty).text()));
}

// A survivor splices every tail that it can by itself, before its shard is called down.
std::string RevivalPlanner::risk_to_outsider(const Record& record, const NodeEntry* survivor) const {
  const IdleData data = survivor->idle_data.value_or(IdleData());
  if (proof_by_logger(record, data) >= replication::TailProof::kSynced) {
    return fmt::format(
        "nothing, unless the logger's disk was rolled back: the best survivor has copied the "
        "whole log that {} has kept",
        map_.name(record.logger->node));
  }
  const bool has_a_tail =
      std::ranges::any_of(data.spliced, [](const auto& each) { return bool(each.proof); });
  std::string risk = has_a_tail ? "the best survivor had fallen out of sync, and has since copied a logger's "
                                  "log: any write after the end of that log is lost"
                                : "the best survivor had fallen out of sync: every write since then is lost";
  return risk + risk_to_loggers(record, survivor) + risk_of_moves(record, survivor);
}

std::string RevivalPlanner::risk_beside_a_tail(const RevivalPlan& plan) const {
  const Record& record = *plan.record;
  const NodeEntry* logger = map_.node(plan.lay->node);
  const bool has_data = holding_of(plan.choice).has_data_of(record.shard());
  return fmt::format("the log that {} has kept gives each key that was changed while it logged, whole. {}{}",
                     logger->name(),
                     has_data ? "Other keys go back to when the best survivor fell out of sync"
                              : "All other keys are lost, since no node in reach holds the shard's data",
                     has_data ? risk_of_moves(record, plan.choice) : "") +
         risk_to_loggers(record, plan.choice, logger);
}

// Names each node that has logged writes which the chosen one may lack, even with the tail that it lays.
std::string RevivalPlanner::risk_to_loggers(const Record& record, const NodeEntry* choice,
                                            const NodeEntry* laid) const {
  const IdleData data = choice->holds_data_of(record.shard()) ? *choice->idle_data : IdleData();
  const Position reached = laid ? *laid->tail->end : data.position;
  std::string risk;
  for (const NodeEntry& node : map_.nodes()) {
    if (!record.logged_by(node.id) && !has_logged(node, record)) continue;
    const replication::Spliced* spliced =
        splice_of(data, has_logged(node, record) ? node.tail->id : record.logger->copy);
    const bool passed = has_logged(node, record) && node.tail->end && *node.tail->end <= reached;
    if (passed || (spliced && spliced->proof)) continue;
    risk += fmt::format(
        ". Its logger {} {}", node.name(),
        out_of_reach(&node) ? "had later writes, so first start that node if its folder is intact"
        : holdings_.contains(node.id) && has_logged(node, record)
            ? "has later writes, but they fit only a copy that was last in sync. It saves them as a backup"
            : "had later writes, but has lost its log");
  }
  return risk;
}

std::string RevivalPlanner::risk_of(const RevivalPlan& plan) const {
  const Record& record = *plan.record;
  if (!plan.left_alone.empty()) return "nothing, since it is left alone. " + plan.left_alone;
  if (!plan.choice) return "no node is free to take the shard; join a spare";
  if (const Record* rival = rival_for_slots(map_, record)) {
    return fmt::format(
        "it gives up the slots that shard {} has too, with their keys. Its other copies, if it has any, "
        "first set their data aside as backups",
        rival->shard().value);
  }
  if (map_.is_exposed(record)) {
    return "the shard has had two histories, and only the chosen node's is kept. A node with the other sets "
           "that aside as a backup. To keep the one from before the folders were put back, first stop the "
           "survivors that have the latest tenure";
  }
  std::string damage;
  for (const Member& member : record.in_sync) {
    const NodeEntry* node = map_.node(member.node);
    if (!node) continue;
    for (const Vitals::Problem& problem : node->vitals.problems) {
      if (problem.kind == Vitals::kDamaged) damage += fmt::format(". {} {}", node->name(), problem.text);
    }
  }
  if (const Position committed = known_committed(map_, record);
      committed > (plan.lay ? *map_.node(plan.lay->node)->tail->end : holding_of(plan.choice).position)) {
    damage += fmt::format(". The folders are older or damaged: the shard had reached offset {} of tenure {}",
                          committed.offset.value, committed.tenure.value);
  } else if (damage.empty() && !plan.lay && record.find(plan.choice->id) &&
             has_only_doubted_logs(map_, record) && out_of_reach_of(record).empty()) {
    return "nothing, if these folders were copied after the shard's last write, as when a stopped cluster is "
           "moved. Otherwise every write since they were copied is lost";
  }
  std::string risk =
      plan.lay ? risk_beside_a_tail(plan)
      : !holding_of(plan.choice).has_data_of(record.shard())
          ? "no node in reach holds its data: its slots come back empty"
      : !record.find(plan.choice->id) ? risk_to_outsider(record, plan.choice)
      : record.logger && damage.empty()
          ? "nothing, unless its disk was rolled back: as the only full copy, this node synced every write"
      : has_sound_log(map_, record, *plan.choice) && damage.empty()
          ? "nothing, unless its disk was rolled back: this node was in sync, and its folder is sound"
      : !damage.empty()
          ? "writes acknowledged after the end of this node's log are lost, even those followed by WAITAOF"
          : "writes acknowledged after the end of this node's log are lost; those followed by WAITAOF are "
            "kept, unless its disk was rolled back or damaged";
  if (!plan.lay && (!holding_of(plan.choice).has_data_of(record.shard()) ||
                    (record.find(plan.choice->id) && !record.logger)))
    risk += risk_to_loggers(record, plan.choice);
  risk += damage;
  if (plan.choice->draining) risk += ". Its drain ends";
  if (!out_of_reach_of(record).empty()) risk += ". A node that returns with more sets that aside as a backup";
  return risk;
}

Json RevivalPlanner::describe(const RevivalPlan& plan) const {
  const Record& record = *plan.record;
  Json survivors = Json::array(), missing = Json::array();
  for (const NodeEntry* node : survivors_of(record)) {
    const Position position = holding_of(node).position;
    survivors.push_back({{"node", node->id.hex()},
                         {"address", node->address.text()},
                         {"was_in_sync", record.find(node->id) != nullptr},
                         {"tenure", position.tenure.value},
                         {"offset", position.offset.value}});
  }
  const auto add_missing = [&](const NodeId& id, const char* state) {
    const NodeEntry* node = map_.node(id);
    missing.push_back({{"node", id.hex()},
                       {"address", node ? Json(node->address.text()) : Json()},
                       {"was_in_sync", record.find(id) != nullptr},
                       {"state", state}});
  };
  for (const Member& member : record.in_sync) {
    const auto answer = holdings_.find(member.node);
    const bool gone = answer == holdings_.end() ? !out_of_reach(map_.node(member.node))
                                                : !answer->second.has_data_of(record.shard()) &&
                                                      !answer->second.may_have_data_of(record.shard());
    if (gone) add_missing(member.node, "gone");
  }
  for (const NodeEntry* node : out_of_reach_of(record)) add_missing(node->id, "out of reach");
  const std::optional<ShardId> awaited = plan.choice ? std::nullopt : awaited_by(record);
  return {{"shard", record.shard().value},
          {"tenure", plan.tenure.value},
          {"slots", json_of(slots_at_stake(map_, record))},
          {"why", condition_of(map_, record).why},
          {"choice", plan.choice ? Json(plan.choice->id.hex()) : Json()},
          {"log_of", plan.lay ? Json(plan.lay->node.hex()) : Json()},
          {"left_alone", !plan.left_alone.empty()},
          {"awaits", awaited ? Json(awaited->value) : Json()},
          {"risk", risk_of(plan)},
          {"survivors", std::move(survivors)},
          {"missing", std::move(missing)}};
}

}  // namespace quorate::cluster
