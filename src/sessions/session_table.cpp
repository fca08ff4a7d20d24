#include "sessions/session_table.h"

#include <algorithm>

#include "base/testing.h"

namespace quorate::sessions {
namespace {

constexpr std::string_view kNobody = " ";  // No user's name has a space.

std::size_t size_of(const StoredReply& reply) { return sizeof reply + reply.bytes.size(); }

template <typename Replies>
auto place_of(Replies& replies, Sequence sequence) {
  if (replies.empty() || replies.back().sequence < sequence) return replies.end();
  return std::ranges::lower_bound(replies, sequence, {}, &StoredReply::sequence);
}

const StoredReply* find(const Session* session, Sequence sequence) {
  if (session == nullptr) return nullptr;
  const auto place = place_of(session->replies, sequence);
  return place != session->replies.end() && place->sequence == sequence ? &*place : nullptr;
}

}  // namespace

SessionTable::Judgement SessionTable::judge(const Tag& tag, std::string_view user, bool powerless) const {
  const auto found = sessions_.find(tag.session);
  const Session* const session = found == sessions_.end() ? nullptr : &found->second;
  const bool named = session != nullptr && !session->user->first.empty();
  if (named && session->user->first != user && (tag.sequence != 0 || tag.after != 0))
    return {Verdict::kForeign};
  const bool remembers_floor = session != nullptr && !QUORATE_BROKEN("N6_floor");
  const Sequence floor = std::max(tag.floor, remembers_floor ? session->floor : 0);
  if (tag.sequence != 0) {
    if (tag.sequence < floor) return {Verdict::kSettled};
    const StoredReply* const reply = find(session, tag.sequence);
    if (reply != nullptr && !QUORATE_BROKEN("N5_repeat")) return {Verdict::kRepeat, reply};
    if (tag.stamp <= horizon_ && !QUORATE_BROKEN("N6_horizon")) return {Verdict::kForgotten};
    if (!has_room(tag, session, user, powerless)) return {Verdict::kFull};
  }
  if (tag.after == 0 || tag.after < floor) return {Verdict::kRun};
  const StoredReply* const before = find(session, tag.after);
  return {before != nullptr || QUORATE_BROKEN("N7_after") ? Verdict::kRun : Verdict::kOutOfOrder, nullptr,
          before};
}

bool SessionTable::has_room(const Tag& tag, const Session* session, std::string_view user,
                            bool powerless) const {
  const bool known = session != nullptr;
  const bool oldest = tag.sequence <= std::max<Sequence>(tag.floor, 1);
  if (!powerless && (known || sessions_.size() < limits_.sessions) &&
      bytes_ <= (oldest ? 2 : 1) * std::min(limits_.bytes, allowance_))
    return true;
  const std::size_t shares = powerless ? 256 : 8;
  const auto found = usages_.find(user);
  const Usage usage = found == usages_.end() ? Usage() : found->second;
  return (known || usage.sessions < limits_.sessions / shares) &&
         usage.bytes < std::min(limits_.bytes, allowance_) / shares;
}

bool SessionTable::has_owner(SessionId id) const {
  const auto found = sessions_.find(id);
  return found != sessions_.end() && !found->second.user->first.empty();
}

void SessionTable::enrol(Session& session, std::string_view user) {
  session.user = usages_.try_emplace(std::string(user)).first;
  ++session.user->second.sessions;
  session.user->second.bytes += session.bytes;
}

void SessionTable::strike_off(Session& session) {
  session.user->second.bytes -= session.bytes;
  if (--session.user->second.sessions == 0) usages_.erase(session.user);
}

void SessionTable::release(Session& session, const StoredReply& reply) {
  session.bytes -= size_of(reply);
  session.user->second.bytes -= size_of(reply);
  bytes_ -= size_of(reply);
}

void SessionTable::store(SessionId id, Sequence floor, Stamp stamp, StoredReply reply,
                         std::string_view user) {
  const auto [entry, fresh] = sessions_.try_emplace(id);
  Session& session = entry->second;
  if (fresh) {
    enrol(session, user);
  } else if (!user.empty() && user != session.user->first) {
    const bool disputed = !session.user->first.empty();
    strike_off(session);
    enrol(session, disputed ? kNobody : user);
  }
  session.floor = std::max(session.floor, floor);
  session.stamp = std::max(session.stamp, stamp);
  session.idle_sweeps = 0;
  std::deque<StoredReply>& replies = session.replies;
  for (; !replies.empty() && replies.front().sequence < session.floor; replies.pop_front())
    release(session, replies.front());
  if (reply.sequence == 0 || reply.sequence < session.floor) return;
  const auto place = place_of(replies, reply.sequence);
  if (place != replies.end() && place->sequence == reply.sequence) return;
  session.bytes += size_of(reply);
  session.user->second.bytes += size_of(reply);
  bytes_ += size_of(reply);
  // Inserting into an empty deque would allocate a block in front each time.
  place == replies.end() ? replies.push_back(std::move(reply))
                         : void(replies.insert(place, std::move(reply)));
}

void SessionTable::forget(SessionId id, Stamp stamp) {
  horizon_ = std::max(horizon_, stamp);
  const auto found = sessions_.find(id);
  if (found == sessions_.end() || found->second.stamp > stamp) return;
  bytes_ -= found->second.bytes;
  strike_off(found->second);
  sessions_.erase(found);
}

void SessionTable::drop_slot(Slot slot) {
  for (auto& entry : sessions_) {
    Session& session = entry.second;
    std::erase_if(session.replies, [&](const StoredReply& reply) {
      if (reply.slot != slot || (reply.stray && !QUORATE_BROKEN("N6_stray"))) return false;
      release(session, reply);
      return true;
    });
  }
}

void SessionTable::clear() { *this = SessionTable(limits_); }

std::vector<SessionId> SessionTable::sweep(int patience) {
  std::vector<SessionId> expired;
  for (auto& [id, session] : sessions_) {
    if (++session.idle_sweeps > patience) expired.push_back(id);
  }
  if (expired.empty() && bytes_ > 2 * limits_.bytes) {
    const auto bytes_of = [](const auto& entry) {
      return std::pair(entry.second.user->second.bytes, entry.second.bytes);
    };
    expired.push_back(std::ranges::max_element(sessions_, {}, bytes_of)->first);
  }
  return expired;
}

}  // namespace quorate::sessions
