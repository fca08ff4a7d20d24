#include "cluster/state/changes.h"

#include <fmt/format.h>

#include "base/testing.h"
#include "cluster/state/condition.h"
#include "cluster/state/dead_shards.h"
#include "cluster/state/doubt.h"
#include "cluster/state/sidelining.h"
#include "cluster/state/succession.h"
#include "cluster/state/tails.h"

namespace quorate::cluster {
namespace {

void note(Change& change, EventKind kind, const NodeId& node, std::string_view text) {
  const ShardId shard = change.record.shard();
  change.events.push_back(
      {.kind = kind, .text = fmt::format("shard {}: {}", shard.value, text), .shard = shard, .node = node});
}

void drop(const Map& map, Change& change, Member member, std::string_view reason) {
  std::erase(change.record.in_sync, member);
  note(change, EventKind::kEvict, member.node,
       fmt::format("dropped {} from the in-sync set: {}", map.name(member.node), reason));
}

void drop_slow(const Map& map, Change& change, Member member, Sidelined why) {
  QUORATE_PROBE("slow_copy_dropped");
  const NodeEntry& node = *map.node(member.node);
  drop(map, change, member, fmt::format("{} (host {}, rack {})", why.reason, node.host, node.rack));
  sideline(change.record, std::move(why));
}

std::string_view how_gone(const Map& map, const Member& member) {
  return map.node(member.node)->alive() ? "it has restarted or rebuilt" : "it is FAIL";
}

void drop_gone_replicas(const Map& map, Change& change) {
  for (const Member& member : std::vector(change.record.in_sync.begin() + 1, change.record.in_sync.end())) {
    if (map.gone(member)) drop(map, change, member, how_gone(map, member));
  }
}

void admit(const Map& map, Change& change, const Member& member) {
  if (change.record.find(member.node)) return;
  change.record.in_sync.push_back(member);
  note(change, EventKind::kAdmit, member.node,
       fmt::format("admitted {} to the in-sync set", map.name(member.node)));
}

// A replica that asks to go, or that would soon hold up writes, is let go only if the shard can spare it.
void release_replicas(const Map& map, Change& change) {
  for (const Member& member : std::vector(change.record.in_sync.begin() + 1, change.record.in_sync.end())) {
    const NodeEntry* entry = map.node(member.node);
    const std::size_t copies = change.record.in_sync.size();
    if (!entry || copies <= map.min_copies()) continue;
    if (entry->draining) {
      drop(map, change, member, entry->leaving ? "it is stopping" : "it is being drained");
    } else if (entry->disk_failing) {
      drop(map, change, member, "its disk is failing");
    } else if (entry->reassigned && copies >= map.copies()) {
      drop(map, change, member,
           entry->shard ? fmt::format("shard {} needs it", entry->shard->value) : "it becomes a spare");
    }
  }
}

// One node that asks for syncs gets them. A shard that is short keeps them, since it may have lost that node.
void follow_ack_after(const Map& map, Change& change) {
  Record& record = change.record;
  const auto asks_for_memory = [&](const Member& member) {
    const NodeEntry* entry = map.node(member.node);
    return entry && entry->ack_after == AckAfter::kMemory;
  };
  const bool memory = std::ranges::all_of(record.in_sync, asks_for_memory);
  if (memory == (record.ack_after == AckAfter::kMemory) || (memory && record.in_sync.size() < map.copies()))
    return;
  QUORATE_PROBE("ack_after_changed");
  record.ack_after = memory ? AckAfter::kMemory : AckAfter::kDisk;
  note(change, EventKind::kDisk, record.primary().node,
       memory ? "ack-after is now memory, as all its nodes ask"
              : "ack-after is changing to disk, as one of its nodes asks");
}

// Empty if it stays. One that is being drained does, until a full copy has taken its place.
std::string why_logger_goes(const Map& map, const Record& record, const WantedChanges& wanted_changes) {
  if (record.in_sync.size() >= map.min_copies()) return "the shard has enough full copies again";
  if (!has_live_logger(map, record)) return "it has failed, restarted or lost its link";
  const NodeEntry* entry = map.node(record.logger->node);
  if (entry && entry->shard != record.shard()) return "it is wanted elsewhere";
  const auto eviction =
      std::ranges::find(wanted_changes.evict, record.logger->copy, &WantedChanges::Eviction::copy);
  return eviction == wanted_changes.evict.end() ? "" : eviction->reason;
}

// L1, L3. Eligible copies and the primary's mark both rest on writes being refused.
void review_logger(const Map& map, Change& change, const WantedChanges& wanted_changes) {
  Record& record = change.record;
  if (record.in_sync.size() >= map.min_copies()) record.anchor.reset();
  if (record.logger) {
    const std::string reason = why_logger_goes(map, record, wanted_changes);
    if (reason.empty()) return;
    const NodeId node = std::exchange(record.logger, std::nullopt)->node;
    note(change, record.anchor ? EventKind::kEvict : EventKind::kHeal, node,
         fmt::format("{} no longer logs its writes: {}", map.name(node), reason));
  } else if (wanted_changes.logger && record.anchor) {
    QUORATE_PROBE("logger_named");
    record.logger = wanted_changes.logger;
    if (!QUORATE_BROKEN("L3_eligible")) record.eligible.clear();
    if (!QUORATE_BROKEN("L3_mark")) record.alone = {};
    note(change, EventKind::kHeal, record.logger->node,
         fmt::format("{} logs its writes until it has a second full copy", map.name(record.logger->node)));
  }
}

// No write is acknowledged below min-copies, so the copies that are dropped on the way there miss none.
void list_eligible(const Map& map, Change& change, const Record& base) {
  std::vector<Member>& eligible = change.record.eligible;
  if (change.record.in_sync.size() >= map.min_copies()) {
    if (!QUORATE_BROKEN("S18_ends")) eligible.clear();
  } else if (base.in_sync.size() > 1 || base.tenure != change.record.tenure) {
    eligible = base.in_sync;
    std::erase_if(eligible, [&](const Member& member) { return change.record.find(member.node); });
    eligible.resize(std::min<std::size_t>(eligible.size(), kMaxReplicas));
  }
  std::erase_if(eligible, [&](const Member& member) {
    const NodeEntry* entry = map.node(member.node);
    return entry && entry->forgotten();
  });
  if (eligible.empty()) change.record.shown.reset();
  if (change.events.empty() && eligible.empty() && !base.eligible.empty())
    note(change, EventKind::kSettle, base.primary().node, "no other copy may take over now");
}

// The tail's node then saves it as a backup (L7).
void give_up_laying(const Map& map, Change& change, std::string_view why) {
  const Member tail = *std::exchange(change.record.laying, std::nullopt);
  for (replication::Revival& revival : change.record.revivals) {
    if (revival.laid == tail.copy) revival.laid = {};
  }
  note(change, EventKind::kRecover, tail.node,
       fmt::format("goes on without the rest of the log that {} has kept: {}", map.name(tail.node), why));
}

// L9. A tail may be laid again and again, but never over a write that a client has made since. Only a record
// that is known to be the latest shows that there is none.
void review_laying(const Map& map, Change& change, const Record& base, bool laid) {
  Record& record = change.record;
  if (!record.laying) return;
  const NodeEntry* logger = map.node(record.laying->node);
  if (laid) {
    const NodeId node = std::exchange(record.laying, std::nullopt)->node;
    note(change, EventKind::kRecover, node,
         fmt::format("has all the writes of the log that {} has kept", map.name(node)));
  } else if (!logger || logger->forgotten()) {
    give_up_laying(map, change, "that node is forgotten");
  } else if (!map.roll().remembers(base)) {
    give_up_laying(map, change, "the voters may have forgotten later records");
  } else if (record.primary().node != base.primary().node) {
    give_up_laying(map, change, "another node has taken over");
  }
}

void note_move(Change& change, const Move& move, std::string_view step) {
  note(change, EventKind::kMove, change.record.primary().node,
       fmt::format("slots {} {} shard {}", move.slots.text(), step, move.peer.value));
}

void give_up_slots(Record& record, const SlotSet& slots) {
  constexpr std::size_t kMostRangesHad = 64;  // So that records stay small after any number of moves.
  record.had = (record.had | record.slots).coarsened(kMostRangesHad);
  record.slots = record.slots - slots;
}

void abandon_move(Change& change) {
  std::optional<Move>& move = change.record.outgoing;
  if (!move || (move->dropped && !QUORATE_BROKEN("S15_drop_is_final"))) return;
  QUORATE_PROBE("move_abandoned");
  change.record.slots = change.record.slots | move->slots;
  note_move(change, *move, "stay here, and do not go to");
  move.reset();
}

void step_as_source(const Map& map, Change& change, const WantedChanges& wanted_changes, Epoch epoch) {
  Record& record = change.record;
  if (!record.outgoing) {
    if (!wanted_changes.begin_move || record.incoming ||
        !(wanted_changes.begin_move->slots - record.slots).empty())
      return;
    record.outgoing = wanted_changes.begin_move;
    record.outgoing->begun = epoch;
    return note_move(change, *record.outgoing, "begin to be copied to");
  }
  Move& move = *record.outgoing;
  const Record* target = map.record(move.peer);
  const bool target_has_added = target && target->added > move.begun;
  if (move.dropped) {
    if (!target_has_added) return;
    note_move(change, move, "are served by");
    record.outgoing.reset();
  } else if (wanted_changes.drop_move == move.id) {
    give_up_slots(record, move.slots);
    move.dropped = true;
    note_move(change, move, "are given up to");
  } else if (wanted_changes.abandon_move == move.id || target_has_added) {
    abandon_move(change);
  }
}

void step_as_target(const Map& map, Change& change, bool may_add, Epoch epoch) {
  Record& record = change.record;
  if (!record.incoming) {
    for (const ShardId source : map.sources()) {
      const Move& move = *map.record(source)->outgoing;
      if (move.peer != record.shard() || move.dropped || record.outgoing) continue;
      if (move.begun <= record.added || !(move.slots & record.slots).empty()) continue;
      record.incoming = Move{move.id, move.slots, source, move.begun};
      return note_move(change, *record.incoming, "are staged, from");
    }
    return;
  }
  const Move move = *record.incoming;
  const Record* source = map.record(move.peer);
  if (!source || source->epoch < move.begun) return;
  if (!source->outgoing || source->outgoing->id != move.id) {
    note_move(change, move, "are discarded; they stay with");
    record.incoming.reset();
  } else if ((source->outgoing->dropped || QUORATE_BROKEN("S15_drop_first")) && epoch > source->epoch &&
             may_add) {
    record.slots = record.slots | move.slots;
    record.added = epoch;
    note_move(change, move, "are taken over from");
    record.incoming.reset();
  }
}

void note_leader(const Map& map, Record& record, const NodeEntry& leader) {
  const NodeEntry* old = map.node(record.primary().node);
  if (old && record.leaders.empty()) record.note_leader(old->address);
  record.note_leader(leader.address);
}

// The proposer at the head of a new tenure. The old primary is left out.
Change new_tenure(const Map& map, const Record& base, const NodeEntry& self, Epoch epoch,
                  std::string_view why) {
  Change change{base};
  Record& record = change.record;
  record.tenure = Tenure(epoch.value);
  note_leader(map, record, self);
  record.appointed = false;
  record.alone = {};
  record.eligible.clear();
  record.shown.reset();
  record.logger.reset();
  record.in_sync.erase(record.in_sync.begin());
  std::erase_if(record.in_sync, [&](const Member& member) { return member.node == self.id; });
  record.in_sync.insert(record.in_sync.begin(), self.member());
  note(change, EventKind::kTakeOver, self.id,
       fmt::format("{} took over in epoch {}: {}", self.name(), epoch.value, why));
  drop_gone_replicas(map, change);
  tidy_sidelined(map, record);
  abandon_move(change);
  review_laying(map, change, base, false);
  return change;
}

}  // namespace

bool deposable(const Map& map, const Record& record) {
  if (record.retired()) return false;
  const NodeEntry* primary = map.node(record.primary().node);
  return map.gone(record.primary()) || (primary && primary->abdicated == record.tenure);
}

std::optional<Change> change_as_primary(const Map& map, const Record& base,
                                        const WantedChanges& wanted_changes, Epoch epoch) {
  Change change{base};
  if (in_question(map, base)) {
    if (!wanted_changes.replicas_stand_by || copies_must_end(map, base)) return std::nullopt;
    change.record.outlived = epoch;
    note(change, EventKind::kSettle, base.primary().node, "its copies have outlived the renewal from disks");
  }
  if (wanted_changes.retire && base.has_no_slots()) {
    note(change, EventKind::kMove, base.primary().node,
         "it has no slots left, and retires; its nodes become spares");
    note_leader(map, change.record, map.self());
    change.record.in_sync.clear();
    change.record.eligible.clear();
    change.record.logger.reset();
    return change;
  }
  drop_gone_replicas(map, change);
  for (const WantedChanges::Eviction& eviction : wanted_changes.evict) {
    const Member* member = change.record.find(eviction.copy);
    if (member && !base.led_by(eviction.copy) && !eviction.early) drop(map, change, *member, eviction.reason);
  }
  for (const Member& member : wanted_changes.admit) admit(map, change, member);
  release_replicas(map, change);
  for (const WantedChanges::Eviction& eviction : wanted_changes.evict) {
    const Member* member = change.record.find(eviction.copy);
    if (!member || base.led_by(eviction.copy) || !eviction.early) continue;
    if ((eviction.with_its_rack ? has_enough_without : can_spare)(map, change.record, *member))
      drop_slow(map, change, *member, {member->node, *eviction.early, eviction.reason});
  }
  for (const Sidelined& slow : base.sidelined) {
    const NodeEntry* node = map.node(slow.node);
    if (node && node->alive() && node->shard != base.shard())
      note(change, EventKind::kHeal, slow.node, fmt::format("{}, which was slow, has left", node->name()));
  }
  review_logger(map, change, wanted_changes);
  review_laying(map, change, base, wanted_changes.laid);
  list_eligible(map, change, base);
  tidy_sidelined(map, change.record);
  follow_ack_after(map, change);
  step_as_source(map, change, wanted_changes, epoch);
  if (wanted_changes.may_stage || base.incoming) step_as_target(map, change, wanted_changes.may_add, epoch);
  if (change.record.in_sync != base.in_sync) change.record.alone = {};
  return change.events.empty() ? std::nullopt : std::optional(std::move(change));
}

std::optional<Change> take_over(const Map& map, const Record& base, const NodeEntry& self, Epoch epoch) {
  if (!deposable(map, base)) return std::nullopt;
  const Succession succession = judge_succession(map, base, &self);
  const auto* lead = std::get_if<Lead>(&succession);
  if (!lead) return std::nullopt;
  const Member& old = base.primary();
  const std::string cause = fmt::format("the primary was {}, but {}", map.name(old.node),
                                        map.gone(old) ? how_gone(map, old) : "it asked to be replaced");
  if (lead->proof == Proof::kInSync) {
    Change change = new_tenure(map, base, self, epoch, cause);
    if (!map.gone(old) && !map.node(old.node)->disk_failing)
      sideline(change.record, {old.node, replication::Symptom::kNoAnswers,
                               "as the primary, it could not get its writes confirmed", true});
    list_eligible(map, change, base);
    return change;
  }
  QUORATE_PROBE("take_over_from_disk");
  const bool live = !self.idle_data || self.idle_data->log_proofs.empty();
  Change change = new_tenure(
      map, base, self, epoch,
      fmt::format("{}; {}{}", cause, live ? "" : "this node has restarted, and ", in_words(lead->proof)));
  // This node may restart and follow the old primary before the claim is chosen, and then has no proof.
  if (lead->proof == Proof::kEligible) list_eligible(map, change, base);
  return change;
}

std::optional<Change> succeed(const Map& map, const Record& base, const NodeEntry& self, Epoch epoch,
                              bool for_operator) {
  if (!base.find(self.copy) || !may_lead(map, base, self)) return std::nullopt;
  Change change =
      new_tenure(map, base, self, epoch, fmt::format("{} handed over", map.name(base.primary().node)));
  change.record.in_sync.push_back(base.primary());
  change.record.appointed = for_operator;
  change.needs_yield = true;
  return change;
}

std::optional<Change> relieve(const Map& map, const Record& base, const NodeEntry& self, Epoch epoch,
                              const Sidelined& why) {
  std::optional<Change> change = succeed(map, base, self, epoch);
  if (!change || why.node != base.primary().node || !can_replace_primary(map, base)) return std::nullopt;
  // Otherwise it stays as a replica, until the copy that it dropped is back and shows it up.
  if (can_spare(map, change->record, base.primary())) drop_slow(map, *change, base.primary(), why);
  return change;
}

std::optional<Change> revive(const Map& map, const Record& base, const NodeEntry& self, Epoch epoch,
                             const std::optional<Member>& lay) {
  if (base.retired() || map.live_copies(base) > 0 || unspliced_tail(map, base, self)) return std::nullopt;
  // The operator's choice may have lost its data since. It must not then wipe out another survivor's.
  const auto survives = [&](const NodeEntry& node) {
    return node.alive() && node.holds_data_of(base.shard());
  };
  const bool has_data = self.holds_data_of(base.shard());
  if (!has_data && std::ranges::any_of(map.nodes(), survives)) return std::nullopt;
  // Only an in-sync copy has all that the source believes the shard to have taken in.
  if (awaits_source(map, base) && !(has_data && base.find(self.id))) return std::nullopt;
  const Record* rival = rival_for_slots(map, base);
  if (rival && rival->epoch < base.added) return std::nullopt;  // This map may lack its drop of those slots.
  QUORATE_PROBE("shard_revived");
  Change change = new_tenure(map, base, self, epoch, "an operator accepted the possible loss of writes");
  // If the lone primary's own log is kept, a tail from the anchor still fits the copy that was last in sync.
  const bool goes_on = has_data && !rival && base.anchor && base.find(self.id) &&
                       self.idle_data->position.tenure == base.tenure &&
                       self.idle_data->position.offset >= *base.anchor;
  if (!goes_on) change.record.anchor.reset();
  if (lay && change.record.laying) give_up_laying(map, change, "another log goes further");
  if (lay) change.record.laying = lay;
  // Slots that another shard has too are given up, so the other copies set all their data aside.
  add_revival(change.record,
              {change.record.tenure, has_data && !rival ? self.idle_data->position : Position(),
               slots_at_stake(map, base), lay ? lay->copy : CopyId()});
  for (; rival; rival = rival_for_slots(map, change.record)) give_up_slots(change.record, rival->slots);
  return change;
}

Change confirm(const Map& map, const Record& base, const NodeEntry& self) {
  Change change{base};
  const Record* known = map.record(base.shard());
  if (known && known->tenure != base.tenure && !base.retired()) {
    const NodeId& primary = base.primary().node;
    note(change, EventKind::kTakeOver, primary,
         fmt::format("{} took over in epoch {}, as a second ballot has confirmed", map.name(primary),
                     base.tenure.value));
  } else {
    note(change, EventKind::kSettle, self.id,
         fmt::format("confirmed the record of epoch {}", base.epoch.value));
  }
  return change;
}

std::optional<Change> create_shard(const Map& map, const Record* base, const NodeEntry& self, Epoch epoch) {
  if (base && (base->retired() || !holds_nothing(map, *base) || map.live_copies(*base) > 0))
    return std::nullopt;
  Change change{{.epoch = epoch,
                 .tenure = Tenure(epoch.value),
                 .in_sync = {self.member()},
                 .added = base ? base->added : Epoch()}};
  note(change, EventKind::kMove, self.id, fmt::format("formed, with no slots yet, on {}", self.name()));
  return change;
}

}  // namespace quorate::cluster
