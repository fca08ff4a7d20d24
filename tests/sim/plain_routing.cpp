#include "sim/plain_routing.h"

#include <absl/container/flat_hash_map.h>

#include "cluster/state/condition.h"
#include "cluster/state/seating.h"
#include "cluster/state/sidelining.h"

namespace quorate::cluster {
namespace {

class PlainRoutingBuilder {
 public:
  PlainRoutingBuilder(const Map& map, Routing& routing) : map_(map), routing_(routing) {}

  void build() {
    routing_.cluster = map_.formed() ? map_.cluster : ClusterId();
    routing_.recovered_ms = map_.roll().recovered_ms();
    for (const Record& record : map_.records()) {
      routing_.recoveries += record.revivals.empty() ? 0 : record.revivals.back().tenure.value;
      if (map_.was_led_from_here(record))
        routing_.led_from_here = routing_.led_from_here | record.slots | record.had;
      if (map_.was_led_from_here(record) && &record != map_.recorded(map_.self().id))
        routing_.led_for_others = routing_.led_for_others | record.slots | record.had;
    }
    routing_.current_epoch = map_.top_epoch();
    routing_.level = map_.level();
    if (!map_.formed()) return add_node(map_.self().id, &map_.self());
    routing_.too_few_voters = able_voters(map_) < map_.roll().majority();
    routing_.nodes.reserve(map_.nodes().size());
    routing_.shards.reserve(map_.shard_limit());
    indices_.reserve(map_.nodes().size());
    for (const NodeEntry& entry : map_.nodes()) add_node(entry.id, &entry);
    places_.resize(map_.shard_limit(), Routing::kNoShard);
    for (const Record& record : map_.active_records()) add_shard(record);
    for (Routing::NodeIndex index = 0; index < map_.nodes().size(); ++index) place_joiner(index);
    assign_slots();
    choose_stand_ins();
    routing_.differing_settings = differing_settings(map_);
  }

 private:
  void add_node(const NodeId& id, const NodeEntry* entry) {
    indices_.emplace(id, routing_.nodes.size());
    entries_.push_back(entry);
    routing_.nodes.push_back(
        entry ? Routing::Node{id, entry->address, entry->host, entry->rack, !entry->alive()}
              : Routing::Node{.id = id, .failed = true});
    if (entry) routing_.nodes.back().stand_in_port = entry->vitals.stand_in_port;
  }

  Routing::NodeIndex index_of(const NodeId& id) {
    if (const auto found = indices_.find(id); found != indices_.end()) return found->second;
    add_node(id, map_.node(id));
    return routing_.nodes.size() - 1;
  }

  void add_shard(const Record& record) {
    using State = Routing::Shard::State;
    const std::uint16_t place = places_[record.shard().value] = routing_.shards.size();
    Routing::Shard shard{
        .id = record.shard(), .epoch = record.epoch, .slots = record.slots, .tenure = record.tenure};
    shard.had = record.had;
    shard.logged = record.logger.has_value();
    if (!record.revivals.empty()) shard.recovery = record.revivals.back().tenure;
    shard.primary = shard.contact = index_of(record.primary().node);
    for (const Member& member : record.in_sync) {
      const Routing::NodeIndex index = index_of(member.node);
      const bool gone = entries_[index] && entries_[index]->has_lost(member);
      shard.loading |= entries_[index] && entries_[index]->alive() &&
                       entries_[index]->activity == NodeEntry::Activity::kLoading;
      routing_.nodes[index].shard = routing_.nodes[index].may_lead = place;
      routing_.nodes[index].in_sync = index == shard.primary || !gone;
      if (index != shard.primary && !gone && entries_[index]) shard.replicas.push_back(index);
    }
    for (const Member& member : record.eligible) {
      const auto known = indices_.find(member.node);
      if (known != indices_.end() && !routing_.nodes[known->second].may_lead)
        routing_.nodes[known->second].may_lead = place;
    }
    const NodeEntry* primary = entries_[shard.primary];
    if (primary && primary->has_lost(record.primary())) {
      Condition condition = condition_of(map_, record);
      shard.state = condition.state == Condition::State::kElecting ? State::kElecting : State::kDown;
      shard.why = std::move(condition.why);
    } else if (!primary) {
      shard.state = State::kElecting;
      shard.why = "this node has not yet learned the primary's address";
    }
    routing_.shards.push_back(std::move(shard));
  }

