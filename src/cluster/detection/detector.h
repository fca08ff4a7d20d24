// Failure detection. A primary and its replicas watch each other, and every node a few random others. When
// one is silent or refuses, its watcher opens a Suspicion. Each voter's IndirectProber checks, and reports
// from a majority make it FAIL.
#pragma once

#include <map>

#include <optional>
#include <vector>

#include "cluster/detection/contact.h"
#include "cluster/detection/indirect_prober.h"
#include "cluster/detection/rack_monitor.h"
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
  void on(const Sender& from, const Check& check);
  void on(const Sender& from, const RackSilent& hint);
  void on(const Sender& from, const Finding& finding);
  void on(const Sender& from, const Unreachable& report);
  void on(const Sender& from, const Ruling& ruling);
  void on(const replication::Quiet& quiet);
  void heard_from(const NodeId& node) { racks_.heard_from(node); }  // By any message, or on the stream.
  void refused(const Address& address);
  void probe_shard_peers_now();
  void ran_late() { punctual_since_ = timers_.now(); }  // The silence so far may be this node's own fault.
  void turn();
  // Sends the checks that are due. Those of a shard peer carry `prepare`, which is for this node's shard.
  void ask_voters(const std::optional<Prepare>& prepare);
  // The reports that this voter owes, and that it may combine with a promise.
  std::vector<DueReport> take_due_reports() { return prober_.take_due_reports(); }
  IndirectProber& prober() { return prober_; }  // For this node's work in a round.
  void reported_in_a_round() { reported_at_ = timers_.now(); }

  bool misses(const NodeId& shard_peer) const;  // It has been slow to answer, or worse.
  bool lost_with_its_rack(const NodeId& shard_peer) const;
  bool busy() const;  // Some node is under suspicion here, so more FAILs may be on their way.
  // This node is asking the whole roll about that shard peer.
  bool expects_fail(const NodeId& shard_peer) const;

 private:
  struct Watch {
    enum class Role {
      kStranger,
      kOrphan,  // A stranger whose shard peers may all be dead, so no one else is watching it.
      kShardPeer,
      kEvicted,  // A shard peer until lately, whose case this node still has to finish.
    };
    Contact contact;
    Role role = Role::kStranger;
    Instant until;  // When a watch on any but a shard peer ends.
    bool dormant = false;
    bool summoned = false;  // It is the primary, and another watcher has found its rack silent.
    Instant rack_silent_at = kNever;
    std::optional<Suspicion> suspicion;

    bool of_own_shard() const { return role >= Role::kShardPeer; }
  };

  Watch& watch(const NodeEntry& entry);
  Watch* find(const NodeId& node, RunId run);
  void follow_map();
  Instant next_beat() const;
  bool primary_watches(const NodeId& shard_peer) const;
  void probe_at_random();
  void watch_shard_peers_of(const NodeEntry& failed);
  void alert(const std::string& rack);
  void hint_at(const std::string& rack, Instant found_at);
  void summon_heirs(const std::string& rack);
  void watch_rack(Watch& watch);
  void tend(Watch& watch);
  Duration spread_delay() const;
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
  RackMonitor racks_{map_, timing_, timers_, random_, outbox_};
  IndirectProber prober_{map_, timing_, timers_, outbox_, racks_};
  std::map<std::uint64_t, Watch> watches_;  // By key_of.
  Revision revision_;
  std::optional<ShardId> watched_home_;
  Instant next_random_ = timers_.now();
  Instant punctual_since_ = timers_.now();
  std::map<std::string, Instant> hinted_at_;  // By rack: when some node last told the others of its silence.
  std::map<std::string, Instant> summoned_at_;
  Instant reported_at_{};
  Instant wary_until_{};  // Each false alarm moves it on.
};

}  // namespace quorate::cluster
