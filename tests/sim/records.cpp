#include "sim/records.h"

namespace quorate::sim {

using cluster::Record;

std::uint64_t Records::cold_floor_of(Epoch epoch) const {
  const std::uint64_t number = cluster::ballot_number_of(epoch);
  const std::uint64_t seen = *std::prev(cold_floors_.upper_bound(number));
  return std::max(seen, cluster::million_of(std::min(number, cluster::kFirstSlowNumber)));
}

void Records::claimed(const cluster::Proposal& claim) {
  chosen_.try_emplace(claim.record.shard());
  claims_[claim.record.epoch] = claim;
}

void Records::chosen(const Record& record) {
  auto& chain = chosen_[record.shard()];
  const auto [place, is_new] = chain.try_emplace(record.epoch, record);
  if (place->second != record)
    stage_.violate("two records in one epoch", fmt::format("{}", record.epoch.value));
  if (!is_new) return;
  if (place != chain.begin()) check_order(std::prev(place)->second, record);
  if (std::next(place) != chain.end()) return check_order(record, std::next(place)->second);
  if (record.retired()) {
    newest_.erase(record.shard());
  } else {
    newest_[record.shard()] = record;
  }
}

const Record* Records::unnoticed_base(const Record& record) const {
  const auto claim = claims_.find(record.epoch);
  if (claim == claims_.end() || claim->second.base >= record.epoch) return nullptr;
  const auto base = claims_.find(claim->second.base);
  return base == claims_.end() || chosen_.at(record.shard()).contains(base->first) ? nullptr
                                                                                   : &base->second.record;
}

// An operator's recovery may lie between the two.
void Records::check_order(const Record& earlier, const Record& later) {
  if (later.retired()) return;
  if (forgettable_.contains(earlier.epoch) && cold_floor_of(later.epoch) > cold_floor_of(earlier.epoch))
    return;
  const bool new_tenure = later.tenure != earlier.tenure;
  const bool follows = !earlier.retired() && (new_tenure ? later.tenure.value > earlier.epoch.value
                                                         : later.led_by(earlier.primary().copy));
  if (!follows) {
    stage_.violate("chosen records form no chain",
                   fmt::format("epoch {} of tenure {} cannot follow epoch {} of tenure {}", later.epoch.value,
                               later.tenure.value, earlier.epoch.value, earlier.tenure.value));
  }
}

bool Records::check_roll(NodeNumber node, const cluster::Map& map) {
  const auto [known, is_new] = rolls_.try_emplace({map.cluster, map.roll().number}, map.roll());
  cold_floors_.insert(map.roll().cold_floor());
  if (!is_new && encoded(known->second) != encoded(map.roll())) {
    stage_.violate("two rolls of one number",
                   fmt::format("n{} holds another roll {}", node, map.roll().number));
  }
  return is_new;
}

const cluster::Roll* Records::before_cold_renewal(const cluster::Map& map) const {
  auto place = rolls_.find({map.cluster, map.roll().number});
  if (place == rolls_.begin() || (--place)->first.first != map.cluster) return nullptr;
  const bool cold = place->second.cold_floor() < map.roll().cold_floor();
  return cold ? &place->second : nullptr;
}

void Records::check_server(NodeNumber node, const replication::View& view, Slot slot) {
  const auto& chain = chosen_[view.shard];
  const auto found = chain.find(view.epoch);
  if (found == chain.end() || !found->second.led_by(view.primary) || copy(view.primary).node != node ||
      !found->second.slots.contains(slot)) {
    stage_.violate("a command ran under no chosen record",
                   fmt::format("n{}, slot {}, epoch {}", node, slot, view.epoch.value));
  }
}

void Records::check_majority(NodeNumber node, const cluster::Event& event) {
  const bool counted = event.kind == cluster::EventKind::kFail ||
                       event.kind == cluster::EventKind::kTakeOver ||
                       event.kind == cluster::EventKind::kEvict || event.kind == cluster::EventKind::kAdmit ||
                       event.kind == cluster::EventKind::kRenewal || event.seats != 0;
  const std::size_t voters = std::set(event.voters.begin(), event.voters.end()).size();
  if (counted && (event.seats == 0 || 2 * voters <= event.seats)) {
    stage_.violate("a decision without a majority",
                   fmt::format("n{}: {} by {} of {} seats", node, name_of(event.kind), voters, event.seats));
  }
}

// A copy may be admitted just as it is sent away. That does no harm only if its shard is full without it.
void Records::check_discard(NodeNumber node, bool keeps_log) {
  for (const auto& [shard, record] : newest_) {
    if (keeps_log && is_in_doubt(record)) continue;  // R5 has it start anew.
    if (record.in_sync.size() <= full_size_ && !record.slots.empty() &&
        record.find(live_copies_[node]) != nullptr) {
      stage_.violate("an in-sync copy discards its data",
                     fmt::format("n{}, epoch {}, of {}", node, record.epoch.value, record.in_sync.size()));
    }
  }
}

void Records::saw(NodeNumber node, const replication::Status& status, bool disk_troubled) {
  const bool kept =
      std::ranges::count(status.log_proofs, live_copies_[node], &replication::LogProof::copy) > 0;
  if (status.phase != replication::Status::Phase::kLoading && !copies_.contains(status.copy))
    check_discard(node, kept);
  copies_[status.copy].node = node;
  live_copies_[node] = status.copy;
  if (status.tail) copies_[status.tail->id].node = node;
  for (const replication::LogProof& log_proof : status.log_proofs) {
    if (log_proof.complete && !(disk_troubled && status.disk_failing)) copies_[log_proof.copy].proved = true;
  }
}

void Records::lost_power(NodeNumber node) {
  for (auto& [id, copy] : copies_) copy.lost_power = copy.lost_power || copy.node == node;
}

void Records::moved(NodeNumber node) {
  for (auto& [id, copy] : copies_) copy.moved = copy.moved || copy.node == node;
}

void Records::damaged(NodeNumber node) {
  for (auto& [id, copy] : copies_) copy.damaged = copy.damaged || copy.node == node;
}

void Records::voters_may_forget() {
  for (const auto& [shard, record] : newest_) forgettable_.insert(record.epoch);
}

bool Records::can_come_back(const Record& record, bool by_synced_logs) const {
  unsigned logs = 0;
  for (const cluster::Member& member : record.in_sync) {
    const Copy& fate = copy(member.copy);
    if (fate.damaged) continue;
    if (fate.proved || !fate.lost_power || record.alone) return true;
    ++logs;
  }
  if (record.logger && !copy(record.logger->copy).damaged) ++logs;
  return by_synced_logs && logs >= 2;
}

bool Records::is_in_doubt(const Record& record) const {
  return cluster::ballot_number_of(std::max(Epoch(record.tenure.value), record.outlived)) <
         *cold_floors_.rbegin();
}

bool Records::all_damaged(const Record& record) const {
  return std::ranges::all_of(record.in_sync, [&](const auto& member) { return copy(member.copy).damaged; });
}

bool Records::ever_dropped(const Record& since, CopyId copy) const {
  const auto& chain = chosen_.at(since.shard());
  return std::any_of(chain.upper_bound(since.epoch), chain.end(),
                     [&](const auto& later) { return later.second.find(copy) == nullptr; });
}

std::pair<std::set<NodeId>, std::set<NodeId>> Records::nodes_since(ShardId shard, Epoch since) const {
  const auto& chain = chosen_.at(shard);
  const auto records = std::ranges::subrange(chain.lower_bound(since), chain.end()) | std::views::values;
  std::set<NodeId> ever;
  for (const Record& record : records) {
    for (const cluster::Member& member : record.in_sync) ever.insert(member.node);
  }
  std::set<NodeId> always = ever;
  for (const Record& record : records)
    std::erase_if(always, [&](const NodeId& node) { return !record.find(node); });
  return {always, ever};
}

bool Records::has_been_bare_since(Tenure tenure) const {
  const auto chain = chosen_.at(cluster::shard_of(Epoch(tenure.value))) | std::views::values;
  return std::ranges::any_of(
      chain, [&](const Record& record) { return record.tenure > tenure && record.has_no_slots(); });
}

Tenure Records::last_tenure_with_replicas(const Record& record) const {
  Tenure last;
  for (const auto& [epoch, earlier] : chosen_.at(record.shard())) {
    if (epoch <= record.epoch && earlier.in_sync.size() > 1 && earlier.revivals == record.revivals)
      last = earlier.tenure;
  }
  return last;
}

const Record* Records::owner(Slot slot) const {
  const Record* owner = nullptr;
  for (const auto& [shard, record] : newest_) {
    if (record.slots.contains(slot) && (owner == nullptr || owner->epoch < record.epoch)) owner = &record;
  }
  return owner;
}

}  // namespace quorate::sim
