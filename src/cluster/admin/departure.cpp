#include "cluster/admin/departure.h"

#include "cluster/state/seating.h"

namespace quorate::cluster {

void Departure::begin() {
  if (began_ != kNever) return;
  began_ = timers_.now();

  log_.add(
      {.kind = EventKind::kLeave, .text = "this node is stopping, and hands over first", .node = map_.id});
}

void Departure::on(const Sender&, const Drain& drain) {
  if (drain.run != map_.run || leaving() || draining_ != drain.undo) return;
  draining_ = !drain.undo;
  log_.add({.kind = EventKind::kLeave,
            .text = drain.undo ? "this node is back in service" : "this node is being drained",
            .node = map_.id});
}

bool Departure::whole_shard_leaving() const {
  const Record* record = map_.home_record();
  return record && record->find(map_.id) &&
         std::ranges::all_of(record->in_sync, [this](const Member& member) {
           const NodeEntry* entry = map_.node(member.node);
           return !entry || entry->leaving || !entry->alive();
         });
}

bool Departure::relief_coming(const Record& record) const {
  return map_.live_copies(record) > map_.min_copies() ||
         std::ranges::any_of(map_.nodes(), [&](const NodeEntry& entry) {
           return entry.staying() && entry.shard == record.shard() && !record.find(entry.copy);
         });
}

std::optional<bool> Departure::progress() {
  if (!map_.formed() || map_.cluster_stopping()) return true;
  if (gossip_.isolated() || timers_.reached_or_wake(began_ + timing_.leave_limit)) return false;
  if (!timers_.reached_or_wake(began_ + timing_.leave_grace +
                               timing_.leave_grace_per_node * map_.nodes().size()))
    return std::nullopt;
  if (whole_shard_leaving() && !draining_) return true;
  draining_ = true;

  const Record* record = map_.home_record();
  if (record && record->find(map_.self().copy)) {
    if (!relief_coming(*record) && timers_.reached_or_wake(began_ + timing_.leave_hopeless_after))
      return false;
    return std::nullopt;
  }
  if (!map_.roll().seat_of(map_.id)) return true;
  const std::vector<Seat> wanted = wanted_seats(map_);
  if (map_.self().draining && std::ranges::find(wanted, map_.id, &Seat::node) != wanted.end()) return true;
  return std::nullopt;
}

std::optional<bool> Departure::turn() {
  if (began_ == kNever) return std::nullopt;
  if (!clean_) {
    clean_ = progress();
    if (!clean_) return std::nullopt;
    ended_ = timers_.now();
    store_.save_map_if_changed();
  }
  return store_.idle() || store_.failing() || timers_.reached_or_wake(ended_ + timing_.leave_save_within)
             ? clean_
             : std::nullopt;
}

}  // namespace quorate::cluster
