// The replies that a shard keeps for gateways, so that a write which is sent again does not run again (N5).
//
// A stored reply leaves in one of two ways, and neither lets the write run again (N6). Either its session's
// floor passes it, or it is forgotten and the horizon rises to its stamp. Floors and the horizon only rise,
// and are true on every shard, so tables merge in any order: that is how snapshots and slot moves carry them.
// The table reads no clock.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "sessions/tag.h"

namespace quorate::sessions {

struct StoredReply {
  Sequence sequence = 0;
  Slot slot = 0;  // It is replicated, stored and moved with this slot.
  // The request was routed by another slot or by none, so a repeat comes back to this shard. The reply
  // therefore stays when the slot leaves.
  bool stray = false;
  std::string bytes;
};

// What one user's sessions take.
struct Usage {
  std::size_t sessions = 0;
  std::size_t bytes = 0;
};
using Usages = std::map<std::string, Usage, std::less<>>;

struct Session {
  Sequence floor = 0;
  Stamp stamp = 0;                  // The highest of the requests that have run.
  std::deque<StoredReply> replies;  // By rising sequence number, none below the floor.
  std::size_t bytes = 0;
  int idle_sweeps = 0;
  // Whose it is. The name is empty only if release 0.2.0 began it, until its next write.
  Usages::iterator user;
};

// A user who has less than an eighth of each is exempt, so that one user cannot shut out the others.
struct Limits {
  std::size_t sessions = 100'000;
  // Beyond this, only the oldest unsettled request of each session runs. Beyond twice this, none does.
  std::size_t bytes = 256 << 20;
};

class SessionTable {
 public:
  enum class Verdict : std::uint8_t {
    kRun,
    kRepeat,      // It has run, and `reply` is its reply.
    kSettled,     // It is below the floor: a late original.
    kForgotten,   // It may have run.
    kOutOfOrder,  // The write that it must follow has not run.
    kFull,
    kForeign,  // The session is another user's.
  };
  struct Judgement {
    Verdict verdict;
    const StoredReply* reply = nullptr;   // Valid until the table changes.
    const StoredReply* before = nullptr;  // Of the request that must have run first.
  };

  explicit SessionTable(Limits limits = {}) : limits_(limits) {}
  SessionTable(SessionTable&&) = default;
  SessionTable& operator=(SessionTable&&) = default;

  // Fewer requests run, so that it stays within about this much. Nothing is forgotten for it.
  void allow(std::size_t bytes) { allowance_ = bytes; }

  // A `powerless` user can store only errors, and gets little room for them.
  Judgement judge(const Tag& tag, std::string_view user = {}, bool powerless = false) const;

  // Raises the session's floor and stamp, and keeps the reply unless its sequence number is 0. A session that
  // two users claim, as on two shards whose tables merge, is of no use to either.
  void store(SessionId id, Sequence floor, Stamp stamp, StoredReply reply, std::string_view user = {});
  // Raises the horizon to `stamp`, and forgets the session unless it has a higher one.
  void forget(SessionId id, Stamp stamp);
  // For a slot that has left the shard, or never quite arrived.
  void drop_slot(Slot slot);
  void clear();

  // Counts one more sweep against every session, and returns those that should be forgotten: the ones that
  // have stored nothing for `patience` sweeps, and the largest user's largest if the table has no room for
  // any request.
  std::vector<SessionId> sweep(int patience);

  const std::map<SessionId, Session>& sessions() const { return sessions_; }
  bool has_owner(SessionId id) const;
  Stamp horizon() const { return horizon_; }
  std::size_t bytes() const { return bytes_; }

 private:
  bool has_room(const Tag& tag, const Session* session, std::string_view user, bool powerless) const;
  void enrol(Session& session, std::string_view user);
  void strike_off(Session& session);
  void release(Session& session, const StoredReply& reply);

  Limits limits_;
  std::size_t allowance_ = SIZE_MAX;
  std::map<SessionId, Session> sessions_;
  Usages usages_;
  Stamp horizon_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace quorate::sessions