  void place_joiner(Routing::NodeIndex index) {
    const NodeEntry& entry = *entries_[index];
    if (!entry.shard || entry.shard->value >= places_.size()) return;
    std::optional<std::uint16_t>& shard = routing_.nodes[index].shard;
    if (const Sidelined* slow = shard ? nullptr : sidelined(map_, entry))
      routing_.nodes[index].slow = name_of(slow->symptom);
    if (!shard && places_[entry.shard->value] != Routing::kNoShard) shard = places_[entry.shard->value];
  }

  void fill(const SlotSet& slots, ShardId shard) {
    if (shard.value >= places_.size() || places_[shard.value] == Routing::kNoShard) return;
    for (const SlotRange range : slots.ranges()) {
      std::fill(routing_.owners.begin() + range.first, routing_.owners.begin() + range.last + 1,
                places_[shard.value]);
    }
  }

  // Records arrive in any order, so while slots move two may claim them, or none. The higher epoch is right.
  void assign_slots() {
    std::vector<const Record*> records;
    for (const Record& record : map_.active_records()) records.push_back(&record);
    std::ranges::sort(records, {}, &Record::epoch);
    for (const Record* record : records) {
      if (record->incoming) fill(record->incoming->slots, record->shard());
    }
    for (const Record* record : records) {
      fill(record->slots, record->shard());
      if (record->outgoing && record->outgoing->dropped)
        fill(record->outgoing->slots, record->outgoing->peer);
    }
    for (Routing::Shard& shard : routing_.shards) shard.slots = {};
    for (unsigned first = 0, last = 0; first < kSlotCount; first = ++last) {
      const std::uint16_t owner = routing_.owners[first];
      while (last + 1 < kSlotCount && routing_.owners[last + 1] == owner) ++last;
      if (owner != Routing::kNoShard)
        routing_.shards[owner].slots = routing_.shards[owner].slots | SlotSet(first, last);
    }
  }

  void choose_stand_ins() {
    const auto serving =
        std::ranges::find(routing_.shards, Routing::Shard::State::kServing, &Routing::Shard::state);
    for (Routing::Shard& shard : routing_.shards) {
      if (shard.state == Routing::Shard::State::kServing) continue;
      if (!shard.replicas.empty()) {
        shard.contact = shard.replicas.front();
      } else if (routing_.nodes[shard.primary].failed) {
        shard.contact = serving != routing_.shards.end() ? serving->primary : routing_.self;
      }
    }
  }

  const Map& map_;
  Routing& routing_;
  absl::flat_hash_map<NodeId, Routing::NodeIndex> indices_;
  std::vector<const NodeEntry*> entries_;  // Beside `routing_.nodes`. Null where only a record names it.
  std::vector<std::uint16_t> places_;      // In `routing_.shards`, by shard number.
};

}  // namespace

Routing plain_routing(const Map& map, const RoutingHead& told) {
  Routing routing;
  routing.isolated = told.isolated;
  routing.barred = told.barred;
  routing.beyond_the_cut = told.beyond_the_cut;
  PlainRoutingBuilder(map, routing).build();
  if (told.barred.empty()) return routing;
  for (Routing::Shard& shard : routing.shards) {
    shard.state = Routing::Shard::State::kDown;
    shard.why = told.barred;
    shard.contact = routing.self;
  }
  return routing;
}

}  // namespace quorate::cluster
