// The way of a request through a node, with no socket, clock or command in it. The node and the simulator
// both drive it:
//
//   Decision decision = service.admit(client, need, now);
//   on Wait, offer the request again later; on a Refusal, write it and call service.replies.pass();
//   on Run, execute it, give its entries to the ShardCopy, and hold its reply for the barrier that comes
//   back.
//
// Host::release goes to replies.release(), and Host::abandon to abandon().
#pragma once

#include "replication/feed/marks.h"
#include "replication/shard_copy.h"
#include "serving/admission.h"
#include "serving/pacer.h"
#include "serving/replies.h"

namespace quorate::serving {

class Service {
 public:
  Service(const Options& options, replication::ShardCopy& replica, Stats& stats, Instant now)
      : router(options, now),
        admission(router, stats),
        replies(stats, std::bind_front(&replication::ShardCopy::awaited, &replica)),
        replica_(replica) {}

  replication::Gate gate(const Need& need, Instant now) const {
    using enum replication::Gate;
    const replication::Gate gate = stopped_ ? kNotMine : replica_.gate(need.slot, need.write, now);
    if (gate != kOpen && !is_exempt(need, gate)) return gate;
    if (router.cut_off()) return kWait;
    return need.reads_lone_write && replica_.has_lone_writes() ? kLoneWrite : kOpen;
  }
  [[gnu::always_inline]] Decision admit(Client& client, const Need& need, Instant now) {
    return admission.decide(client, need, gate(need, now), now);
  }
  void abandon() { replies.abandon(std::bind_front(&Admission::refuse_unconfirmed, &admission)); }

  // Call it after each of the ShardCopy's turns. A primary that is cut off answers all that it holds.
  void turn(Instant now) {
    replica_.set_pace(pacer.pace(router.options().gather_time, now));
    router.set_shortage(replica_.shortage());
    router.set_cut_off(replica_.out_of_reach(now));
    if (router.cut_off() && !replies.empty()) abandon();
  }
  // As ShardCopy::set_time.
  void set_time(std::int64_t millis, bool known) { replica_.set_time(known ? millis : feed::kUndated); }
  // Of the latest record that this node's copy follows.
  Epoch epoch() const { return replica_.view() != nullptr ? replica_.view()->epoch : Epoch(); }
  // What the loop may sleep through. A follower does not keep clients of its own waiting.
  replication::Rest rest() const {
    return replica_.leading() || pacer.idle() ? replica_.rest() : replication::Rest();
  }
  // Clients and load balancers should look elsewhere. A primary that can still confirm its rounds is of use
  // even if every other node is dead.
  bool out_of_touch() const { return replica_.leading() ? router.cut_off() : router.routing().isolated; }
  // From now on, refuses every request that touches data.
  void stop() {
    stopped_ = true;
    router.stop_holding();
  }

  Router router;
  Admission admission;
  Replies replies;
  Pacer pacer;

 private:
  static bool is_exempt(const Need& need, replication::Gate gate) {
    using enum replication::Gate;
    const bool shows_no_key = need.during_restore || need.in_any_role;
    const bool may_be_old = need.may_be_stale || (shows_no_key && !need.counts_keys);
    if (gate == kStandby || gate == kUnchecked) return need.write ? need.in_any_role : may_be_old;
    if (gate == kMigrating) return shows_no_key || need.of_migration;
    return (gate == kRestoring || gate == kUncopied) && shows_no_key;
  }

  replication::ShardCopy& replica_;
  bool stopped_ = false;
};

}  // namespace quorate::serving
