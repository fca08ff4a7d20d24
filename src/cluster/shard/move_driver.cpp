#include "cluster/shard/move_driver.h"

#include <fmt/format.h>

#include <bit>

#include "base/testing.h"
#include "cluster/state/succession.h"

namespace quorate::cluster {
namespace {

constexpr unsigned kTries = 4;  // Of offers to a target, before the path to it is doubted.
// A retired shard's log is gone, so one that is followed first lets readers fetch its last changes.
constexpr Duration kTimeForFeeds = 10s;

}  // namespace

void MoveDriver::follow_tenure() {
  if (pending_.tenure != map_.led_tenure()) pending_ = {.tenure = map_.led_tenure()};
}

void MoveDriver::on(const replication::TransferEnded& ended) {
  follow_tenure();
  if (!leads(ended.tenure)) return;
  (ended.copied ? pending_.drop_move : pending_.abandon_move) = ended.id;
  if (ended.copied) pending_.drop_until = timers_.now() + timing_.claim_patience + slowness();
  go_round_target(ended);
}

// The path to its primary may be blocked, so another copy is asked to lead. The cause may lie elsewhere, so
// each request waits twice as long as the last.
void MoveDriver::go_round_target(const replication::TransferEnded& ended) {
  const std::optional<Move>& move = map_.led_record()->outgoing;
  const Record* target = move && move->id == ended.id ? map_.record(move->peer) : nullptr;
  if (!target) return;
  unsigned& failures = pending_.unreached[move->peer];
  failures = ended.unreached ? failures + 1 : 0;
  if (failures < kTries || !std::has_single_bit(failures)) return;
  const std::vector<const NodeEntry*> candidates = live_candidates(map_, *target);
  if (candidates.empty()) return;
  const std::size_t turn = std::countr_zero(failures / kTries);
  outbox_.send(candidates[turn % candidates.size()]->id, Succeed{target->tenure});
}

std::optional<Vitals::Problem> MoveDriver::problem() const {
  const Record* record = map_.led_record();
  if (!record || !leads(record->tenure)) return std::nullopt;
  for (const auto& [shard, failures] : pending_.unreached) {
    const auto share = std::ranges::find(map_.goal().shares, shard, &Goal::Share::shard);
    if (failures < kTries || share == map_.goal().shares.end() || (share->slots & record->slots).empty())
      continue;
    return Vitals::Problem{"stalled",
                           fmt::format("cannot move slots to shard {}, whose primary takes no offer "
                                       "of them. Check the path to that node's bus port, for TCP",
                                       shard.value)};
  }
  return std::nullopt;
}

void MoveDriver::on(const Sender&, const BeginMove& begin) {
  follow_tenure();
  const Record* record = map_.led_record();
  if (!record || record->epoch != begin.epoch) return;
  pending_.directed = begin.epoch;
  pending_.begin_move = Move{MoveId(random_.nonzero()), begin.slots, begin.target};
}

void MoveDriver::on(const Sender&, const Retire& retire) {
  follow_tenure();
  const Record* record = map_.led_record();
  if (!record || record->epoch != retire.epoch) return;
  pending_.directed = retire.epoch;
  pending_.retire = true;
  pending_.feeds_served_until = std::min(pending_.feeds_served_until, timers_.now() + kTimeForFeeds);
}

const Record* MoveDriver::source_with_drop() const {
  const std::optional<Move>& move = map_.led_record()->incoming;
  const Record* source = move ? map_.record(move->peer) : nullptr;
  return source && source->outgoing && source->outgoing->id == move->id && source->outgoing->dropped
             ? source
             : nullptr;
}

// If the roll is lost, any one of them may be all that is left to say who has taken writes for the range.
std::vector<NodeId> MoveDriver::awaited_savers() const {
  std::vector<NodeId> awaited;
  const Record* source = source_with_drop();
  if (!source) return awaited;
  for (const Member& member : map_.led_record()->in_sync) {
    const NodeEntry* entry = map_.node(member.node);
    const bool saved = pending_.saved_drop == source->outgoing->id && pending_.savers.contains(member.node);
    if (entry && entry->can_vote && !saved) awaited.push_back(member.node);
  }
  return awaited;
}

void MoveDriver::ask_savers() {
  const std::vector<NodeId> awaited = awaited_savers();
  if (awaited.empty()) return;
  const Record& source = *source_with_drop();
  if (std::exchange(pending_.saved_drop, source.outgoing->id) != source.outgoing->id) {
    pending_.savers.clear();
    pending_.savers_due = timers_.now() + timing_.claim_patience + slowness();
  } else if (timers_.reached_or_wake(pending_.ask_savers_at)) {
    const NodeId& via = detours_.next(map_.roll());
    for (const NodeId& node : awaited) {
      if (node != map_.id && via != map_.id && via != node)
        outbox_.send_by_way_of(via, node, SaveDrop{source, via});
    }
  } else {
    return;
  }
  outbox_.send(awaited, SaveDrop{source});
  timers_.wake_by(pending_.ask_savers_at = timers_.now() + timing_.ask_again);
}

void MoveDriver::on(const Sender& from, const DropSaved& saved) {
  if (saved.move == pending_.saved_drop) pending_.savers.insert(from.node);
}

void MoveDriver::review_move(const Record& record) {
  if (record.epoch != pending_.directed) {
    pending_.begin_move.reset();
    pending_.retire = false;
  }
  if (map_.goal().has(record.shard())) pending_.retire = false;  // The order was for an earlier goal.
  if (!record.outgoing || record.outgoing->dropped) return;
  const Move& move = *record.outgoing;
  // The range is stopped, and the voters are out of reach. No one else may claim its drop.
  if (pending_.drop_move == move.id && timers_.reached_or_wake(pending_.drop_until)) {
    QUORATE_PROBE("drop_withdrawn");
    pending_.abandon_move = std::exchange(pending_.drop_move, {});
    assignment_.withdraw(move.id);
    timers_.wake_by(timers_.now());
  }
  const Record* target = map_.record(move.peer);
  if (target && target->incoming && target->incoming->id == move.id) return;
  if (std::exchange(pending_.unstaged, move.id) != move.id)
    pending_.unstaged_until = timers_.now() + timing_.stage_patience + 2 * slowness();
  if (timers_.reached_or_wake(pending_.unstaged_until)) pending_.abandon_move = move.id;
}

void MoveDriver::add_wishes(WantedChanges& wanted_changes) const {
  wanted_changes.begin_move = pending_.begin_move;
  wanted_changes.drop_move = pending_.drop_move;
  wanted_changes.abandon_move = pending_.abandon_move;
  wanted_changes.retire = pending_.retire && (!assignment_.status()->followed ||
                                              timers_.reached_or_wake(pending_.feeds_served_until));
  wanted_changes.may_stage = assignment_.status()->on_disk;
  // The range is stopped meanwhile. So a slow copy goes, if it can be spared, and a joiner comes afterwards.
  const std::vector<NodeId> awaited = awaited_savers();
  const Record* source = source_with_drop();
  wanted_changes.may_add = awaited.empty();
  if (source && awaited.empty()) wanted_changes.admit.clear();
  if (source && pending_.saved_drop == source->outgoing->id && timers_.reached(pending_.savers_due)) {
    for (const NodeId& node : awaited) {
      wanted_changes.evict.push_back({map_.led_record()->find(node)->copy, "it is slow to save its map",
                                      replication::Symptom::kSlowDisk});
    }
  }
}

void MoveDriver::claimed(const Record& record) {
  if (record.outgoing && record.outgoing->dropped && !QUORATE_BROKEN("S15_claimed"))
    pending_.drop_until = kNever;
}

void MoveDriver::turn() {
  follow_tenure();
  const Record* record = map_.led_record();
  if (!record) return;
  review_move(*record);
  ask_savers();
}

}  // namespace quorate::cluster
