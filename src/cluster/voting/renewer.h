// Drives a renewal of the roll (S11-S13). Every node with a seat runs one, when its Rota says so.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/bus/gossip.h"
#include "cluster/context.h"
#include "cluster/voting/ledger.h"
#include "cluster/voting/rota.h"

namespace quorate::cluster {

class Renewer {
 public:
  Renewer(Context& context, Ledger& ledger, Gossip& gossip, const Detector& detector)
      : context_(context), ledger_(ledger), gossip_(gossip), rota_(context, ledger, detector) {}

  void on(const Sender& from, const Present& present);
  void on(const Sender& from, const Sealed& sealed);
  void on(const Sender& from, const RenewalAccepted& accepted);
  void on(const Sender& from, const Outbid& outbid);
  void on(const Sender& from, const Driving& driving);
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
  Ledger& ledger_;
  Gossip& gossip_;
  Rota rota_;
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
  std::uint64_t top_round_ = 0;
  std::map<ShardId, Record> accepted_;
  std::optional<RenewalClaim> claim_;
};

}  // namespace quorate::cluster
