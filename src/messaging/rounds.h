// The rounds of its shard that an Exchange waits for. They end in order, and one that succeeds stands for all
// before it, so whoever waits for a round that was given up only has to ask for another.
#pragma once

#include "base/testing.h"
#include "messaging/host.h"

namespace quorate::messaging {

// How often a gate that is closed is tried again, if no event comes first.
inline constexpr Duration kTryGateEvery = 5ms;

class Rounds {
 public:
  explicit Rounds(Host& host) : host_(host) {}

  // The round that will cover all that has been written so far.
  Round next() const { return begun_.next(); }
  // That round begins at the end of this turn. Some slot must be open.
  Round want() {
    wanted_ = true;
    return next();
  }
  // Whether that round, or a later one, is wanted or under way.
  bool is_coming(Round round) const { return wanted_ || (begun_ >= round && ended_ < begun_); }
  // This node still led its shard after the round began.
  bool has_led_through(Round round) const { return led_ >= round; }
  // And no later primary can lack what had been written by then.
  bool has_committed(Round round) const { return committed_ >= round; }
  // For one who has written, and waits for this round. False if it must be called again.
  bool pursue(Round round, Slot slot) {
    if (!is_coming(round) && !host_.has_lone_writes() && host_.is_open(slot, false)) want();
    return is_coming(round);
  }

  void begin() {
    if (!std::exchange(wanted_, false)) return;
    begun_ = next();
    if (host_.has_lone_writes() && !QUORATE_BROKEN("P1_lone")) last_lone_ = begun_;
    host_.begin_round(begun_);
  }
  void end(Round round, bool passed) {
    ended_ = round;
    if (passed) led_ = round;
    if (passed && round > last_lone_) committed_ = round;
  }

 private:
  Host& host_;
  bool wanted_ = false;
  Round begun_;
  Round ended_;
  Round led_;
  Round committed_;
  Round last_lone_;
};

}  // namespace quorate::messaging
