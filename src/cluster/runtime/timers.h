// The time as the agent was last told it, and when the agent next wants to run.
//
// No timer outlives a turn. Each part asks again, in every turn, to be woken for what it still awaits.
#pragma once

#include <algorithm>
#include <utility>

#include "base/random.h"
#include "base/time.h"
#include "cluster/state/map.h"

namespace quorate::cluster {

class Timers {
 public:
  explicit Timers(Instant now) : now_(now) {}

  Instant now() const { return now_; }
  bool reached(Instant time) const { return time <= now_; }
  void wake_by(Instant time) { wake_at_ = std::min(wake_at_, time); }
  // The same, unless the time has passed. It goes with a const question about that time.
  void wake_if_ahead(Instant time) { wake_by(reached(time) ? kNever : time); }
  // Whether the time has come. If not, the agent is woken when it does.
  bool reached_or_wake(Instant time) {
    wake_if_ahead(time);
    return reached(time);
  }

  // For the agent.
  void set_now(Instant now) { now_ = now; }
  Instant take_wake_time() { return std::exchange(wake_at_, kNever); }

 private:
  Instant now_;
  Instant wake_at_ = kNever;
};

inline Duration jittered(Random& random, Duration mean) { return random.between(mean / 2, mean * 3 / 2); }

// Paces the repeats of a request: each wait is twice the last, up to a limit.
class Backoff {
 public:
  void start(Instant now, Duration first, Duration limit) {
    at_ = now;
    fired_ = 0;
    wait_ = first;
    limit_ = std::max(first, limit);
  }
  bool fire(Timers& timers) {
    if (!timers.reached_or_wake(at_)) return false;
    ++fired_;
    at_ = timers.now() + wait_;
    wait_ = std::min(wait_ * 2, limit_);
    timers.wake_by(at_);
    return true;
  }
  bool unfired() const { return fired_ == 0; }
  bool repeated() const { return fired_ > 1; }

 private:
  Instant at_ = kNever;
  unsigned fired_ = 0;
  Duration wait_{};
  Duration limit_{};
};

// Lets a part skip its work while the map is unchanged.
class Revision {
 public:
  // Returns whether the map has changed since the last call.
  bool advance(const Map& map) { return std::exchange(seen_, map.revision()) != map.revision(); }

 private:
  std::uint64_t seen_ = 0;
};

// The same for work that reads the whole map, which is done at most once in each `pace`.
class PacedRevision {
 public:
  bool advance(const Map& map, Timers& timers, Duration pace) {
    owed_ |= revision_.advance(map);
    if (!owed_ || !timers.reached_or_wake(next_)) return false;
    owed_ = false;
    next_ = timers.now() + pace;
    return true;
  }

 private:
  Revision revision_;
  bool owed_ = false;
  Instant next_{};
};

}  // namespace quorate::cluster
