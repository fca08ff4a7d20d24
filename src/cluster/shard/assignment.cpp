#include "cluster/shard/assignment.h"

#include <fmt/format.h>

#include "base/testing.h"

namespace quorate::cluster {

void Assignment::on_status(const replication::Status& status) {
  using Phase = replication::Status::Phase;
  Local& local = context_.local;
  // The data on disk outranks the saved map, which may be old. Only a live steward can then send the node
  // elsewhere.
  const bool starting = !local.status || local.status->phase == Phase::kLoading;
  if (starting && status.shard) local.wanted_shard = bound_ = status.shard;
  if (status.phase == Phase::kFollowing || status.phase == Phase::kLeading) may_rebuild_ = false;
  local.status = status;
  stale_ = true;
}

void Assignment::on(const Sender& from, const Assign& assign) {
  Local& local = context_.local;
  // Until the copy has obeyed an order to discard, a primary could admit it for data that is about to go.
  if (discarded_ && local.status->shard) return;
  if (assign.version != context_.self().version)
    return context_.reply(from, News{.nodes = {context_.self()}});
  const bool loading = local.status->phase == replication::Status::Phase::kLoading;
  if (loading || from.roll != context_.map.roll().number || local.leaving || proposer_.unsettled()) return;
  if (local.wanted_shard != assign.shard) {
    quit_nonce_ = 0;
    context_.log({.kind = "heal",
                  .text = assign.shard ? fmt::format("this node is to {} shard {}",
                                                     assign.create ? "form" : "hold", assign.shard->value)
                                       : "this node is to be a spare",
                  .shard = assign.shard,
                  .node = context_.id});
  }
  local.wanted_shard = assign.shard;
  local.reassigned = true;  // Cleared at once unless a record of another shard names this node.
  founding_ = assign.create;
  stale_ = true;
}

void Assignment::on(const Sender&, const Revive& revive) {
  reviving_ = revive.tenure;
  stale_ = true;
}

void Assignment::on(const Sender&, const Released& released) {
  const Record& record = released.record;
  if (quit_nonce_ == 0 || released.nonce != quit_nonce_ || record.shard() != bound_) return;
  context_.learn(record);
  const Tenure latest =
      std::max(context_.map.record(*bound_)->tenure,
               context_.local.status->shard == bound_ ? context_.local.status->position.tenure : Tenure());
  if (record.tenure != latest) return;
  bound_.reset();
  quit_nonce_ = 0;
  stale_ = true;
}

void Assignment::on(const Sender&, const MayRebuild&) {
  if (context_.local.status->phase != replication::Status::Phase::kWaiting) return;
  may_rebuild_ = stale_ = true;
}

// The record that counts on this node's data: by its present copy, or else by an earlier one.
const Record* Assignment::naming_record() const {
  const Map& map = context_.map;
  const replication::Status& status = *context_.local.status;
  for (const ShardId shard : map.own_shards()) {
    if (map.record(shard)->find(status.copy) && status.shard.value_or(shard) == shard)
      return map.record(shard);
  }
  if (!status.shard) {
    for (const ShardId shard : map.own_shards()) {
      const CopyId named = map.record(shard)->find(context_.id)->copy;
      if (std::ranges::count(status.log_proofs, named, &replication::LogProof::copy) > 0)
        return map.record(shard);
    }
    return nullptr;
  }
  for (const Record* record : {map.record(*status.shard), map.in_doubt(*status.shard)}) {
    if (record && record->find(context_.id)) return record;
  }
  return nullptr;
}

// Whether the node wants to go elsewhere, and must wait for its primary's word.
bool Assignment::still_bound() {
  Local& local = context_.local;
  if (!bound_ || local.wanted_shard == bound_) return false;
  const Record* record = context_.map.record(*bound_);
  if (!record || record->retired() || (record->has_no_slots() && context_.map.gone(record->primary()))) {
    bound_.reset();
    return false;
  }
  founding_ = false;
  if (!context_.map.gone(record->primary())) return true;
  // It has nothing of that shard's yet, and its own needs it back, as for a recovery.
  if (local.wanted_shard && local.wanted_shard == local.status->shard) {
    bound_.reset();
    return false;
  }
  local.wanted_shard = bound_;  // The shard is in trouble, and may need this copy after all.
  return false;
}

void Assignment::ask_to_quit() {
  const Record* record = context_.home_record();
  if (record && !record->retired() && context_.self().shard == context_.local.wanted_shard &&
      quit_timer_.fire(context_)) {
    context_.send(record->primary().node, Quit{quit_nonce_, context_.self()});
  }
}

void Assignment::choose_home() {
  Local& local = context_.local;
  for (const ShardId shard : context_.map.own_shards()) {
    local.least_version = std::max(local.least_version, context_.map.record(shard)->find(context_.id)->since);
  }
  if (proposer_.unsettled()) return;
  if (const Record* record = naming_record()) {
    if (!local.reassigned || local.wanted_shard == record->shard()) {
      local.wanted_shard = record->shard();
      local.reassigned = false;
    }
    if (record->find(local.status->copy) || !record->has_no_slots()) founding_ = false;
    context_.home = record->shard();
    quit_nonce_ = 0;
    return;
  }
  local.reassigned = false;
  if (still_bound()) {
    context_.home = bound_;
    if (quit_nonce_ != 0) return;
    quit_nonce_ = context_.random.nonzero();
    quit_timer_.start(context_.now, 20ms, 200ms);
    return;
  }
  quit_nonce_ = 0;
  const Record* wished = local.wanted_shard ? context_.map.record(*local.wanted_shard) : nullptr;
  if (wished && wished->retired()) local.wanted_shard.reset();
  if (wished && (!wished->has_no_slots() || context_.map.live_copies(*wished) > 0)) founding_ = false;
  context_.home = local.draining ? std::nullopt : local.wanted_shard;
}

// To lead a shard with no primary to copy from, a node first gives up the data of its last one.
bool Assignment::must_empty() const {
  const Record* record = context_.home_record();
  return context_.home && holds_other_data() && (founding_ || (record && record->tenure == reviving_));
}

void Assignment::order_view(const Record& record) {
  const Map& map = context_.map;
  const NodeEntry* primary = map.node(record.primary().node);
  if (!primary) return;
  replication::View view{
      .shard = record.shard(),
      .epoch = record.epoch,
      .tenure = record.tenure,
      .primary = record.primary().copy,
      .primary_address = primary->address,
      .slots = record.slots,
      .min_copies = map.min_copies(),
      .may_rebuild = may_rebuild_ || record.in_sync.size() < map.min_copies() || record.has_no_slots()};
  for (const Member& member : record.in_sync) view.in_sync.push_back({member.copy, member.node});
  if (record.incoming) view.incoming = replication::Transfer{record.incoming->id, record.incoming->slots};
  if (const auto& move = record.outgoing; move && !move->dropped) {
    const Record* target = map.record(move->peer);
    const NodeEntry* peer = target && target->incoming && target->incoming->id == move->id
                                ? map.node(target->primary().node)
                                : nullptr;
    if (peer) view.outgoing = replication::Transfer{move->id, move->slots, peer->address};
  }
  if (view == view_) return;
  view_ = view;
  bound_ = view.shard;
  discarded_ = false;
  context_.out.orders.emplace_back(std::move(view));
  context_.out.routing_changed = true;
}

void Assignment::order_unassign() {
  const Map& map = context_.map;
  const Local& local = context_.local;
  // Old data is kept, to shorten a catch-up or to serve in a recovery, until its shard plainly does without
  // it.
  const Record* held = local.status->shard ? map.record(*local.status->shard) : nullptr;
  const bool needless = held && local.wanted_shard != held->shard() && bound_ != held->shard() &&
                        (held->retired() || map.live_copies(*held) >= map.copies());
  const bool discard = needless || must_empty();
  if (!view_ && (discarded_ || !discard)) return;
  view_.reset();
  discarded_ = discard;
  context_.out.orders.emplace_back(replication::Unassign{discard});
}

void Assignment::turn() {
  if (revision_.changed(context_.map) || stale_) {
    stale_ = false;
    choose_home();
    const Record* record = context_.home_record();
    if (record && !founding_ && !must_empty()) {
      order_view(*record);
    } else {
      order_unassign();
    }
  }
  if (quit_nonce_ != 0) ask_to_quit();
}

}  // namespace quorate::cluster
