// Failure detection. A primary and its replicas watch each other, and every node a few random others. When
// one is silent or refuses, its watcher opens a Suspicion. Each voter's IndirectProber checks, and reports
// from a majority make it FAIL.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/detection/indirect_prober.h"
#include "cluster/detection/suspicion.h"
#include "cluster/gossip/announcer.h"
#include "cluster/gossip/learner.h"
#include "cluster/runtime/event_log.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class Detector {
 public:
  Detector(const LocalMap& map, const Timing& timing, Timers& timers, Random& random, Outbox& outbox,
           Learner& learner, EventLog& log, Announcer& announcer)
      : map_(map),
        timing_(timing),
        timers_(timers),
        random_(random),
        outbox_(outbox),
        learner_(learner),
        log_(log),
        announcer_(announcer) {}

  void on(const Sender& from, const Probe& probe);
  void on(const Sender& from, const NotHere& not_here);
  void on(const Sender& from, const Check& check) { prober_.on(from, check); }
  void on(const Sender& from, const Finding& finding);
  void on(const Sender& from, const Unreachable& report);
  void refused(const Address& address);
  void probe_shard_peers_now();
  void ran_late() { punctual_since_ = timers_.now(); }  // The silence so far may be this node's own fault.
  void turn();

  bool misses(const NodeId& shard_peer) const;  // It has been slow to answer, or worse.
  bool busy() const;  // Some node is under suspicion here, so more FAILs may be on their way.
  // This node has asked the whole roll about that mate, for the first time, and a FAIL is now likely.
  bool expects_fail(const NodeId& shard_peer) const;

 private:
  struct Watch {
    const NodeEntry* entry = nullptr;
    RunId run;
    Instant heard;  // Or when the watch began.
    Instant next_probe;
    Instant until;  // When a watch on any but a mate ends.
    bool shard_peer = false;
    bool evicted = false;  // A mate until lately, whose case this node still has to finish.
    bool urgent = false;   // Its shard-mates may all be dead, so no one else is watching it.
    bool answered = false;
    bool dormant = false;
    Instant knock_at = kNever;
    Instant refused_at = kNever;
    std::unique_ptr<Suspicion> suspicion;
  };

  Watch& watch(const NodeEntry& entry);
  void follow_map();
  Instant next_beat() const;
  Instant overdue_at(Instant heard) const;
  bool troubled(const Watch& watch) const;
  bool absent(const Watch& watch) const;
  bool primary_watches(const NodeId& shard_peer) const;
  void probe_at_random();
  void watch_shard_peers_of(const NodeEntry& failed);
  void tend(Watch& watch);
  Duration patience(const Watch& watch) const;
  void suspect(Watch& watch);
  void grow_wary(Duration more);
  void declare(const NodeEntry& entry, const Tally& reports);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Random& random_;
  Outbox& outbox_;
  Learner& learner_;
  EventLog& log_;
  Announcer& announcer_;
  IndirectProber prober_{map_, timing_, timers_, outbox_};
  std::map<std::uint64_t, Watch> watches_;  // By key_of.
  Revision revision_;
  std::optional<ShardId> watched_home_;
  Instant next_random_ = timers_.now();
  Instant punctual_since_ = timers_.now();
  Instant wary_until_{};  // Each false alarm moves it on.
};

}  // namespace quorate::cluster
