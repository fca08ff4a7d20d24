// Drives a renewal of the roll (S11-S13). Every node with a seat runs one, when its RenewalScheduler says so.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/gossip/gossip.h"
#include "cluster/gossip/learner.h"
#include "cluster/paxos/acceptor_store.h"
#include "cluster/paxos/renewal_scheduler.h"
#include "cluster/paxos/rival_drivers.h"
#include "cluster/paxos/witness_call.h"
#include "cluster/runtime/event_log.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class Renewer {
 public:
  Renewer(const LocalMap& map, const Timing& timing, Timers& timers, Random& random, Outbox& outbox,
          Learner& learner, EventLog& log, const AcceptorStore& store, Gossip& gossip,
          const Detector& detector)
      : map_(map),
        timing_(timing),
        timers_(timers),
        random_(random),
        outbox_(outbox),
        learner_(learner),
        log_(log),
        store_(store),
        gossip_(gossip),
        detector_(detector) {}

  void on(const Sender& from, const PreVoteReply& present);
  void on(const Sender& from, const RenewalPromise& sealed);
  void on(const Sender& from, const RenewalAccepted& accepted);
  void on(const Sender& from, const RenewalReject& outbid);
  void on(const Sender& from, const RenewalHeartbeat& driving);
  void turn();

 private:
  enum class Step { kIdle, kPreVote, kSealing, kClaiming };

  void enter(Step step);
  bool count(const Sender& from, const auto& answer);
  bool wanted_roll_is_viable() const;
  bool awaits_silent_seats();
  bool is_warm() const;
  bool may_yet_be_warm();
  Renewal merged_renewal() const;
  void start_afresh(Renewal& renewal) const;
  void advance();
  void seal();
  void claim();
  void report_progress();
  void give_way(Duration time);
  void repeat();
  void finish();

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Random& random_;
  Outbox& outbox_;
  Learner& learner_;
  EventLog& log_;
  const AcceptorStore& store_;
  Gossip& gossip_;
  const Detector& detector_;
  RenewalScheduler scheduler_{map_, timing_, timers_, store_, detector_};
  WitnessCall witnesses_{map_, timing_, timers_, random_, outbox_, learner_};
  RenewalBallot seal_seen_;
  RivalDrivers rivals_;
  Instant cold_at_ = kNever;  // Until then it tries for a renewal that is not cold.
  bool waited_under_seal_ = false;

  std::vector<Seat> wanted_;
  Step step_ = Step::kIdle;
  std::uint64_t roll_ = 0;
  std::uint64_t nonce_ = 0;
  RenewalBallot ballot_;
  Tally tally_;
  std::set<RunId> answered_;  // The runs in the tally.
  std::size_t reported_ = 0;  // The tally at the last repeat.
  Backoff timer_;
  Instant step_began_{};
  std::set<NodeId> present_;  // Of the wanted seats.
  std::uint64_t top_ballot_number_ = 0;
  std::map<ShardId, Record> accepted_;
  std::optional<RenewalAccept> claim_;
};

}  // namespace quorate::cluster
