#include "cluster/shard/assignment.h"

#include <fmt/format.h>

#include <set>

#include "base/overloaded.h"
#include "base/testing.h"
#include "cluster/state/dead_shards.h"
#include "cluster/state/doubt.h"
#include "cluster/state/succession.h"
#include "cluster/state/tails.h"

namespace quorate::cluster {
namespace {

bool wants_no_copy(const Map& map, const Record& record) {
  std::set<std::string_view> racks, hosts;
  for (const Member& member : record.in_sync) {
    const NodeEntry* node = map.node(member.node);
    if (!node || map.gone(member) || !node->staying() || node->reassigned) continue;
    racks.insert(node->rack.empty() ? node->host : node->rack);
    hosts.insert(node->host);
  }
  return std::min(racks.size(), hosts.size()) >= map.copies();
}

}  // namespace

void Assignment::on_status(const replication::Status& status) {
  using Phase = replication::Status::Phase;
  // The data on disk outranks the saved map, which may be old. Only a live rebalancer can then send the node
  // elsewhere.
  const bool starting = !status_ || status_->phase == Phase::kLoading;
  if (starting && status.shard) wanted_shard_ = bound_ = status.shard;
  if (starting && status.tail) wanted_shard_ = bound_ = status.tail->shard;
  if (status.phase == Phase::kFollowing || status.phase == Phase::kLeading) may_rebuild_ = false;
  status_ = status;
  if (status.tail && status.tail->id == dropped_tail_) status_->tail.reset();
  orders_.on_status(status);
  stale_ = true;
}

// A primary admits only a node that asks for its shard.
std::optional<ShardId> Assignment::asks_for() const {
  const bool deserting = wanted_shard_ && orders_.may_desert(*wanted_shard_) && !QUORATE_BROKEN("S17_obeyed");
  if (deserting) QUORATE_PROBE("called_back_while_leaving");
  return deserting ? std::nullopt : wanted_shard_;
}

void Assignment::on(const Sender& from, const Assign& assign) {
  if (assign.version != map_.self().version) return outbox_.reply(from, News{.nodes = {map_.self()}});
  const bool loading = status_->phase == replication::Status::Phase::kLoading;
  if (loading || from.roll != map_.roll().number || map_.self().leaving || proposer_.unsettled()) return;
  if (wanted_shard_ != assign.shard) {
    // A release that was asked for the last wish is no answer to this one.
    if (auto* quitting = std::get_if<Quitting>(&state_)) enter(Joining{quitting->shard});
    log_.add({.kind = EventKind::kHeal,
              .text = assign.shard ? fmt::format("this node is to {} shard {}",
                                                 assign.create ? "form" : "hold", assign.shard->value)
                                   : "this node is to be a spare",
              .shard = assign.shard,
              .node = map_.id});
  }
  wanted_shard_ = assign.shard;
  reassigned_ = true;  // Cleared at once unless a record of another shard names this node.
  founding_ = assign.create;
  stale_ = true;
}

void Assignment::on(const Sender&, const Revive& revive) {
  reviving_ = revive.tenure;
  stale_ = true;
}

void Assignment::on(const Sender&, const Released& released) {
  const Record& record = released.record;
  const auto* quitting = std::get_if<Quitting>(&state_);
  if (!quitting || released.nonce != quitting->nonce || record.shard() != bound_) return;
  learner_.learn(record);
  const Tenure latest =
      std::max(map_.record(*bound_)->tenure, status_->shard == bound_ ? status_->position.tenure : Tenure());
  if (record.tenure != latest) return;
  if (status_->tail && status_->tail->shard == bound_) drop_tail();
  enter(Joining{record.shard()});  // Until the next turn finds where it goes.
  bound_.reset();
  stale_ = true;
}

void Assignment::on(const Sender&, const MayRebuild&) {
  if (status_->phase != replication::Status::Phase::kWaiting) return;
  may_rebuild_ = stale_ = true;
}

// The record that counts on this node's data: by its present copy, or else by an earlier one.
const Record* Assignment::naming_record() const {
  const replication::Status& status = *status_;
  for (const ShardId shard : map_.own_shards()) {
    if (map_.record(shard)->find(status.copy) && status.shard.value_or(shard) == shard)
      return map_.record(shard);
  }
  if (!status.shard) {
    for (const ShardId shard : map_.own_shards()) {
      const CopyId named = map_.record(shard)->find(map_.id)->copy;
      if (std::ranges::count(status.log_proofs, named, &replication::LogProof::copy) > 0)
        return map_.record(shard);
    }
    return nullptr;
  }
  for (const Record* record : {map_.record(*status.shard), map_.in_doubt(*status.shard)}) {
    if (record && record->find(map_.id)) return record;
  }
  return nullptr;
}

// Whatever else it was told, it then goes back to that shard, and takes no full copy of another.
bool Assignment::holds_last_data() const {
  return status_->holding.position.tenure && is_dead(map_, *status_->holding.shard);
}

// Its entry stops showing the tail at once, so no primary can name it while the order is on its way (S17).
void Assignment::drop_tail() {
  order_tail_revived();
  dropped_tail_ = std::exchange(status_->tail, std::nullopt)->id;
  orders_.add(replication::DropTail{dropped_tail_});
}

// The shard may have gone on from older folders, and only its primary's history can show that (L7).
bool Assignment::owes_comparison(const Record& record) const {
  return status_->tail && status_->tail->shard == record.shard() && status_->tail->tenure != record.tenure &&
         status_->tail_compared_with != record.tenure;
}

// A tail may hold the second copy of acknowledged writes, also after a record has dropped its logger. So it
// ties this node to its shard until that has enough full copies, or a primary releases the node.
void Assignment::review_tail() {
  if (!status_->tail || !map_.formed()) return;
  const replication::TailSummary& tail = *status_->tail;
  const Record* record = map_.record(tail.shard);
  if (record && record->laying && record->laying->copy == tail.id) return void(bound_ = tail.shard);
  // A recovery of lost voters gives a later epoch even to a record from before the tail.
  if (!record || record->retired() || holds_nothing(map_, *record) ||
      (record->epoch > tail.epoch && map_.roll().vouches_for(*record) &&
       map_.live_copies(*record) >= map_.min_copies() && !owes_comparison(*record)))
    return drop_tail();
  // Only a recovery or an older folder gives it both. The tail would keep it from following and compacting.
  const Record* own = naming_record();
  const bool needed = record->logged_by(tail.id) || is_dead(map_, tail.shard);
  if (own && own != record && !needed && (own->find(status_->copy) || record->tenure > tail.tenure))
    return drop_tail();
  bound_ = tail.shard;
}

// A node that wants to go elsewhere waits for its primary's word, unless there is no primary to give it.
void Assignment::review_bond() {
  if (!bound_ || wanted_shard_ == bound_) return;
  const Record* record = map_.record(*bound_);
  if (!record || record->retired() || (holds_nothing(map_, *record) && map_.gone(record->primary())))
    return bound_.reset();
  founding_ = false;
  if (!map_.gone(record->primary())) return;
  // It has nothing of that shard's yet, and its own needs it back, as for a recovery. With a tail it could
  // not follow there, so it then goes only to lead, on an operator's word.
  const Record* own =
      wanted_shard_ && wanted_shard_ == status_->holding.shard ? map_.record(*wanted_shard_) : nullptr;
  if (own && (!status_->tail || own->tenure == reviving_)) return bound_.reset();
  wanted_shard_ = bound_;  // The shard is in trouble, and may need this copy after all.
}

void Assignment::enter(State state) {
  state_ = state;
  learner_.set_home(std::visit(Overloaded{[](const Spare&) { return std::optional<ShardId>(); },
                                          [](const auto& placed) { return std::optional(placed.shard); }},
                               state_));
}

void Assignment::ask_to_quit(Quitting& quitting) {
  const Record* record = map_.home_record();
  // Data of another tenure is first held against the primary's history, which may lack some of it (R4).
  if (record && status_->phase == replication::Status::Phase::kIdle && status_->shard == record->shard() &&
      status_->position.tenure && status_->position.tenure != record->tenure &&
      !QUORATE_BROKEN("R4_greet_first"))
    return;
  if (record && owes_comparison(*record)) return;
  if (record && !record->retired() && map_.self().shard != map_.home && quitting.timer.fire(timers_))
    outbox_.send(record->primary().node, Quit{quitting.nonce, map_.self()});
}

void Assignment::choose_home() {
  for (const ShardId shard : map_.own_shards()) {
    least_version_ = std::max(least_version_, map_.record(shard)->find(map_.id)->since);
  }
  if (proposer_.unsettled()) return;
  review_tail();
  if (const Record* record = naming_record()) {
    if (!reassigned_ || wanted_shard_ == record->shard()) {
      wanted_shard_ = record->shard();
      reassigned_ = false;
    }
    if (record->find(status_->copy) || !holds_nothing(map_, *record)) founding_ = false;
    return enter(Recorded{record->shard()});
  }
  reassigned_ = false;
  if (holds_last_data()) wanted_shard_ = status_->holding.shard;
  review_bond();
  if (bound_ && wanted_shard_ != bound_) {
    const auto* already = std::get_if<Quitting>(&state_);
    if (already && already->shard == bound_) return;
    Quitting quitting{*bound_, random_.nonzero()};
    quitting.timer.start(timers_.now(), timing_.quit_repeat_first, timing_.quit_repeat_longest);
    return enter(quitting);
  }
  const Record* wished = wanted_shard_ ? map_.record(*wanted_shard_) : nullptr;
  if (wished && wished->retired()) wanted_shard_.reset();
  if (wished && (!holds_nothing(map_, *wished) || map_.live_copies(*wished) > 0)) founding_ = false;
  const bool stays = !map_.self().draining ||
                     (wished && (wished->logged_by(map_.id) || tail_to_splice(map_, *wished, map_.self())));
  enter(wanted_shard_ && stays ? State(Joining{*wanted_shard_}) : Spare{});
}

// To lead a shard with no primary to copy from, a node first gives up the data of its last one.
bool Assignment::must_empty() const {
  const Record* record = map_.home_record();
  return map_.home && holds_other_data() && !holds_last_data() &&
         (founding_ || (record && record->tenure == reviving_));
}

// Once for each full copy that was broken off.
void Assignment::order_reread() {
  if (status_->holding.state != replication::Holding::State::kShelved || !holds_last_data()) return;
  if (status_->phase == replication::Status::Phase::kRebuilding) return;
  if (std::exchange(reread_, status_->copy) != status_->copy) orders_.add(replication::Reread{});
}

void Assignment::order_new_copy() {
  const Record* record = map_.home_record();
  if (!record || !record->find(status_->copy) || !copies_must_end(map_, *record)) return;
  if (std::exchange(ended_, status_->copy) != status_->copy) orders_.add(replication::StartAnew{ended_});
}

// Of the shard whose data is in memory, or shelved.
const Record* Assignment::held_record() const {
  const std::optional<ShardId> shard = status_->holding.shard ? status_->holding.shard : status_->shard;
  return shard ? map_.record(*shard) : nullptr;
}

void Assignment::order_revived() {
  const Record* held = held_record();
  if (!held || held->revivals.empty() || held->led_by(status_->copy)) return;
  replication::Revived revived{held->shard(), held->revivals};
  if (std::exchange(revived_, revived) != revived) orders_.add(std::move(revived));
}

void Assignment::order_tail_revived() {
  const Record* logged = status_->tail ? map_.record(status_->tail->shard) : nullptr;
  if (!logged || logged->revivals.empty()) return;
  const std::pair news(status_->tail->id, logged->revivals);
  if (std::exchange(tail_revived_, news) != news)
    orders_.add(replication::TailRevived{logged->shard(), logged->revivals});
}

void Assignment::order_view(const Record& record) {
  const NodeEntry* primary = map_.node(record.primary().node);
  if (!primary) return;
  replication::View view{
      .shard = record.shard(),
      .epoch = record.epoch,
      .tenure = record.tenure,
      .primary = record.primary().copy,
      .primary_address = primary->address,
      .slots = record.slots,
      .copies = map_.copies(),
      .min_copies = map_.min_copies(),
      .ack_after = record.ack_after,
      .may_rebuild = may_rebuild_ || record.in_sync.size() < map_.min_copies() || record.has_no_slots()};
  if (holds_last_data() && status_->holding.shard != view.shard) view.may_rebuild = false;
  view.fifth_level = map_.level() >= kFifthProtocolLevel;
  view.cold_from = make_epoch(map_.roll().cold_floor(), {});
  view.wants_no_copy = wants_no_copy(map_, record);
  for (const replication::Revival& revival : record.revivals) {
    // One that only took stray slots from the shard has begun no tenure.
    if (revival.tenure <= record.tenure) view.recovery = revival.tenure;
  }
  view.contested = !record.eligible.empty();
  if (view.contested)
    view.min_copies = std::max(view.min_copies, 2U);  // Also if the minimum has since fallen.
  for (const Member& member : record.in_sync) view.in_sync.push_back({member.copy, member.node});
  if (record.logger) view.logger = {record.logger->copy, record.logger->node};
  view.anchor = record.anchor;
  view.imaged = record.imaged;
  if (record.laying) {
    const NodeEntry* logger = map_.node(record.laying->node);
    view.lay = {record.laying->copy, logger ? logger->address : Address()};
  }
  if (record.shown) view.shown = record.shown->offset;
  if (const NodeEntry* source = tail_to_splice(map_, record, map_.self());
      source && !may_lead(map_, record, map_.self()))
    view.splice = {source->tail->id, source->address};
  if (const NodeEntry* source = view.splice ? nullptr : unwritable_log_to_splice(map_, record, map_.self()))
    view.splice = {source->copy, source->address};
  if (is_eligible_if_cut(map_, record, map_.self())) view.cut_at = record.shown;
  for (const Sidelined& slow : record.sidelined) view.sidelined.push_back(slow.node);
  if (const auto& move = record.incoming) {
    const Record* source = map_.record(move->peer);
    const NodeEntry* peer = source && !source->retired() ? map_.node(source->primary().node) : nullptr;
    view.incoming = {move->id, move->slots, peer ? std::optional(peer->address) : std::nullopt};
  }
  if (const auto& move = record.outgoing; move && !move->dropped && move->id != withdrawn_) {
    const Record* target = map_.record(move->peer);
    const NodeEntry* peer = target && target->incoming && target->incoming->id == move->id
                                ? map_.node(target->primary().node)
                                : nullptr;
    if (peer || !QUORATE_BROKEN("S15_own_record"))
      view.outgoing = {move->id, move->slots, peer ? std::optional(peer->address) : std::nullopt};
  }
  bound_ = view.shard;  // Also if it was released and called back between two turns.
  if (view == view_) return;
  view_ = view;
  discarded_ = false;
  orders_.add(std::move(view));
}

void Assignment::order_unassign() {
  // Old data is kept, to shorten a catch-up or to serve in a recovery, until its shard plainly does without
  // it.
  const Record* held = held_record();
  const bool needless = held && wanted_shard_ != held->shard() && bound_ != held->shard() &&
                        (held->retired() || map_.live_copies(*held) >= map_.copies());
  const bool discard = needless || must_empty();
  if (!view_ && (discarded_ || !discard)) return;
  view_.reset();
  discarded_ = discard;
  orders_.add(replication::Unassign{discard});
}

void Assignment::turn() {
  if (map_.barred()) {
    if (!std::exchange(view_, std::nullopt)) return;
    // The copy ends as at a clean stop, so a node that is readmitted is like one that has restarted.
    const Record* record = map_.home_record();
    if (map_.left_out() && record && record->find(status_->copy))
      orders_.add(replication::StartAnew{status_->copy});
    orders_.add(replication::Unassign{});
    stale_ = true;
    return;
  }
  if (revision_.advance(map_) || stale_) {
    stale_ = false;
    choose_home();
    order_revived();
    order_tail_revived();
    order_reread();
    order_new_copy();
    const Record* record = map_.home_record();
    if (record && !record->retired() && !founding_ && !must_empty()) {
      order_view(*record);
    } else {
      order_unassign();
    }
  }
  if (auto* quitting = std::get_if<Quitting>(&state_)) ask_to_quit(*quitting);
}

}  // namespace quorate::cluster
