// A drain or a planned stop: hand over, and leave the in-sync set and the roll. A stop then saves the map.
//
// A stop is a drain that ends when need_for() finds nothing, however long that takes. It ends sooner only
// where waiting cannot help: the whole cluster is stopping, or the shard is down or has no copy to gain.
#pragma once

#include <optional>
#include <string>

#include "cluster/admin/need.h"
#include "cluster/paxos/acceptor_store.h"
#include "cluster/runtime/event_log.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class Departure {
 public:
  Departure(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox, EventLog& log,
            AcceptorStore& store)
      : map_(map), timing_(timing), timers_(timers), outbox_(outbox), log_(log), store_(store) {}

  void on(const Sender& from, const Drain& drain);
  void heard_from(const Header& sender);
  void ran_late() { company_at_ = timers_.now(); }  // A stall of this process is no silence of the others.
  void begin(bool isolated);
  // Once the node may stop: whether it handed over all that it could have.
  std::optional<bool> turn();

  bool leaving() const { return began_ != kNever; }
  bool draining() const { return draining_; }
  // While the node is kept from stopping.
  const std::optional<Vitals::Problem>& problem() const { return problem_; }

 private:
  std::optional<bool> progress();
  bool others_stay();
  bool waiting_can_help(ShardId shard) const;
  bool has_spare() const;
  void say(const Need& need);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  EventLog& log_;
  AcceptorStore& store_;
  bool draining_ = false;

  Instant began_ = kNever;
  Instant drained_from_ = kNever;  // When the stop turned into a drain.
  Instant all_leaving_since_ = kNever;
  Instant ended_ = kNever;
  Instant company_at_{};  // When a node that is not stopping was last heard.
  Instant next_probe_{};
  std::size_t probed_ = 0;  // A place among the map's nodes.
  std::optional<Vitals::Problem> problem_;
  std::optional<bool> clean_;
};

}  // namespace quorate::cluster
