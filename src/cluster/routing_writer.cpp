#include "cluster/routing_writer.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "cluster/state/condition.h"
#include "cluster/state/seating.h"
#include "cluster/state/sidelining.h"

namespace quorate::cluster {
namespace {

template <typename Number>
std::vector<Number> take_distinct(std::vector<Number>& numbers) {
  std::ranges::sort(numbers);
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
  return std::exchange(numbers, {});
}

}  // namespace

std::optional<RoutingUpdate> RoutingWriter::update(const Outlook& outlook) {
  if (revision_ == map_.revision() && outlook == outlook_) return std::nullopt;
  const auto steps =
      roll_ != 0 && outlook.barred == outlook_.barred ? map_.steps_since(revision_) : std::nullopt;
  if (!steps || std::ranges::any_of(*steps, &Map::Step::reshapes) ||
      !std::ranges::all_of(*steps, [this](Map::Step step) { return note(step); }))
    start_over();
  revision_ = map_.revision();
  outlook_ = outlook;
  if (std::exchange(roll_, map_.roll().number) != map_.roll().number) {
    for (Node& node : nodes_) count(node);
  }

  // A record says which of its joiners are sidelined.
  if (const std::vector<Place> records = take_distinct(new_records_); !records.empty()) {
    std::vector<bool> is_new(shards_.size());
    for (const Place place : records) is_new[place] = true;
    for (NodeIndex index = 0; index < wanted_.size(); ++index) {
      if (wanted_[index] != Routing::kNoShard && is_new[wanted_[index]]) stale_nodes_.push_back(index);
    }
  }

  RoutingUpdate update{.node_count = nodes_.size(), .shard_count = shards_.size()};
  if (std::exchange(stale_slots_, false)) update.owners = assign_slots();
  const std::vector<NodeIndex> nodes = take_distinct(stale_nodes_);
  update.nodes.reserve(nodes.size());
  for (const NodeIndex index : nodes) {
    count(nodes_[index]);
    update.nodes.emplace_back(index, describe_node(index));
  }
  update.head = describe_head();
  std::ranges::copy(std::exchange(troubled_, {}), std::back_inserter(stale_shards_));
  const std::vector<Place> shards = take_distinct(stale_shards_);
  update.shards.reserve(shards.size());
  for (const Place place : shards) {
    if (update.shards.emplace_back(place, describe_shard(place)).second.state != State::kServing)
      troubled_.insert(troubled_.end(), place);
  }
  for (auto& [place, shard] : update.shards) choose_contact(shard);
  return update;
}

// False if the step may add or remove a node or a shard.
bool RoutingWriter::note(Map::Step step) {
  if (const NodeEntry* entry = step.entry) {
    const auto found = indices_.find(entry->id);
    if (found == indices_.end()) return true;  // A tombstone.
    const NodeIndex index = found->second;
    if (index < wanted_.size()) wanted_[index] = entry->shard ? place_of(*entry->shard) : Routing::kNoShard;
    stale_nodes_.push_back(index);
    std::ranges::copy(nodes_[index].named_by, std::back_inserter(stale_shards_));
  } else if (const Record* record = step.record) {
    const Place place = place_of(record->shard());
    if (place == Routing::kNoShard || record->retired()) return false;
    const auto listed = [this](NodeIndex index) { return index < wanted_.size(); };
    if (!std::ranges::all_of(shards_[place].members, listed)) return false;
    list_members(place);
    if (!std::ranges::all_of(shards_[place].members, listed)) return false;
    new_records_.push_back(place);
    stale_slots_ |=
        !slots_at_rest_ || record->outgoing || record->incoming || record->slots != shards_[place].slots;
  }
  return true;
}

void RoutingWriter::start_over() {
  nodes_.clear();
  shards_.clear();
  indices_.clear();
  wanted_.clear();
  troubled_.clear();
  settings_.clear();
  able_voters_ = 0;
  stale_shards_.clear();
  new_records_.clear();
  places_.assign(map_.shard_limit(), Routing::kNoShard);
  const std::size_t listed = map_.formed() ? map_.nodes().size() : 1;
  nodes_.reserve(listed);
  indices_.reserve(listed);
  for (const NodeEntry& entry : map_.nodes() | std::views::take(listed)) index_of(entry.id);
  if (map_.formed()) {
    for (const Record& record : map_.active_records()) {
      places_[record.shard().value] = shards_.size();
      shards_.push_back({&record});
      list_members(places_[record.shard().value]);
    }
  }
  for (const Node& node : std::span(nodes_).first(listed))
    wanted_.push_back(node.entry->shard ? place_of(*node.entry->shard) : Routing::kNoShard);
  stale_nodes_.resize(nodes_.size());
  std::iota(stale_nodes_.begin(), stale_nodes_.end(), 0);
  stale_slots_ = true;
}

Routing::NodeIndex RoutingWriter::index_of(const NodeId& id) {
  const auto [found, fresh] = indices_.try_emplace(id, nodes_.size());
  if (fresh) nodes_.emplace_back(id, map_.node(id));
  return found->second;
}

RoutingWriter::Place RoutingWriter::place_of(ShardId shard) const {
  return shard.value < places_.size() ? places_[shard.value] : Routing::kNoShard;
}

void RoutingWriter::list_members(Place place) {
  Shard& shard = shards_[place];
  for (const NodeIndex index : shard.members) {
    nodes_[index].named_by.erase(std::ranges::find(nodes_[index].named_by, place));
    stale_nodes_.push_back(index);
  }
  shard.members.clear();
  for (const Member& member : shard.record->in_sync) {
    const NodeIndex index = shard.members.emplace_back(index_of(member.node));
    nodes_[index].named_by.push_back(place);
    stale_nodes_.push_back(index);
  }
  for (const NodeIndex index : std::exchange(shard.eligible, {})) {
    nodes_[index].eligible_in.erase(std::ranges::find(nodes_[index].eligible_in, place));
    stale_nodes_.push_back(index);
  }
  for (const Member& member : shard.record->eligible) {
    const auto known = indices_.find(member.node);
    if (known == indices_.end()) continue;
    shard.eligible.push_back(known->second);
    nodes_[known->second].eligible_in.push_back(place);
    stale_nodes_.push_back(known->second);
  }
  stale_shards_.push_back(place);
}

// Records arrive in any order, so while slots move two may claim them, or none. The higher epoch is right.
std::vector<RoutingWriter::Place> RoutingWriter::assign_slots() {
  std::vector<Place> owners(kSlotCount, Routing::kNoShard);
  const auto fill = [&](const SlotSet& slots, ShardId shard) {
    if (place_of(shard) == Routing::kNoShard) return;
    for (const SlotRange range : slots.ranges())
      std::fill(owners.begin() + range.first, owners.begin() + range.last + 1, place_of(shard));
  };
  std::vector<const Record*> records;
  records.reserve(shards_.size());
  for (const Shard& shard : shards_) records.push_back(shard.record);
  std::ranges::sort(records, {}, &Record::epoch);
  for (const Record* record : records) {
    if (record->incoming) fill(record->incoming->slots, record->shard());
  }
  for (const Record* record : records) {
    fill(record->slots, record->shard());
    if (record->outgoing && record->outgoing->dropped) fill(record->outgoing->slots, record->outgoing->peer);
  }

  std::vector<SlotSet> owned(shards_.size());
  for (unsigned first = 0, last = 0; first < kSlotCount; first = ++last) {
    const Place owner = owners[first];
    while (last + 1 < kSlotCount && owners[last + 1] == owner) ++last;
    if (owner != Routing::kNoShard) owned[owner] = owned[owner] | SlotSet(first, last);
  }
  slots_at_rest_ = true;
  for (std::size_t place = 0; place < shards_.size(); ++place) {
    const Record& record = *shards_[place].record;
    slots_at_rest_ &= !record.outgoing && !record.incoming && record.slots == owned[place];
    if (std::exchange(shards_[place].slots, owned[place]) != owned[place]) stale_shards_.push_back(place);
  }
  return owners;
}

void RoutingWriter::count(Node& node) {
  const NodeEntry* entry = node.entry;
  able_voters_ -= node.able_voter;
  able_voters_ += node.able_voter = entry && is_able_voter(map_, *entry);
  if (node.settings && --settings_[*node.settings] == 0) settings_.erase(*node.settings);
  node.settings.reset();
  if (!entry || !entry->alive() || entry->vitals.node_timeout_ms == 0) return;
  node.settings = Settings(entry->ack_after, entry->vitals.node_timeout_ms, entry->vitals.maxmemory);
  ++settings_[*node.settings];
}

// Then differing_settings, which reads every entry, would find nothing.
bool RoutingWriter::settings_are_alike() const {
  if (settings_.empty()) return true;
  const auto& [ack_after, timeout, least_memory] = settings_.begin()->first;
  const std::uint64_t memory = std::get<2>(settings_.rbegin()->first);
  return settings_.rbegin()->first == Settings(ack_after, timeout, memory) &&
         memory - least_memory <= memory / 20;
}

RoutingHead RoutingWriter::describe_head() const {
  RoutingHead head{.cluster = map_.formed() ? map_.cluster : ClusterId(),
                   .recovered_ms = map_.roll().recovered_ms(),
                   .current_epoch = map_.top_epoch(),
                   .level = map_.level(),
                   .isolated = outlook_.isolated,
                   .too_few_voters = map_.formed() && able_voters_ < map_.roll().majority(),
                   .barred = outlook_.barred,
                   .beyond_the_cut = outlook_.beyond_the_cut};
  if (map_.formed() && !settings_are_alike()) head.differing_settings = differing_settings(map_);
  for (const Record& record : map_.records()) {
    if (!record.revivals.empty()) head.recoveries += record.revivals.back().tenure.value;
    if (!map_.was_led_from_here(record)) continue;
    head.led_from_here = head.led_from_here | record.slots | record.had;
    if (&record != map_.recorded(map_.self().id))
      head.led_for_others = head.led_for_others | record.slots | record.had;
  }
  return head;
}

Routing::Node RoutingWriter::describe_node(NodeIndex index) const {
  const Node& known = nodes_[index];
  const NodeEntry* entry = known.entry;
  Routing::Node node = entry ? Routing::Node{.id = known.id,
                                             .address = entry->address,
                                             .host = entry->host,
                                             .rack = entry->rack,
                                             .failed = !entry->alive(),
                                             .stand_in_port = entry->vitals.stand_in_port}
                             : Routing::Node{.id = known.id, .failed = true};
  if (!known.eligible_in.empty()) node.may_lead = std::ranges::min(known.eligible_in);
  if (!known.named_by.empty()) {
    node.shard = node.may_lead = std::ranges::max(known.named_by);
    const Record& record = *shards_[*node.shard].record;
    node.in_sync = record.primary().node == known.id || !entry || !entry->has_lost(*record.find(known.id));
  } else if (index < wanted_.size() && map_.formed()) {
    if (wanted_[index] != Routing::kNoShard) node.shard = wanted_[index];
    if (const Sidelined* slow = sidelined(map_, *entry)) node.slow = name_of(slow->symptom);
  }
  return node;
}

Routing::Shard RoutingWriter::describe_shard(Place place) const {
  const auto& [record, members, eligible, slots] = shards_[place];
  Routing::Shard shard{.id = record->shard(),
                       .epoch = record->epoch,
                       .slots = slots,
                       .primary = members.front(),
                       .contact = members.front(),
                       .tenure = record->tenure,
                       .had = record->had,
                       .logged = record->logger.has_value()};
  if (!record->revivals.empty()) shard.recovery = record->revivals.back().tenure;
  shard.replicas.reserve(members.size() - 1);
  for (std::size_t i = 0; i < members.size(); ++i) {
    const NodeEntry* entry = nodes_[members[i]].entry;
    shard.loading |= entry && entry->alive() && entry->activity == NodeEntry::Activity::kLoading;
    if (members[i] != shard.primary && entry && !entry->has_lost(record->in_sync[i]))
      shard.replicas.push_back(members[i]);
  }
  const NodeEntry* primary = nodes_[shard.primary].entry;
  if (primary && primary->has_lost(record->primary())) {
    Condition condition = condition_of(map_, *record);
    shard.state = condition.state == Condition::State::kElecting ? State::kElecting : State::kDown;
    shard.why = std::move(condition.why);
  } else if (!primary) {
    shard.state = State::kElecting;
    shard.why = "this node has not yet learned the primary's address";
  }
  if (!outlook_.barred.empty()) {
    shard.state = State::kDown;
    shard.why = outlook_.barred;
  }
  return shard;
}

void RoutingWriter::choose_contact(Routing::Shard& shard) const {
  if (shard.state == State::kServing) return;
  const NodeEntry* primary = nodes_[shard.primary].entry;
  if (!outlook_.barred.empty()) {
    shard.contact = 0;
  } else if (!shard.replicas.empty()) {
    shard.contact = shard.replicas.front();
  } else if (!primary || !primary->alive()) {
    Place serving = 0;
    while (troubled_.contains(serving)) ++serving;
    shard.contact = serving < shards_.size() ? shards_[serving].members.front() : 0;
  }
}

std::shared_ptr<const Routing> make_routing(const Map& map, const RoutingWriter::Outlook& outlook) {
  auto routing = std::make_shared<Routing>();
  routing->apply(RoutingWriter(map).update(outlook).value());
  return routing;
}

}  // namespace quorate::cluster
