#include "cluster/state/succession.h"

#include <fmt/format.h>

#include "base/testing.h"

namespace quorate::cluster {
namespace {

// What the member's node has on disk of the member's copy.
const replication::LogProof* log_proof_of(const NodeEntry* entry, const Record& record,
                                          const Member& member) {
  if (!entry || !entry->idle_data || entry->idle_data->shard != record.shard()) return nullptr;
  const auto& log_proofs = entry->idle_data->log_proofs;
  const auto found = std::ranges::find(log_proofs, member.copy, &replication::LogProof::copy);
  return found == log_proofs.end() ? nullptr : &*found;
}

// Saved maps are rolled back with the logs beside them, and gossip spreads them. So the next two believe only
// a run that has spoken to this one.

// A node was born at the member's address. One that only moved there says nothing of the folder.
bool replaced(const Map& map, const Member& member) {
  const NodeEntry* entry = map.node(member.node);
  if (!entry || entry->alive() || entry->version.incarnation < member.since.incarnation) return false;
  return std::ranges::any_of(map.nodes(), [&](const NodeEntry& other) {
    return other.alive() && other.address.text() == entry->address.text() && other.first_run &&
           map.has_heard(other);
  });
}

// The map shows all that is left of the member's copy.
bool accounted_for(const Map& map, const Member& member) {
  const NodeEntry* entry = map.node(member.node);
  const bool has_read_its_disk = entry && !entry->forgotten() && entry->supersedes(member) &&
                                 entry->activity != NodeEntry::Activity::kLoading && map.has_heard(*entry);
  return has_read_its_disk || replaced(map, member);
}

const Member* unaccounted_for(const Map& map, const Record& record) {
  const auto found = std::ranges::find_if_not(
      record.in_sync, [&](const Member& member) { return accounted_for(map, member); });
  return found == record.in_sync.end() ? nullptr : &*found;
}

// Any number of folders may be older ones, so only the latest of all is sure to be intact if any is. A second
// synced log keeps a lone older folder from passing for the latest.
bool is_latest_synced_log(const Map& map, const Record& record, const NodeEntry& entry) {
  if (QUORATE_BROKEN("S14_later_of_two")) return true;
  // Folders from before a change of the rule still bear the mark, so any sign of one rules this proof out.
  if (record.ack_after != AckAfter::kDisk) return false;
  if (unaccounted_for(map, record) && !QUORATE_BROKEN("S14_every_log")) return false;
  unsigned synced = 0;
  for (const Member& member : record.in_sync) {
    const NodeEntry* peer = map.node(member.node);
    const replication::LogProof* log_proof = log_proof_of(peer, record, member);
    if (log_proof && log_proof->unmarked && !log_proof->complete && !QUORATE_BROKEN("N2_unmarked_peer"))
      return false;
    if (!log_proof || !(log_proof->synced || log_proof->complete) || replaced(map, member)) continue;
    if (peer->idle_data->position > entry.idle_data->position) return false;
    synced += log_proof->synced;
  }
  return synced >= 2;
}

// Whom a node has heard from differs from one to the next, so only the node itself knows whether it will
// stand.
bool restarted_node_will_stand(const Map& map, const Record& record) {
  return std::ranges::any_of(record.in_sync, [&](const Member& member) {
    const NodeEntry* entry = map.node(member.node);
    return entry && entry->alive() && !entry->disk_failing && entry->can_succeed == record.tenure;
  });
}

bool any_loading(const Map& map, const Record& record) {
  return std::ranges::any_of(record.in_sync, [&](const Member& member) {
    const NodeEntry* entry = map.node(member.node);
    return entry && entry->alive() && entry->activity == NodeEntry::Activity::kLoading;
  });
}

}  // namespace

std::vector<const NodeEntry*> live_candidates(const Map& map, const Record& record) {
  std::vector<const NodeEntry*> candidates;
  for (const bool staying : {true, false}) {
    for (const Member& member : record.in_sync | std::views::drop(1)) {
      const NodeEntry* entry = map.node(member.node);
      if (entry && !map.gone(member) && !entry->disk_failing &&
          (entry->staying() && !entry->reassigned) == staying) {
        candidates.push_back(entry);
      }
    }
  }
  return candidates;
}

std::string_view proof_of_log(const Map& map, const Record& record, const NodeEntry& entry) {
  const Member* member = record.find(entry.id);
  if (!member || member->copy == entry.copy) return {};
  if (QUORATE_BROKEN("S14_any_disk") && entry.activity == NodeEntry::Activity::kRunning) return "nothing";
  const replication::LogProof* log_proof = log_proof_of(&entry, record, *member);
  if (!log_proof) return {};
  if (log_proof->complete || QUORATE_BROKEN("S14_complete")) return "its log is complete";
  if (log_proof->synced && is_latest_synced_log(map, record, entry))
    return "its log was synced, and is the latest of the in-sync copies' logs";
  const bool marked = std::ranges::find(log_proof->alone, record.alone) != log_proof->alone.end();
  if (record.in_sync.size() == 1 && record.alone && (marked || QUORATE_BROKEN("S14_mark"))) {
    return "its log reaches the mark from when it was left alone";
  }
  return {};
}

std::vector<const NodeEntry*> restarted_candidates(const Map& map, const Record& record) {
  std::vector<const NodeEntry*> candidates;
  for (const Member& member : record.in_sync) {
    const NodeEntry* entry = map.node(member.node);
    if (entry && entry->alive() && !entry->disk_failing && !proof_of_log(map, record, *entry).empty())
      candidates.push_back(entry);
  }
  std::ranges::stable_sort(candidates, std::greater{}, [](const NodeEntry* entry) {
    return entry->idle_data.value_or(IdleData{}).position;
  });
  return candidates;
}

Condition condition_of(const Map& map, const Record& record) {
  using State = Condition::State;
  const unsigned shard = record.shard().value;
  const std::size_t live = map.live_copies(record);
  if (!map.gone(record.primary())) {
    if (live >= map.copies()) return {State::kOk};
    const std::string count = fmt::format("shard {} has {} of {} copies in sync", shard, live, map.copies());
    if (live >= map.min_copies()) return {State::kShort, count};
    return {State::kReadOnly, fmt::format("{}, and refuses writes until it has {}", count, map.min_copies())};
  }
  if (!live_candidates(map, record).empty() || restarted_node_will_stand(map, record)) {
    return {State::kElecting, fmt::format("shard {} is electing a new primary", shard)};
  }
  if (live > 0)
    return {State::kDown,
            fmt::format("shard {} has lost its primary, and its replicas' disks are failing", shard)};
  if (any_loading(map, record))
    return {State::kDown, fmt::format("shard {} is loading its data from disk", shard)};
  const bool restarted = std::ranges::any_of(record.in_sync, [&](const Member& member) {
    const NodeEntry* entry = map.node(member.node);
    return entry && entry->alive();
  });
  if (!restarted) {
    return {
        State::kDown,
        fmt::format("shard {} is down: every in-sync copy has failed; restart one, or see quorate recover",
                    shard)};
  }
  const Member* missing = unaccounted_for(map, record);
  return {State::kDown,
          fmt::format("shard {} is down: no restarted copy can prove that its disk holds every acknowledged "
                      "write; {}see quorate recover",
                      shard, missing ? fmt::format("start {}, or ", map.name(missing->node)) : "")};
}

}  // namespace quorate::cluster
