#include "commands/waiters.h"

#include <algorithm>

#include "base/testing.h"
#include "keyspace/list/list.h"
#include "keyspace/sorted_set/sorted_set.h"
#include "keyspace/stream/stream.h"

namespace quorate::commands {
namespace {

// Of one key at a time. It bounds the walk that follows each pop.
constexpr std::size_t kMostOffers = 128;
// A stalled gateway may have thousands of waiters in a row, so each offer that lapses is followed by eight.
constexpr std::size_t kExtraOffersPerLapse = 7;

bool gets_offers(const Session& session) {
  return session.gateway_level != 0 && !QUORATE_BROKEN("N11_offer");
}

// How many waiters it may be able to serve. A stream's first reader may take all that its group has left.
std::size_t supply_of(const keyspace::Item& item, std::string_view group_name) {
  if (const auto* list = item.as<keyspace::List>()) return list->size();
  if (const auto* set = item.as<keyspace::SortedSet>()) return set->size();
  const auto& stream = *item.as<keyspace::Stream>();
  const keyspace::ConsumerGroup* const group = stream.group(group_name);
  return group == nullptr || (stream.size() > 0 && stream.entries().last_id() > group->last_delivered) ? 1
                                                                                                       : 0;
}

}  // namespace

void Waiters::block(const Call& call, const Wait& wait, Instant now) {
  Session& session = call.session;
  if (session.blocked) {
    session.blocked->woken = false;
    session.blocked->asks = session.blocked->takes && gets_offers(session);
    return;
  }
  session.blocked = std::make_unique<Blocked>();
  Blocked& blocked = *session.blocked;
  blocked.storage.assign(call.args.begin(), call.args.end());
  blocked.args.assign(blocked.storage.begin(), blocked.storage.end());
  for (const std::string_view argument : call.args) blocked.bytes += argument.size() + 128;
  blocked.slot = call.slot;
  blocked.type = wait.type;
  blocked.or_deleted = wait.or_deleted;
  blocked.group = wait.group;
  blocked.takes = call.command.has(kWrite);
  blocked.asks = blocked.takes && gets_offers(session);
  blocked.arrival = session.place != 0 ? std::exchange(session.place, 0) : last_place(call.now_ms);
  while (!sessions_.emplace(blocked.arrival, &session).second) ++blocked.arrival;
  for (const std::string_view key : wait.keys) {
    Queue& queue = queues_[key];
    if (!queue.sessions.emplace(blocked.arrival, &session).second) continue;
    queue.slot = call.slot;
    queue.wanting_deletion += wait.or_deleted ? 1 : 0;
    blocked.keys.emplace_back(key);
    const bool gave_way = wait.type != keyspace::Type::kStream && db_.peek(call.slot, key) != nullptr;
    if (blocked.asks && gave_way) queue.consenting.insert(blocked.arrival);
  }
  if (wait.timeout_ms > 0 && wait.timeout_ms < to_millis(kNever - now)) {
    blocked.deadline = now + std::chrono::milliseconds(wait.timeout_ms);
    deadlines_.emplace(blocked.deadline, blocked.arrival);
  }
}

// It is near the time, so that a place also holds at the next primary.
std::uint64_t Waiters::last_place(std::int64_t now_ms) {
  return arrivals_ = std::max<std::uint64_t>(arrivals_ + 1, now_ms * 1000);
}

void Waiters::set_tag(Session& session, std::string_view tag) {
  session.blocked->tag = tag;
  const auto send = sessions::Tag::decode(tag.data());
  if (send.sequence != 0) sends_.emplace(send.session, send.sequence, session.blocked->arrival);
}

void Waiters::remove(Session& session) {
  const std::unique_ptr<Blocked> blocked = std::move(session.blocked);
  for (const std::string& key : blocked->keys) {
    const auto found = queues_.find(key);
    found->second.sessions.erase(blocked->arrival);
    found->second.consenting.erase(blocked->arrival);
    found->second.wanting_deletion -= blocked->or_deleted ? 1 : 0;
    if (found->second.sessions.empty()) queues_.erase(found);
  }
  deadlines_.erase({blocked->deadline, blocked->arrival});
  sessions_.erase(blocked->arrival);
  if (!blocked->tag.empty()) {
    const auto send = sessions::Tag::decode(blocked->tag.data());
    sends_.erase({send.session, send.sequence, blocked->arrival});
    const auto twin = sends_.lower_bound({send.session, send.sequence, 0});
    if (twin != sends_.upper_bound({send.session, send.sequence, UINT64_MAX}))
      wake(*sessions_.at(std::get<2>(*twin)));
  }
  if (sessions_.empty()) {
    woken_.clear();
    changed_.clear();
    serving_.reset();
  }
}

void Waiters::wake(Session& session) {
  if (!std::exchange(session.blocked->woken, true)) woken_.push_back(session.blocked->arrival);
}

void Waiters::wake_in(SlotTest chosen) {
  for (const auto& [arrival, session] : sessions_) {
    if (chosen(session->blocked->slot)) wake(*session);
  }
}

// One that has not waited yet may have what is left over when every waiter has had an element.
bool Waiters::must_give_way(const Session& session, std::string_view key, std::size_t elements) const {
  if (offers_.empty() || QUORATE_BROKEN("N11_give_way")) return false;
  const Offers::Line line{std::string(key)};
  const Place place = session.blocked      ? session.blocked->arrival
                      : session.place != 0 ? session.place
                                           : UINT64_MAX;
  if (!offers_.any_ahead_of(place, line)) return false;
  const auto queue = queues_.find(key);
  const std::size_t waiters =
      offers_.count(line) + (queue == queues_.end() ? 0 : queue->second.sessions.size());
  return session.blocked || session.offer != 0 || elements <= waiters;
}

void Waiters::end_offer(Session& session) {
  const std::optional<std::string> key = offers_.end(std::exchange(session.offer, 0));
  if (!key) return;
  if (const auto queue = queues_.find(*key); queue != queues_.end()) queue->second.extra_offers = 0;
  key_changed(*key);
}

// Those who gave way have waited for long now, so their gateways are asked again.
void Waiters::end_lapsed_offers(Instant now) {
  while (const std::optional<std::string> key = offers_.end_lapsed(now)) {
    QUORATE_PROBE("an offer to a gateway lapses");
    const auto queue = queues_.find(*key);
    if (queue == queues_.end()) continue;
    queue->second.consenting.clear();
    queue->second.extra_offers += kExtraOffersPerLapse;
    key_changed(*key);
  }
}

void Waiters::key_changed(std::string_view key) {
  if (queues_.empty()) return;
  const auto found = queues_.find(key);
  if (found != queues_.end() && !std::exchange(found->second.changed, true)) changed_.emplace_back(key);
}

void Waiters::keys_dropping() {
  for (const auto& [key, queue] : queues_) key_changed(key);
}

void Waiters::forget_changes(std::size_t mark) {
  for (; changed_.size() > mark; changed_.pop_back()) {
    if (const auto found = queues_.find(changed_.back()); found != queues_.end())
      found->second.changed = false;
  }
}

std::size_t Waiters::key_count(bool only_wanting_deletion) const {
  if (!only_wanting_deletion) return queues_.size();
  return std::ranges::count_if(queues_, [](const auto& entry) { return entry.second.wanting_deletion != 0; });
}

// A null says that there was nothing to take, so one that has given way to offers does so no longer. A
// gateway that has not just consented is told READY (N11), and sends the command again with what is left of
// its time.
void Waiters::time_out(Session& session) {
  Blocked& blocked = *session.blocked;
  const auto has_supply = [&](const std::string& key) {
    const keyspace::Item* const item = db_.peek(blocked.slot, key);
    return item != nullptr && item->type() == blocked.type && supply_of(*item, blocked.group) > 0;
  };
  const auto has_consented = [&](const std::string& key) {
    return queues_.find(key)->second.consenting.contains(blocked.arrival);
  };
  if (!blocked.takes || std::ranges::none_of(blocked.keys, has_supply)) {
    blocked.end = Blocked::End::kTimeout;
  } else if (!blocked.asks || std::ranges::any_of(blocked.keys, has_consented)) {
    blocked.end = Blocked::End::kLastLook;
  }
  wake(session);
}

Session* Waiters::find_woken(Instant now) {
  end_lapsed_offers(now);
  while (serving_ || !changed_.empty()) {
    if (!serving_) {
      serving_ = std::move(changed_.front());
      changed_.pop_front();
      served_through_ = passed_ = 0;
    }
    if (Session* session = next_of_key(now)) return session;
    serving_.reset();
  }
  for (; next_deadline() <= now; deadlines_.erase(deadlines_.begin()))
    time_out(*sessions_.at(deadlines_.begin()->second));
  while (!woken_.empty()) {
    const auto found = sessions_.find(woken_.front());
    woken_.pop_front();
    if (found != sessions_.end()) return found->second;
  }
  return nullptr;
}

Session* Waiters::next_of_key(Instant now) {
  const auto found = queues_.find(*serving_);
  if (found == queues_.end()) return nullptr;
  Queue& queue = found->second;
  if (served_through_ == 0) queue.changed = false;
  const keyspace::Item* item = db_.peek(queue.slot, *serving_);
  if (item == nullptr) queue.consenting.clear();
  if (item == nullptr && queue.wanting_deletion == 0) return nullptr;
  for (auto next = queue.sessions.upper_bound(served_through_); next != queue.sessions.end(); ++next) {
    Blocked& blocked = *next->second->blocked;
    const bool fits = item != nullptr && item->type() == blocked.type;
    if (blocked.woken || !(fits || blocked.or_deleted)) continue;
    const Verdict verdict = fits && blocked.takes ? allot(*next->second, queue, *item, now) : Verdict::kWake;
    if (verdict == Verdict::kEndWalk) return nullptr;
    if (verdict == Verdict::kPass) continue;
    served_through_ = next->first;
    blocked.woken = true;
    return next->second;
  }
  return nullptr;
}

// Offers for several elements go out together, but waiters take them in order.
Waiters::Verdict Waiters::allot(Session& session, Queue& queue, const keyspace::Item& item, Instant now) {
  Blocked& blocked = *session.blocked;
  if (!blocked.asks && offers_.empty()) return Verdict::kWake;
  const std::size_t supply = supply_of(item, blocked.group);
  if (supply == 0) return blocked.asks ? Verdict::kPass : Verdict::kWake;
  Offers::Line line{*serving_, blocked.group};
  const bool needs_offer = blocked.asks && !queue.consenting.contains(blocked.arrival);
  if (offers_.any_ahead_of(blocked.arrival, line)) {
    // A stream may have other groups.
    if (offers_.count(line) + passed_ >= std::min(supply, kMostOffers) + queue.extra_offers)
      return blocked.type == keyspace::Type::kStream ? Verdict::kPass : Verdict::kEndWalk;
    if (!needs_offer) return ++passed_, Verdict::kPass;
  }
  queue.consenting.erase(blocked.arrival);
  blocked.asks = needs_offer;
  if (!needs_offer) return Verdict::kWake;
  // Its gateway may have come back on another link.
  if (const auto other_key = offers_.end(blocked.arrival)) key_changed(*other_key);
  offers_.make(session.offer = blocked.arrival, std::move(line), now);
  return Verdict::kWake;
}

}  // namespace quorate::commands
