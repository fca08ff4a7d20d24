// Keeps this node's own entry true, and tells those who need to know when it changes.
#pragma once

#include <map>

#include "cluster/gossip/announcer.h"
#include "cluster/gossip/learner.h"
#include "cluster/runtime/event_log.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

// What the entry is made from. Each fact has an owner, from which the agent collects it.
struct OwnFacts {
  const replication::Status& status;
  std::optional<ShardId> wanted_shard;
  bool reassigned;
  Version least_version;  // The lowest that this node may publish: records already refer to it.
  bool can_vote;
  bool leaving;
  bool draining;
  Tenure abdicated;
  const Vitals& vitals;
  bool stalled;
  Standing log_standing;
  Position known_committed;
  bool resealing;
};

class OwnEntry {
 public:
  OwnEntry(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox, Learner& learner,
           EventLog& log, Announcer& announcer)
      : map_(map),
        timing_(timing),
        timers_(timers),
        outbox_(outbox),
        learner_(learner),
        log_(log),
        announcer_(announcer) {}

  // Starts above every version that the folder's earlier runs are likely to have used.
  void born_here() { published_.first_run = true; }
  void begin(Version saved_version);
  void restore(const NodeEntry& saved) { published_.exposed = saved.exposed; }
  // Publishes again if a fact has changed, or if news has put anything else in the entry's place.
  void refresh(const OwnFacts& facts);
  void turn();

 private:
  enum class Audience { kNone, kConcerned, kEveryone, kEveryoneNow };
  // Another run with this node's id.
  struct Rival {
    unsigned limit;
    unsigned met = 0;
  };

  NodeEntry describe(const OwnFacts& facts) const;
  void meet_rival(const NodeEntry& rival);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  Learner& learner_;
  EventLog& log_;
  Announcer& announcer_;
  bool pressing_ = false;  // The broadcast that is due cannot wait for a bulletin.
  NodeEntry published_ = map_.self();
  const std::string zone_ = published_.zone;
  const std::string release_ = published_.release;
  Audience owed_ = Audience::kEveryone;
  Instant broadcast_at_ = kNever;
  Instant next_broadcast_{};  // At the earliest.
  std::map<RunId, Rival> rivals_;
  bool was_in_sync_ = false;
};

}  // namespace quorate::cluster
