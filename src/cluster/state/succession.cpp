#include "cluster/state/succession.h"

#include "base/testing.h"
#include "cluster/state/doubt.h"
#include "cluster/state/tails.h"

namespace quorate::cluster {
namespace {

std::optional<Proof> right_to_lead(const Map& map, const Record& record, const NodeEntry& entry) {
  if (record.led_by(entry.copy) || entry.disk_failing || map.is_exposed(record)) return std::nullopt;
  if (record.find(entry.copy)) return in_question(map, record) ? std::nullopt : std::optional(Proof::kInSync);
  if (QUORATE_BROKEN("S9_in_sync") && !record.find(entry.id)) return Proof::kInSync;
  const std::optional<Proof> proof = proof_from_logs(map, record, entry);
  return proof && rival_for_slots(map, record) && !QUORATE_BROKEN("R3_slots") ? std::nullopt : proof;
}

// Whom a node has heard from differs from one to the next, so only a restarted node itself knows whether it
// will stand.
std::vector<NodeId> nodes_that_will_stand(const Map& map, const Record& record) {
  std::vector<NodeId> nodes;
  for (const NodeEntry* entry : live_candidates(map, record)) nodes.push_back(entry->id);
  if (!nodes.empty()) return nodes;
  for (const NodeEntry& entry : map.nodes()) {
    if (entry.can_succeed == record.tenure && entry.alive() && !entry.disk_failing &&
        is_holder(record, entry))
      nodes.push_back(entry.id);
  }
  return nodes;
}

// Those of the record's nodes that are not FAIL, and are `wanted`.
std::vector<NodeId> live_nodes(const Map& map, const Record& record, auto wanted) {
  std::vector<NodeId> nodes;
  for (const Member& member : record.in_sync) {
    const NodeEntry* entry = map.node(member.node);
    if (entry && entry->alive() && wanted(*entry)) nodes.push_back(member.node);
  }
  return nodes;
}

std::optional<Await> work_under_way(const Map& map, const Record& record) {
  using enum Await::For;
  if (record.retired() || !map.gone(record.primary())) return Await{kPrimary};
  if (auto nodes = nodes_that_will_stand(map, record); !nodes.empty()) return Await{kCandidates, nodes};
  if (map.live_copies(record) > 0) return std::nullopt;
  const auto checks_folder = [&](const NodeEntry& entry) { return is_being_judged(record, entry); };
  if (auto nodes = live_nodes(map, record, checks_folder); !nodes.empty()) return Await{kFolderCheck, nodes};
  for (const NodeEntry& entry : map.nodes()) {
    if (const NodeEntry* logger = tail_to_splice(map, record, entry))
      return Await{kSplice, {entry.id, logger->id}};
  }
  const auto loads = [](const NodeEntry& entry) { return entry.activity == NodeEntry::Activity::kLoading; };
  if (auto nodes = live_nodes(map, record, loads); !nodes.empty()) return Await{kLoading, nodes};
  return std::nullopt;
}

}  // namespace

Succession judge_succession(const Map& map, const Record& record, const NodeEntry* candidate) {
  using enum NeedsOperator::Reason;
  if (const std::optional<Proof> proof = candidate ? right_to_lead(map, record, *candidate) : std::nullopt)
    return Lead{*proof};
  if (std::optional<Await> await = work_under_way(map, record)) return std::move(*await);
  if (map.is_exposed(record)) return NeedsOperator{kExposed};
  if (map.live_copies(record) > 0) return NeedsOperator{kFailingDisks};
  if (live_nodes(map, record, [](const NodeEntry&) { return true; }).empty())
    return NeedsOperator{kAllFailed};
  if (rival_for_slots(map, record)) return NeedsOperator{kRivalForSlots};
  if (lacks_committed_writes(map, record)) return NeedsOperator{kOlderFolders};
  if (has_only_doubted_logs(map, record)) return NeedsOperator{kDoubtedFolders};
  if (const NodeEntry* stuck = unwritable_latest_log(map, record))
    return NeedsOperator{kUnwritableLog, {stuck->id}};
  std::vector<NodeId> silent = awaited_logs(map, record);
  if (const NodeEntry* failed = failed_latest_log(map, record)) silent.push_back(failed->id);
  if (silent.empty()) return NeedsOperator{kNoProof};
  if (will_do_without(map, record, silent)) return Await{Await::For::kRestartWait, silent};
  return NeedsOperator{kSilentLogs, silent};
}

std::vector<const NodeEntry*> live_candidates(const Map& map, const Record& record) {
  std::vector<const NodeEntry*> candidates;
  for (const Member& member : record.in_sync | std::views::drop(1)) {
    const NodeEntry* entry = map.node(member.node);
    if (entry && !map.gone(member) && !entry->disk_failing) candidates.push_back(entry);
  }
  std::ranges::stable_sort(candidates, {}, [&](const NodeEntry* entry) {
    return std::pair(!entry->staying() || entry->reassigned, map.is_starved(*entry));
  });
  return candidates;
}

std::vector<const NodeEntry*> restarted_candidates(const Map& map, const Record& record) {
  std::vector<const NodeEntry*> candidates;
  const auto consider = [&](const NodeEntry* entry) {
    if (entry && entry->alive() && !record.find(entry->copy) && right_to_lead(map, record, *entry))
      candidates.push_back(entry);
  };
  for (const Member& member : record.in_sync) consider(map.node(member.node));
  const std::size_t named = candidates.size();
  for (const NodeEntry& other : map.nodes()) {
    if (is_holder(record, other) && !record.find(other.id)) consider(&other);
  }
  std::ranges::sort(candidates | std::views::drop(named), {}, &NodeEntry::id);
  std::ranges::stable_sort(candidates, std::greater{}, [](const NodeEntry* entry) {
    return entry->idle_data.value_or(IdleData{}).position;
  });
  return candidates;
}

const Record* rival_for_slots(const Map& map, const Record& record) {
  for (const Record& other : map.active_records()) {
    if (other.shard() != record.shard() && !(other.slots & record.slots).empty()) return &other;
  }
  return nullptr;
}

}  // namespace quorate::cluster
