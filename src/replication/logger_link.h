// A primary's link to its logger. It has one at a time, which enters and leaves the wait set as a follower
// does (L1).
#pragma once

#include "replication/downstream.h"
#include "replication/wait_clock.h"
#include "replication/wait_set.h"

namespace quorate::replication {

class LoggerLink {
 public:
  // The copy has just opened its tenure.
  LoggerLink(Context& context, const Rounds& rounds, WaitSet& wait_set, const WaitClock& clock)
      : context_(context), rounds_(rounds), wait_set_(wait_set), clock_(clock), opened_(context.copy.end()) {}

  LinkId link() const { return downstream_ ? downstream_->link() : LinkId(); }
  // Null unless replies wait for the logger.
  const WaitSet::Entry* waited_for() const { return wait_set_.find(member_.copy); }
  // It has kept replies waiting for so long that a ballot should have ended that.
  bool out_of_reach(Instant now) const { return lateness(now) >= context_.timing().abdicate_after; }
  // The oldest part of the stream that this logger or a later one may need from memory.
  Offset needs() const;

  // Each is false if the link must be closed.
  bool greet(LinkId link, const wire::LoggerHello& hello, Instant now);
  bool receive(const wire::Ack& ack, Instant now);
  void link_closed();
  void close();
  // Sends, admits and, if it `may_evict`, evicts. Returns when to call again.
  Instant turn(bool may_evict, Instant now);

 private:
  bool in_reach(Offset offset) const;
  std::optional<Offset> start_for(const wire::LoggerHello& hello) const;
  Duration lateness(Instant now) const;
  bool is_useless(Instant now) const;
  void admit();
  Instant evict_if_due(Instant now);

  Context& context_;
  const Rounds& rounds_;
  WaitSet& wait_set_;
  const WaitClock& clock_;
  const Offset opened_;

  Member member_;  // The latest. Its link may have closed.
  std::optional<Downstream> downstream_;
  Instant greeted_at_{};
  bool asked_ = false;                  // For its admission, which is done once.
  std::optional<Duration> owes_since_;  // By the clock: it has made no progress since, though it is behind.
  Instant evict_at_{};
  bool said_out_of_reach_ = false;
};

}  // namespace quorate::replication
