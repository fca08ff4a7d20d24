#include "cluster/admin/departure.h"

#include "cluster/state/seating.h"

namespace quorate::cluster {
namespace {

constexpr Duration kGrace = 100ms;  // Time to hear whether the whole cluster is stopping.
constexpr Duration kHopelessAfter = 2s;
constexpr Duration kSaveWithin = 2s;

}  // namespace

void Departure::begin() {
  if (began_ != kNever) return;
  began_ = context_.now;
  context_.local.leaving = true;
  context_.log({.kind = "leave", .text = "this node is stopping, and hands over first", .node = context_.id});
}

bool Departure::whole_shard_leaving() const {
  const Record* record = context_.home_record();
  return record && record->find(context_.id) &&
         std::ranges::all_of(record->in_sync, [this](const Member& member) {
           const NodeEntry* entry = context_.map.node(member.node);
           return !entry || entry->leaving || !entry->alive();
         });
}

bool Departure::relief_coming(const Record& record) const {
  return context_.map.live_copies(record) > context_.map.min_copies() ||
         std::ranges::any_of(context_.map.nodes(), [&](const NodeEntry& entry) {
           return entry.staying() && entry.shard == record.shard() && !record.find(entry.copy);
         });
}

std::optional<bool> Departure::progress() {
  const Map& map = context_.map;
  if (!map.formed() || context_.cluster_stopping()) return true;
  if (context_.isolated() || context_.due(began_ + context_.options.leave_limit)) return false;
  if (!context_.due(began_ + kGrace + 1ms * map.nodes().size())) return std::nullopt;
  if (whole_shard_leaving() && !context_.local.draining) return true;
  context_.local.draining = true;

  const Record* record = context_.home_record();
  if (record && record->find(context_.self().copy)) {
    if (!relief_coming(*record) && context_.due(began_ + kHopelessAfter)) return false;
    return std::nullopt;
  }
  if (!map.roll().seat_of(context_.id)) return true;
  const std::vector<Seat> wanted = wanted_seats(map);
  if (context_.self().draining && std::ranges::find(wanted, context_.id, &Seat::node) != wanted.end())
    return true;
  return std::nullopt;
}

std::optional<bool> Departure::turn() {
  if (began_ == kNever) return std::nullopt;
  if (!clean_) {
    clean_ = progress();
    if (!clean_) return std::nullopt;
    ended_ = context_.now;
    if (context_.map_unsaved) store_.save_map();
  }
  return store_.idle() || store_.failing() || context_.due(ended_ + kSaveWithin) ? clean_ : std::nullopt;
}

}  // namespace quorate::cluster
