// Asks nodes whether they are there. Without a majority no node can be declared FAIL, so the map of a side
// that is cut off, or of a cluster that has lost its roll, does not say who is alive.
#pragma once

#include <map>
#include <set>

#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

using Holdings = std::map<NodeId, replication::Holding>;  // Of the nodes that answer.

class RollCall {
 public:
  enum class Scope {
    kMajority,  // Of the seated runs.
    kEveryone,  // With the records that each has accepted, and what it holds.
  };

  RollCall(const LocalMap& map, const Timing& timing, Timers& timers, Random& random, Outbox& outbox,
           Scope scope)
      : map_(map), timing_(timing), timers_(timers), random_(random), outbox_(outbox), scope_(scope) {}

  void begin();  // Joins a call that is under way.
  void on(const Sender& from, const PreVoteReply& present);
  void turn();
  bool calling() const { return until_ != kNever; }

  // Of the last call.
  Instant began() const { return began_; }
  Instant ended() const { return ended_; }
  bool stale() const { return stale_; }  // This node stalled, and ended it long after it was due.
  // By a renewal, so it shows nothing.
  bool overtaken() const { return roll_ != map_.roll().number; }
  const Tally& tally() const { return tally_; }
  const std::set<NodeId>& present() const { return present_; }
  const std::set<NodeId>& left_out() const { return left_out_; }  // Present, but barred, so not in the tally.
  std::size_t seats_present() const;                              // Whether or not they can vote.
  bool most_absent() const { return 2 * seats_present() <= map_.seats(); }
  const std::map<ShardId, Record>& accepted() const { return accepted_; }
  const Holdings& holdings() const { return holdings_; }

 private:
  std::vector<NodeId> awaited() const;

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Random& random_;
  Outbox& outbox_;
  const Scope scope_;

  std::uint64_t nonce_ = 0;
  std::uint64_t roll_ = 0;
  Instant until_ = kNever;
  Instant began_{};
  Instant ended_{};
  bool stale_ = false;
  Backoff timer_;
  Tally tally_;
  std::set<NodeId> present_;
  std::set<NodeId> left_out_;
  std::map<ShardId, Record> accepted_;
  Holdings holdings_;
};

}  // namespace quorate::cluster
