// Whether this node is ready. A rolling update stops the next node as soon as this one is.
//
// A node that has started must first arrive: the shards that concern it have all their copies, the roll needs
// no renewal, and its peers reach it. A run arrives once, so another node's death cannot undo that.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "cluster/admin/muster.h"
#include "cluster/paxos/acceptor_store.h"
#include "cluster/shard/assignment.h"

namespace quorate::cluster {

class Readiness {
 public:
  Readiness(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox, Learner& learner,
            const AcceptorStore& store, const Assignment& assignment)
      : map_(map),
        timing_(timing),
        timers_(timers),
        outbox_(outbox),
        store_(store),
        assignment_(assignment),
        peers_(map, timing, timers, outbox, learner, map.run.value) {}

  void on(const Sender& from, const PreVoteReply& answer) { peers_.on(from, answer); }
  void turn();

  std::string obstacle() const;  // Empty if the node is ready.
  // A node that dials out can be in sync though no peer can dial it, and it could then lead no shard.
  std::optional<Vitals::Problem> problem() const;
  // Its name does not lead several of its peers here yet, so clients would not find it either.
  bool name_lags() const {
    return !arrived_ && map_.self().address.bus_has_name() && peers_.awaited().size() > 1;
  }

 private:
  void greet_voters();
  std::string_view own_obstacle() const;
  bool concerns(const Record& record) const;
  std::string shortage() const;
  std::vector<NodeId> peers() const;

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  const AcceptorStore& store_;
  const Assignment& assignment_;
  Muster peers_;
  Backoff greetings_;
  std::set<ShardId> held_;  // Those that its folder named, or that it has been given since.
  PacedRevision revision_;
  std::uint64_t reviewed_ = 0;  // The map's revision for which `whole_` holds.
  bool whole_ = false;          // There was no shortage.
  bool arrived_ = false;
  Instant unreached_at_ = kNever;  // If it has still not arrived by then.
};

}  // namespace quorate::cluster
