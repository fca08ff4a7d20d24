// Drives a renewal of the roll (S11-S13). Every node with a seat runs one, when its RenewalScheduler says so.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/context.h"
#include "cluster/gossip/gossip.h"
#include "cluster/paxos/acceptor_store.h"
#include "cluster/paxos/renewal_scheduler.h"

namespace quorate::cluster {

class Renewer {
 public:
  Renewer(Context& context, AcceptorStore& store, Gossip& gossip, const Detector& detector)
      : context_(context), store_(store), gossip_(gossip), scheduler_(context, store, detector) {}

  void on(const Sender& from, const PreVoteReply& present);
  void on(const Sender& from, const RenewalPromise& sealed);
  void on(const Sender& from, const RenewalAccepted& accepted);
  void on(const Sender& from, const RenewalReject& outbid);
  void on(const Sender& from, const RenewalHeartbeat& driving);
  void turn();

 private:
  enum class Step { kIdle, kPreVote, kSealing, kClaiming };

  void enter(Step step);
  bool count(const Sender& from, Tally::Voice voice);
  bool wanted_roll_is_viable() const;
  Renewal merged_renewal() const;
  void report_progress();
  void give_way(Duration time);
  void repeat();
  void finish();

  Context& context_;
  AcceptorStore& store_;
  Gossip& gossip_;
  RenewalScheduler scheduler_;
  RenewalBallot seal_seen_;

  std::vector<Seat> wanted_;
  Step step_ = Step::kIdle;
  std::uint64_t roll_ = 0;
  std::uint64_t nonce_ = 0;
  RenewalBallot ballot_;
  Tally tally_;
  std::size_t reported_ = 0;  // The tally at the last repeat.
  Backoff timer_;
  Instant step_began_{};
  std::set<NodeId> present_;  // Of the wanted seats.
  std::uint64_t top_ballot_number_ = 0;
  std::map<ShardId, Record> accepted_;
  std::optional<RenewalAccept> claim_;
};

}  // namespace quorate::cluster
