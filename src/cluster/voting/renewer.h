// Drives a renewal of the roll when its seats are not the wanted ones, or when another driver has left this
// voter sealed (S11-S13). Every node with a seat runs one; they take turns by rank.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/bus/detector.h"
#include "cluster/bus/gossip.h"
#include "cluster/context.h"
#include "cluster/voting/ledger.h"

namespace quorate::cluster {

class Renewer {
 public:
  Renewer(Context& context, Ledger& ledger, Gossip& gossip, const Detector& detector)
      : context_(context), ledger_(ledger), gossip_(gossip), detector_(detector) {}

  void on(const Sender& from, const Present& present);
  void on(const Sender& from, const Sealed& sealed);
  void on(const Sender& from, const RenewalAccepted& accepted);
  void on(const Sender& from, const Outbid& outbid);
  void on(const Sender& from, const Driving& driving);
  void turn();

 private:
  enum class Step { kIdle, kPreVote, kSealing, kClaiming };

  void consider();
  bool elections_pending() const;
  std::size_t rank() const;
  Duration pace() const;  // Between looks at a changing map.
  Duration stagger() const;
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
  const Detector& detector_;

  Revision revision_;
  RenewalBallot seal_seen_;
  Instant look_at_ = kNever;
  Instant needed_since_ = kNever;
  Instant ripe_since_ = kNever;  // Needed, and with no election left to wait for.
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
