#include "commands/waiters.h"

#include <algorithm>

namespace quorate::commands {

void Waiters::block(const Call& call, const Wait& wait, Instant now) {
  Session& session = call.session;
  if (session.blocked) {
    session.blocked->woken = false;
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
  blocked.arrival = session.place != 0 ? std::exchange(session.place, 0) : last_place(call.now_ms);
  while (!sessions_.emplace(blocked.arrival, &session).second) ++blocked.arrival;
  for (const std::string_view key : wait.keys) {
    Queue& queue = queues_[key];
    if (!queue.sessions.emplace(blocked.arrival, &session).second) continue;
    queue.slot = call.slot;
    queue.wanting_deletion += wait.or_deleted ? 1 : 0;
    blocked.keys.emplace_back(key);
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

Session* Waiters::find_woken(Instant now) {
  while (serving_ || !changed_.empty()) {
    if (!serving_) {
      serving_ = std::move(changed_.front());
      changed_.pop_front();
      served_through_ = 0;
    }
    if (Session* session = next_of_key()) return session;
    serving_.reset();
  }
  for (; next_timeout() <= now; deadlines_.erase(deadlines_.begin())) {
    Session& session = *sessions_.at(deadlines_.begin()->second);
    session.blocked->end = Blocked::End::kTimeout;
    wake(session);
  }
  while (!woken_.empty()) {
    const auto found = sessions_.find(woken_.front());
    woken_.pop_front();
    if (found != sessions_.end()) return found->second;
  }
  return nullptr;
}

Session* Waiters::next_of_key() {
  const auto found = queues_.find(*serving_);
  if (found == queues_.end()) return nullptr;
  Queue& queue = found->second;
  if (served_through_ == 0) queue.changed = false;
  const keyspace::Item* item = db_.peek(queue.slot, *serving_);
  if (item == nullptr && queue.wanting_deletion == 0) return nullptr;
  for (auto next = queue.sessions.upper_bound(served_through_); next != queue.sessions.end(); ++next) {
    Blocked& blocked = *next->second->blocked;
    if (blocked.woken || !(blocked.or_deleted || (item != nullptr && item->type() == blocked.type))) continue;
    served_through_ = next->first;
    blocked.woken = true;
    return next->second;
  }
  return nullptr;
}

}  // namespace quorate::commands
