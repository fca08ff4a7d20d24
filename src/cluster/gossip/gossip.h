// Makes maps converge. Urgent news is broadcast once by whoever causes it; this repairs what that missed, and
// brings in nodes that are new, restarted or at a new address.
#pragma once

#include <optional>
#include <vector>

#include "cluster/gossip/learner.h"
#include "cluster/runtime/event_log.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

Probe make_probe(const LocalMap& map, bool answer, bool hears_you);

class Gossip {
 public:
  Gossip(const LocalMap& map, const Timing& timing, Timers& timers, Random& random, Outbox& outbox,
         Learner& learner, EventLog& log, std::vector<Address> seeds)
      : map_(map),
        timing_(timing),
        timers_(timers),
        random_(random),
        outbox_(outbox),
        learner_(learner),
        log_(log),
        seeds_(std::move(seeds)) {
    seed_timer_.start(timers.now(), timing.seed_repeat_first, timing.seed_repeat_longest);
  }

  void on_header(const Sender& from);  // For every message from another node of this cluster.
  void on(const Sender& from, const Probe& probe);
  void on(const Sender& from, const Who& who);
  void on(const Sender& from, const Pull& pull);
  void on(const Sender& from, const PullAgain&);
  void on(const Sender& from, const Roll& roll);
  void on(const Sender& from, const Renewal& renewal);
  void on(const Sender& from, const Reborn& reborn);
  void turn();

  // This node knows of others, and has long heard none.
  bool isolated() const;
  void reset_silence() { last_heard_ = timers_.now(); }

  void pull_records(const Sender& from);  // It is known to hold records or a roll that this node needs now.

 private:
  // It came ahead of its records, while this node was joining that cluster.
  struct EarlyRoll {
    Sender from;
    Roll roll;
  };

  void introduce();  // Probes a few nodes, so that news of a new cluster spreads quickly.
  void pull(const Sender& from, bool entries);
  std::optional<Sender> any_voter();  // A live one, at random.
  void adopt(const Sender& from, Roll roll, std::optional<Renewal> renewal);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Random& random_;
  Outbox& outbox_;
  Learner& learner_;
  EventLog& log_;
  std::vector<Address> seeds_;
  Backoff seed_timer_;
  Instant seek_until_ = timers_.now() + timing_.seek_seeds_for;
  Instant last_heard_ = timers_.now();
  Instant next_pull_{};
  Instant next_urgent_pull_{};
  std::size_t known_at_last_pull_ = 0;  // Entries and records, while this node is joining.
  unsigned fruitless_pulls_ = 0;
  std::optional<EarlyRoll> early_roll_;
  std::optional<Renewal> last_renewal_;  // The one that made the present roll.
};

}  // namespace quorate::cluster
