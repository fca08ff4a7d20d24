// A connection's claim on the thread that reads it. It knows how old the connection's backlog is, and which
// stretch of its input is to be refused. Positions count the bytes of all its input.
#pragma once

#include <utility>

#include "overload/resends.h"
#include "overload/scheduler.h"

namespace quorate::overload {

// Once all have had this long, the thread attends to its sockets. A write needs several such rounds.
inline constexpr Duration kTimePerRound = 1500us;

inline constexpr int kNarrowSocket = 256 << 10;

// What reading or writing these bytes costs outside a client's turn.
constexpr Duration time_to_move(std::size_t bytes) { return Duration(bytes / 1024); }

class InputClaim : public Claim {
 public:
  // A connection that has come a long way without waiting is taken for a light one until its first turn.
  explicit InputClaim(std::uint64_t position = 0) : Claim(pressure) {
    if (position > kPastGreetings) turn /= 8;
  }

  // It has to wait, with the input from `position` to `end`. One time is kept for a whole stretch, so its
  // oldest request may have waited twice as long as `since` says.
  void note_backlog(std::uint64_t position, std::uint64_t end, Instant now) {
    pressure.note_backlog(end - position);
    const bool was_unread = unfinished && pressure.overflows() && kind == Kind::kClient;
    if (position < dated_until_ || was_unread || (deep_ && now < pressure.active_at() + kShedAfter)) return;
    dated_until_ = end;
    since = now;
    deep_ = false;
  }
  // `end` must cover all that has reached this machine, so that nothing overtakes a refused request.
  void shed(std::uint64_t position, std::uint64_t end, Instant now) {
    shed_until_ = dated_until_ = end;
    deep_ = end - position > kReadAhead / 4;
    note_heavy(now);
    pressure.note_shed(now);
    if (!deep_) pressure.note_caught_up(now);
  }
  // For a turn that the scheduler has just given it, after any call of shed().
  void begin_turn(std::uint64_t position, Instant now) {
    deep_ &= sheds(position);
    if (deep_) pressure.renew(now);
    pressure.note_served(now);
  }
  // A request that began in the refused stretch ends at `position`. The stretch never ends inside a request
  // or a transaction, since what follows was then sent with it.
  template <typename Arrived>
  void pass(std::uint64_t position, bool in_transaction, Arrived arrived) {
    if (position > shed_until_) shed_until_ = arrived();
    if (in_transaction) shed_until_ = std::max(shed_until_, position + 1);
  }
  // Whether its socket should take in no more than kNarrowSocket. The kernel would hide seconds of requests
  // there, which must all be read before any fresh one.
  bool must_narrow(const Scheduler& scheduler) const {
    return pressure.backlog() > kReadAhead && scheduler.size() >= kManyClients;
  }
  std::uint64_t shed_until() const { return shed_until_; }
  bool sheds(std::uint64_t position) const { return position < shed_until_; }

  Pressure pressure;
  Resends::Cursor cursor;

 private:
  static constexpr std::size_t kManyClients = 8;
  static constexpr std::uint64_t kPastGreetings = 1 << 10;

  std::uint64_t dated_until_ = 0;
  std::uint64_t shed_until_ = 0;
  bool deep_ = false;  // So much was refused that more old requests may wait on the client's machine.
};

}  // namespace quorate::overload
