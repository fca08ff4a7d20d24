#include "cluster/state/logs.h"

#include "base/testing.h"
#include "cluster/state/tails.h"

namespace quorate::cluster {
namespace {

using replication::LogProof;
using replication::TailProof;

enum class Assurance { kNone, kSynced, kComplete, kTrusted };

const IdleData* log_of(const NodeEntry& entry, const Record& record) {
  const std::optional<IdleData>& data = entry.idle_data;
  return data && data->shard == record.shard() && !data->in_memory_only ? &*data : nullptr;
}

// What the log proves about the copy that the record names on its node.
const LogProof* named_proof(const NodeEntry& entry, const Record& record) {
  const Member* member = record.find(entry.id);
  const IdleData* log = log_of(entry, record);
  if (!member || !log) return nullptr;
  const auto found = std::ranges::find(log->log_proofs, member->copy, &LogProof::copy);
  return found == log->log_proofs.end() ? nullptr : &*found;
}

// The shard has refused writes since the copy was left alone, and its log reaches the mark of that.
bool reaches_mark(const Record& record, const LogProof& log_proof) {
  return record.in_sync.size() == 1 && record.alone &&
         (std::ranges::count(log_proof.alone, record.alone) > 0 || QUORATE_BROKEN("S14_mark"));
}

auto holders(const Map& map, const Record& record) {
  return map.nodes() |
         std::views::filter([&record](const NodeEntry& entry) { return is_holder(record, entry); });
}

// Saved maps are rolled back with the logs beside them, and gossip spreads them. So the next two believe only
// a run that has spoken to this one.

// Another node was born at its address. One that only moved there says nothing of the folder.
bool replaced(const Map& map, const NodeEntry& entry) {
  return !entry.alive() && std::ranges::any_of(map.nodes(), [&](const NodeEntry& other) {
    return other.alive() && other.address.text() == entry.address.text() && other.first_run &&
           map.has_heard(other);
  });
}

bool has_read_its_disk(const Map& map, const NodeEntry& entry) {
  return !entry.forgotten() && entry.activity != NodeEntry::Activity::kLoading &&
         map.has_heard_afresh(entry) &&
         !(entry.idle_data && entry.idle_data->standing == Standing::kUnjudged);
}

// The map shows all that is left of the member's copy.
bool accounted_for(const Map& map, const Member& member) {
  const NodeEntry* entry = map.node(member.node);
  return entry && ((entry->supersedes(member) && has_read_its_disk(map, *entry)) ||
                   (entry->version.incarnation >= member.since.incarnation && replaced(map, *entry)));
}

// The voters have forgotten nothing, and some log was written after the last copy was dropped.
bool has_outlasted_the_dropped(const Map& map, const Record& record) {
  return map.roll().vouches_for(record) && record.epoch.value == record.tenure.value &&
         std::ranges::any_of(record.in_sync, [&](const Member& member) {
           const NodeEntry* entry = map.node(member.node);
           const IdleData* log = entry ? log_of(*entry, record) : nullptr;
           return log && log->position.tenure == record.tenure;
         });
}

// Voters that were rolled back have forgotten whom the shard admitted since, and that may be any node. One
// that another shard awaits is left to that shard, whose loss must not stop the others (F5). A recovery of
// lost voters has already called every node.
bool may_have_joined(const Map& map, const Record& record, const NodeEntry& entry) {
  if (map.roll().vouches_for(record) || map.roll().recovered || map.restart_without_silent ||
      entry.left_out() || QUORATE_BROKEN("F5_spares"))
    return false;
  const Record* wanted = entry.shard ? map.record(*entry.shard) : nullptr;
  const bool is_short = wanted && !wanted->retired() && wanted->in_sync.size() < map.copies();
  return !is_short && !map.recorded(entry.id);
}

// One that is still open may, until it has been sealed.
bool tail_goes_beyond(const NodeEntry& logger, const Record& record, const IdleData& own) {
  const replication::TailSummary* tail = tail_of(logger, record);
  if (!tail || QUORATE_BROKEN("R3_tails")) return false;
  if (!tail->end) return logger.alive() && !splice_of(own, tail->id);
  return tail->end->tenure == tail->tenure && *tail->end > own.position;
}

// Whether trusted logs may go on without this node's (F4). Disks that were rolled back together are trusted
// too, so by default it takes other evidence that the node has no copy that is in sync: voters that have
// forgotten nothing, or a recovery that left it out.
bool is_dispensable(const Map& map, const Record& record, const NodeId& id) {
  if (map.restart_without_silent || QUORATE_BROKEN("F4_silent")) return true;
  if (record.names(id)) return false;
  const NodeEntry* entry = map.node(id);
  return map.roll().vouches_for(record) || (entry && entry->left_out()) || QUORATE_BROKEN("F4_dropped");
}

// Any number of folders may be older ones, so only the latest of all is sure to be intact if any is.
bool is_latest_log(const Map& map, const Record& record, const IdleData& own, Assurance assurance) {
  const auto given_up = [&](const NodeId& id) {
    const NodeEntry* entry = map.node(id);
    if (assurance == Assurance::kTrusted) {
      return (!entry || !entry->alive() || entry->disk_failing ||
              entry->activity == NodeEntry::Activity::kLoading) &&
             is_dispensable(map, record, id);
    }
    return map.roll().recovered && entry && entry->left_out() &&
           (assurance == Assurance::kComplete || !record.find(id));
  };
  if (!std::ranges::all_of(awaited_logs(map, record), given_up) && !QUORATE_BROKEN("S14_every_log"))
    return false;
  for (const NodeEntry& other : holders(map, record)) {
    const IdleData* log = log_of(other, record);
    if (!log || replaced(map, other) || given_up(other.id) ||
        !(record.find(other.id) || map.has_heard(other)))
      continue;
    if (log->position > own.position || log->known > record.epoch) return false;
  }
  // Any other node may show that the voters have forgotten a whole tenure, or a logger.
  return std::ranges::none_of(map.nodes(), [&](const NodeEntry& other) {
    const IdleData* log = log_of(other, record);
    const bool later_tenure = log && log->position.tenure > std::max(record.tenure, own.position.tenure) &&
                              !QUORATE_BROKEN("R3_outsiders");
    return (later_tenure || (tail_goes_beyond(other, record, own) && !given_up(other.id))) &&
           map.has_heard(other) && !other.left_out() && !replaced(map, other);
  });
}

// That some log that is no later than `latest` lacks nothing: a complete one, or one of two that were
// synced. The second of those keeps a lone older folder from passing for the latest. Suspect folders
// alone give no assurance (F3).
Assurance assurance_of(const Map& map, const Record& record, const IdleData& own) {
  const Position latest = own.position;
  // Then the voters have forgotten a record, and each log speaks for the copy that last wrote to it (R3).
  const bool outrun = latest.tenure > record.tenure;
  if (outrun) QUORATE_PROBE("log_outruns_record");
  // Folders from before a change of the rule still bear the mark, so any sign of one rules synced logs out.
  bool unmarked = record.ack_after != AckAfter::kDisk;
  unsigned synced = 0;
  bool suspect_complete = false;
  bool believed = false;  // Some log that is not suspect has all that its copy acknowledged.
  for (const NodeEntry& holder : holders(map, record)) {
    const IdleData* log = log_of(holder, record);
    if (!log || log->log_proofs.empty()) continue;
    const LogProof* log_proof = outrun ? &log->log_proofs.front() : named_proof(holder, record);
    if (!log_proof) continue;
    unmarked |= log_proof->unmarked && !log_proof->complete && !QUORATE_BROKEN("N2_unmarked_peer");
    if (replaced(map, holder) || log->position > latest) continue;
    // What is missing may be of a record that the voters have forgotten.
    if (log_proof->cut_short && !map.roll().vouches_for(record)) continue;
    const bool suspect = is_suspect(log->standing);
    const bool complete = outrun ? log_proof->complete && log->position.tenure == latest.tenure
                                 : log_proof->complete || reaches_mark(record, *log_proof);
    // The true end of a copy that is sure to be in sync is a proof in any folder.
    if (complete && (!suspect || (!outrun && map.roll().vouches_for(record)))) return Assurance::kComplete;
    synced += log_proof->synced;
    suspect_complete |= complete;
    believed |= (log_proof->synced || log_proof->complete) && !suspect;
  }
  if (suspect_complete && believed) return Assurance::kComplete;
  synced += believed && !outrun && proof_by_logger(record, own) >= TailProof::kSynced;  // L5
  return synced >= 2 && (believed || !is_suspect(own.standing)) && !unmarked ? Assurance::kSynced
                                                                             : Assurance::kNone;
}

std::size_t named_logs(const Record& record) { return record.in_sync.size() + (record.logger ? 1 : 0); }

// The record's copies whose folders stand at least so high, and whose logs have all that they acknowledged.
std::vector<const IdleData*> whole_logs(const Map& map, const Record& record, Standing least) {
  const bool marked = record.ack_after == AckAfter::kDisk;
  std::vector<const IdleData*> logs;
  for (const Member& member : record.in_sync) {
    const NodeEntry* entry = map.node(member.node);
    const LogProof* log_proof = entry && entry->alive() ? named_proof(*entry, record) : nullptr;
    if (!log_proof || log_proof->cut_short || entry->idle_data->standing < least ||
        !accounted_for(map, member))
      continue;
    // Only another log can show that an unreadable last write was never acknowledged.
    const bool synced = log_proof->synced && marked &&
                        (!log_proof->frayed || named_logs(record) > 1 || QUORATE_BROKEN("F4_frayed"));
    if (log_proof->complete || reaches_mark(record, *log_proof) || synced || QUORATE_BROKEN("F4_unsynced"))
      logs.push_back(&*entry->idle_data);
  }
  return logs;
}

// One trusted log is a proof. The second is a defence against a disk that was rolled back unseen (F4).
bool do_without_the_silent(const Map& map, const Record& record, std::size_t logs) {
  return (map.roll().remembers(record) || QUORATE_BROKEN("F4_remembers")) &&
         logs >= std::min<std::size_t>(named_logs(record), QUORATE_BROKEN("F4_two") ? 1 : 2);
}

// L5: a logger's tail can be the second log, beside the primary's own.
bool tail_seconds(const Map& map, const Record& record, const IdleData& own) {
  const NodeEntry* logger = record.logger ? map.node(record.logger->node) : nullptr;
  return logger && !is_suspect(logger->tail_standing) && proof_by_logger(record, own) >= TailProof::kSynced;
}

// A folder that was put back has lost writes that no log at hand has. Such a beat may be of writes that were
// never acknowledged, so a sound copy that is sure to be in sync overrules it.
bool falls_short_of_a_beat(const Map& map, const Record& record, Position latest) {
  const auto no_later = [&](const IdleData* log) { return log->position <= latest; };
  return known_committed(map, record) > latest && !QUORATE_BROKEN("F3_committed") &&
         !(map.roll().remembers(record) &&
           std::ranges::any_of(whole_logs(map, record, Standing::kSound), no_later));
}

// The record says how far the log must reach, so it does not matter how old the folder is. What an earlier
// tenure wrote beyond that, the primary may have shown to be absent.
bool is_eligible(const Record& record, const NodeEntry& entry, const IdleData& log) {
  if (std::ranges::count(record.eligible, entry.id, &Member::node) == 0 || !record.shown) return false;
  if (log.position.tenure != record.tenure)
    return log.position == *record.shown || QUORATE_BROKEN("S18_tenure");
  return log.position >= *record.shown || QUORATE_BROKEN("S18_shown");
}

// Folders that stand at least so high show that `own` lacks nothing (F4). If the operator vouches for the
// disks, a dropped copy's folder serves as the second, and an eligible copy's as the first.
bool folders_vouch(const Map& map, const Record& record, const IdleData& own, Standing least) {
  const auto no_later = [&](const IdleData* log) { return log->position <= own.position; };
  std::size_t logs = std::ranges::count_if(whole_logs(map, record, least), no_later);
  bool proved = logs > 0;
  for (const NodeEntry& entry : holders(map, record)) {
    const IdleData* log = map.restart_without_silent ? log_of(entry, record) : nullptr;
    if (!log || record.find(entry.id) || record.logged_by(entry.id) || !entry.alive() ||
        !has_read_its_disk(map, entry) || log->standing < least || !no_later(log))
      continue;
    ++logs;
    proved |= is_eligible(record, entry, *log) || QUORATE_BROKEN("F4_proved");
  }
  return proved && own.position.tenure <= record.tenure &&
         do_without_the_silent(map, record, logs + tail_seconds(map, record, own));
}

}  // namespace

Position known_committed(const Map& map, const Record& record) {
  Position furthest;
  for (const NodeEntry& entry : map.nodes()) {
    if (!entry.idle_data || !entry.alive() || !map.has_heard(entry)) continue;
    const Position committed = entry.idle_data->committed;
    if (shard_of(Epoch(committed.tenure.value)) == record.shard()) furthest = std::max(furthest, committed);
  }
  return furthest;
}

bool has_only_doubted_logs(const Map& map, const Record& record) {
  bool any = false;
  for (const Member& member : record.in_sync) {
    const NodeEntry* entry = map.node(member.node);
    const IdleData* log = entry && entry->alive() ? log_of(*entry, record) : nullptr;
    if (log && log->standing != Standing::kDoubted) return false;
    any |= log != nullptr;
  }
  return any;
}

std::vector<NodeId> awaited_logs(const Map& map, const Record& record) {
  std::vector<NodeId> awaited;
  for (const Member& member : record.in_sync) {
    if (!accounted_for(map, member)) awaited.push_back(member.node);
  }
  const bool lacks_a_copy = record.in_sync.size() < map.copies() && !has_outlasted_the_dropped(map, record);
  for (const NodeEntry& other : map.nodes()) {
    if (record.find(other.id) || has_read_its_disk(map, other)) continue;
    if (((lacks_a_copy && is_holder(record, other)) || may_have_joined(map, record, other)) &&
        !replaced(map, other))
      awaited.push_back(other.id);
  }
  return awaited;
}

bool stands_for_emptied_folder(const Map& map, const NodeEntry& saved) {
  const std::string address = map.self().address.text();
  if (!saved.first_run || saved.address.text() != address) return false;
  // A young map may lack that node, or its latest address or record.
  const auto whole = [&](const Record& record) {
    return map.live_copies(record) >= map.copies() &&
           std::ranges::all_of(record.in_sync, [&](const Member& member) { return map.node(member.node); });
  };
  return !map.formed() || !std::ranges::all_of(map.active_records(), whole) ||
         std::ranges::any_of(map.entries(), [&](const NodeEntry& former) {
           return former.id != saved.id && former.address.text() == address &&
                  (!former.forgotten() || map.recorded(former.id));
         });
}

bool is_holder(const Record& record, const NodeEntry& entry) {
  return record.find(entry.id) || record.logged_by(entry.id) ||
         (entry.shard == record.shard() && (!entry.draining || entry.leaving || !entry.alive()) &&
          !QUORATE_BROKEN("R3_outsiders"));
}

const NodeEntry* unwritable_latest_log(const Map& map, const Record& record) {
  const NodeEntry* latest = nullptr;
  const auto rank = [](const NodeEntry* entry) {
    return std::pair(entry->idle_data->position, !entry->disk_failing);
  };
  for (const Member& member : record.in_sync) {
    const NodeEntry* entry = map.node(member.node);
    if (entry && entry->alive() && entry->holds_data_of(record.shard()) &&
        (!latest || rank(entry) > rank(latest)))
      latest = entry;
  }
  return latest && latest->disk_failing ? latest : nullptr;
}

const NodeEntry* unwritable_log_to_splice(const Map& map, const Record& record, const NodeEntry& entry) {
  const IdleData* own = log_of(entry, record);
  if (!own || !entry.alive() || entry.disk_failing || !record.find(entry.id) || map.live_copies(record) > 0)
    return nullptr;
  const NodeEntry* source = unwritable_latest_log(map, record);
  const bool due =
      source && source->idle_data->position.tenure == own->position.tenure && !splice_of(*own, source->copy);
  return due ? source : nullptr;
}

bool is_eligible_if_cut(const Map& map, const Record& record, const NodeEntry& entry) {
  const IdleData* log = log_of(entry, record);
  return log && record.shown && std::ranges::count(record.eligible, entry.id, &Member::node) > 0 &&
         log->position.tenure == record.shown->tenure && log->position.tenure != record.tenure &&
         log->position > *record.shown && map.roll().vouches_for(record) && map.live_copies(record) == 0;
}

const NodeEntry* failed_latest_log(const Map& map, const Record& record) {
  const NodeEntry* latest = nullptr;
  const auto rank = [](const NodeEntry* entry) {
    return std::pair(entry->idle_data->position, entry->alive());
  };
  for (const NodeEntry& entry : map.nodes()) {
    if (log_of(entry, record) && !entry.left_out() && !replaced(map, entry) &&
        (!latest || rank(&entry) > rank(latest)))
      latest = &entry;
  }
  return latest && !latest->alive() ? latest : nullptr;
}

bool lacks_committed_writes(const Map& map, const Record& record) {
  const Position committed = known_committed(map, record);
  return committed.tenure && std::ranges::none_of(map.nodes(), [&](const NodeEntry& entry) {
           const IdleData* log = log_of(entry, record);
           return log && log->position >= committed;
         });
}

bool will_do_without(const Map& map, const Record& record, const std::vector<NodeId>& silent) {
  if (!std::ranges::all_of(silent, [&](const NodeId& id) { return is_dispensable(map, record, id); }))
    return false;
  return std::ranges::any_of(holders(map, record), [&](const NodeEntry& entry) {
    const IdleData* log = entry.alive() ? log_of(entry, record) : nullptr;
    return log && folders_vouch(map, record, *log, Standing::kSound);
  });
}

bool has_sound_log(const Map& map, const Record& record, const NodeEntry& entry) {
  const LogProof* log_proof = named_proof(entry, record);
  return log_proof && !log_proof->frayed && map.roll().remembers(record) &&
         std::ranges::count(whole_logs(map, record, Standing::kSound), log_of(entry, record)) > 0;
}

bool is_being_judged(const Record& record, const NodeEntry& entry) {
  const IdleData* log = log_of(entry, record);
  return log && (log->standing == Standing::kUnjudged || log->resealing);
}

std::optional<Proof> proof_from_logs(const Map& map, const Record& record, const NodeEntry& entry) {
  const bool named = record.find(entry.id) != nullptr;
  if (record.find(entry.copy) || !(named || (entry.shard == record.shard() && !entry.draining))) return {};
  if (QUORATE_BROKEN("S14_any_disk") && named && entry.activity == NodeEntry::Activity::kRunning)
    return Proof::kCompleteLog;
  const IdleData* log = log_of(entry, record);
  if (!log || log->resealing) return {};
  if (is_eligible(record, entry, *log) && map.roll().vouches_for(record)) return Proof::kEligible;
  if (proof_by_logger(record, *log) == TailProof::kComplete && map.roll().vouches_for(record))
    return Proof::kSplicedTail;
  // A proof is about one copy. Only voters that have forgotten nothing can say that it is still in sync (R3).
  const LogProof* log_proof = named_proof(entry, record);
  if (log_proof && (map.roll().vouches_for(record) || QUORATE_BROKEN("R3_alone"))) {
    if (log_proof->complete || QUORATE_BROKEN("S14_complete")) return Proof::kCompleteLog;
    if (reaches_mark(record, *log_proof)) return Proof::kMark;
    if (log_proof->synced && QUORATE_BROKEN("S14_later_of_two")) return Proof::kLatestLog;
  }
  if (map.live_copies(record) > 0) return {};
  const Assurance assurance = assurance_of(map, record, *log);
  if (assurance != Assurance::kNone && is_latest_log(map, record, *log, assurance) &&
      !falls_short_of_a_beat(map, record, log->position))
    return Proof::kLatestLog;
  if (folders_vouch(map, record, *log, Standing::kTrusted) &&
      is_latest_log(map, record, *log, Assurance::kTrusted))
    return Proof::kTrustedLogs;
  return {};
}

}  // namespace quorate::cluster
