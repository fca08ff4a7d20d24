// Says who goes next when clients want more of something than there is, and whose requests are refused. That
// something is a node's thread, a gateway's thread, or a gateway's link to a shard. It reads no clock.
// docs/dev/design-overload.md has the reasons.
//
// Users get equal time. A user's clients go in the order in which they came, but much shorter turns go
// first for up to a quarter of the time. A client that has fallen behind and goes on sending is *set aside*:
// it gets the time that the others leave, so that they are served whole and in time, and only a small share
// besides.
#pragma once

#include <list>
#include <map>
#include <string>
#include <vector>

#include "overload/excuse.h"
#include "overload/pressure.h"

namespace quorate::overload {

// Once a client has had this long, others go first.
inline constexpr Duration kTimePerTurn = 500us;

// A client whose oldest request has waited for less is not set aside.
inline constexpr Duration kSetAsideAfter = 50ms;

// A request that has waited for less is not refused, unless its claim says otherwise.
inline constexpr Duration kShedAfter = 200ms;

class Scheduler;
struct UserQueue;

// One client's claim on one Scheduler. Its owner derives from it, and keeps it between waits.
class Claim {
 public:
  enum class Kind : std::uint8_t {
    kClient,
    kGateway,  // A gateway's link. It is never set aside, and is a flood while its gateway says so.
    kExempt,   // It is never set aside or refused.
  };

  explicit Claim(Pressure& pressure) : pressure_(pressure) {}
  Claim(const Claim&) = delete;

  bool is_waiting() const { return user_ != nullptr; }
  bool is_heavy() const { return heavy_; }
  // It waits because of its own backlog.
  bool is_behind() const { return unfinished && heavy_; }
  // They were only guesses, and must not make it heavy or its turns long.
  void forget_charges(Duration former_turn) { spent_ = 0us, turn = former_turn; }
  void note_heavy(Instant now) { heavy_ = true, heavy_at_ = now; }

  Kind kind = Kind::kClient;
  Duration patience = kShedAfter;
  Instant since;                 // When its oldest request came.
  Duration turn = kTimePerTurn;  // What its next turn is expected to take.
  bool writes = false;           // Its next request does. It must not change while the claim waits.
  bool unfinished = false;       // Its last turn did not suffice.

 private:
  friend class Scheduler;
  friend struct UserQueue;
  using Lane = std::multimap<Instant, Claim*>;

  Pressure& pressure_;
  Duration spent_{};  // Since it last caught up.
  // Its fair share has lately not sufficed. No other client is set aside or refused.
  bool heavy_ = false;
  Instant heavy_at_;
  UserQueue* user_ = nullptr;
  Lane* lane_ = nullptr;
  Lane::iterator place_;
  std::list<Claim*>::iterator place_in_line_;  // Unless it is set aside.
};

// The Scheduler's record of one user.
struct UserQueue {
  bool empty() const { return in_turn.empty() && aside.empty(); }

  std::list<Claim*> line;  // Those that are not set aside, as they came.
  Claim::Lane in_turn;     // The same, by when their next turns would end if all ran side by side,
  Instant clock{};         // on this clock of what each has had.
  Claim::Lane aside;       // By Claim::since.
  Duration used{};
  Duration owed_to_oldest{};
  Duration left_for_overtaking{};
  bool serves_oldest = false;
  bool overtakes = false;
  // Of its clients that hung up as they waited. The counts are halved every second.
  std::int64_t turns = 0;
  std::int64_t gave_up = 0;
  Duration patience{};
};

class Scheduler {
 public:
  bool empty() const { return waiting_ == 0; }
  std::size_t size() const { return waiting_; }
  bool are_all_aside() const;
  Instant oldest_request() const;  // Of the clients whose input has all been read.
  // While writes are held, those who would write keep their places, and the others go past them.
  void hold_writes(bool held) { writes_held_ = held; }
  void hold_reads(bool held) { reads_held_ = held; }
  bool has_next() const { return (!writes_held_ && writers_ > 0) || (!reads_held_ && waiting_ > writers_); }

  // A claim must leave before it is destroyed.
  void join(Claim& claim, std::string_view user, Instant now);
  void leave(Claim& claim);
  // Takes the claim whose turn it is. Call charge() before anything else, and join() if it wants more.
  Claim& next(Instant now);
  Duration time_per_turn() const;
  void charge(Claim& claim, Duration took);

  // Whether what the client has sent so far is to be refused.
  bool must_shed(const Claim& claim, Instant now) const {
    return now >= claim.since + claim.patience && may_shed(claim, now);
  }
  bool may_shed(const Claim& claim, Instant now) const;  // Once it has waited long enough.
  // Takes all those that must be shed.
  std::vector<Claim*> take_overdue(Instant now);
  // A waiting client has closed its end. True if it has given up, as others have, so that its requests need
  // not run.
  bool note_hang_up(const Claim& claim, Instant now);
  // The backlog that follows comes from an outage, so all wait their turns for as long as it shrinks.
  void excuse(Instant now) { excuse_.begin(now); }
  void share(const Excuse& wider) { excuse_.last_as_long_as(wider); }
  Backlog backlog(Instant now) const;

  // Call it while any claim waits, even if none can have a turn.
  void tend(Instant now);

 private:
  bool belongs_aside(const Claim& claim, const UserQueue& user, Instant now) const;
  void for_each_claim(const auto& visit) const;
  Claim* choose_among(UserQueue& user, Instant now);
  static void put(Claim& claim, UserQueue& user, bool aside);
  static void take_out(Claim& claim);
  static void move(Claim& claim, bool aside);

  std::map<std::string, UserQueue, std::less<>> users_;
  std::size_t waiting_ = 0;
  std::size_t writers_ = 0;
  bool writes_held_ = false;
  bool reads_held_ = false;
  Duration least_used_{};
  UserQueue* serving_ = nullptr;
  Instant next_tending_ = Instant::min();
  Instant halved_at_{};
  std::size_t hidden_ = 0;
  Excuse excuse_;
};

}  // namespace quorate::overload
