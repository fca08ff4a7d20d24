// The clients that are blocked on keys, and the order in which to run their commands again.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "commands/call.h"
#include "commands/offers.h"
#include "commands/session.h"
#include "commands/string_map.h"
#include "sessions/tag.h"

namespace quorate::commands {

struct Blocked {
  // With kLastLook its time has run out while its keys held something for others, which it now may take.
  enum class End : std::uint8_t { kNotYet, kTimeout, kLastLook, kError };

  std::vector<std::string> storage;
  std::vector<std::string_view> args;  // Into `storage`.
  std::vector<std::string> keys;
  std::string tag;        // Empty unless a gateway tagged the request.
  std::size_t bytes = 0;  // Roughly, of all of this.
  Slot slot = 0;
  keyspace::Type type{};
  bool or_deleted = false;
  std::string group;   // Of a stream.
  bool takes = false;  // What it gets, the other waiters of its key and group cannot have.
  bool asks = false;   // When it is woken, its gateway is told READY, and nothing runs.
  std::uint64_t arrival = 0;
  Instant deadline = kNever;
  End end = End::kNotYet;
  bool woken = false;  // The server has been told, or is about to be, and has yet to run it.
};

class Waiters {
 public:
  explicit Waiters(const keyspace::Keyspace& db) : db_(db) {}

  std::uint64_t last_place(std::int64_t now_ms);
  // A session that is blocked already keeps its place and its deadline.
  void block(const Call& call, const Wait& wait, Instant now);
  void set_tag(Session& session, std::string_view tag);
  // It wakes the next with the same tag, whose reply may now be stored.
  void remove(Session& session);
  void wake(Session& session);
  void wake_in(SlotTest chosen);

  // For a command that could wait, and has found this many elements: whether they are held for others.
  bool must_give_way(const Session& session, std::string_view key, std::size_t elements) const;
  // Whether a woken session is to get READY, and then be removed.
  static bool is_offered(const Session& session) {
    return session.blocked && session.blocked->asks && session.blocked->end == Blocked::End::kNotYet;
  }
  // Its gateway has sent its next request, or has closed the link.
  void end_offer(Session& session);

  void key_changed(std::string_view key);
  void keys_dropping();
  // The changes of a command that then blocks wake no one, or two readers could wake each other for ever.
  std::size_t change_mark() const { return changed_.size(); }
  void forget_changes(std::size_t mark);

  Session* next_woken(Instant now) {
    return sessions_.empty() && offers_.empty() ? nullptr : find_woken(now);
  }
  Instant next_timeout() const { return std::min(next_deadline(), offers_.next_lapse()); }
  std::size_t size() const { return sessions_.size(); }
  std::size_t key_count(bool only_wanting_deletion) const;

 private:
  using ByArrival = std::map<std::uint64_t, Session*>;
  struct Queue {
    ByArrival sessions;
    Slot slot = 0;
    std::size_t wanting_deletion = 0;
    // Gateways' waiters that have only just been sent, and gave way. They take their turn with no offer.
    std::set<Place> consenting;
    std::size_t extra_offers = 0;  // Beyond the key's elements, since offers have lapsed.
    bool changed = false;
  };

  enum class Verdict : std::uint8_t { kWake, kPass, kEndWalk };

  Instant next_deadline() const { return deadlines_.empty() ? kNever : deadlines_.begin()->first; }
  void time_out(Session& session);
  void end_lapsed_offers(Instant now);
  Session* find_woken(Instant now);
  Session* next_of_key(Instant now);
  Verdict allot(Session& session, Queue& queue, const keyspace::Item& item, Instant now);

  const keyspace::Keyspace& db_;
  ByArrival sessions_;
  StringMap<Queue> queues_;
  Offers offers_;
  std::set<std::pair<Instant, std::uint64_t>> deadlines_;
  // A gateway sends a write again on a new link, while this node may not know that the old one is dead.
  std::set<std::tuple<sessions::SessionId, sessions::Sequence, std::uint64_t>> sends_;
  std::deque<std::uint64_t> woken_;
  std::deque<std::string> changed_;
  std::optional<std::string> serving_;  // The changed key whose queue is being walked,
  std::uint64_t served_through_ = 0;    // how far,
  std::size_t passed_ = 0;              // and how many in it only wait for the offers ahead of them.
  std::uint64_t arrivals_ = 0;
};

}  // namespace quorate::commands
