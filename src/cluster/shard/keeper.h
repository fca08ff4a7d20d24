// Keeps the record of this node's shard: decides when to hold a ballot on it, and what to claim.
//
// It remembers no plan. Whether to begin is judged against the last chosen record, and what to claim is
// judged afresh against the record that the voters return.
#pragma once

#include <optional>

#include "cluster/bus/detector.h"
#include "cluster/context.h"
#include "cluster/shard/changes.h"
#include "cluster/shard/holds.h"
#include "cluster/shard/home.h"
#include "cluster/shard/requests.h"
#include "cluster/voting/ballot.h"

namespace quorate::cluster {

class Keeper {
 public:
  Keeper(Context& context, Ballot& ballot, Home& home, Detector& detector, Herald& herald)
      : holds(context),
        requests(context),
        context_(context),
        ballot_(ballot),
        home_(home),
        detector_(detector),
        herald_(herald) {}

  Holds holds;
  Requests requests;

  void on(const Sender& from, const Succeed& succeed);
  void on(const Sender& from, const YieldRequest& request);
  void on(const Sender&, const Yielded& yielded) { yielded_ = std::max(yielded_, yielded.epoch); }
  void on(const Sender& from, const Revive& revive);
  void on(const Sender& from, const Standing& standing);

  // Call before Home::turn, so that the View of a chosen record leaves in the same turn.
  void finish_ballot();
  void turn();

 private:
  // An invitation to take over from one tenure.
  struct Invitation {
    Tenure tenure;
    Instant until{};
  };

  bool invited(const Invitation& invitation, const Record& record);
  std::optional<Change> change_to(const Record* base, Epoch epoch);
  bool my_turn_to_stand(const Record& record);
  bool should_settle();
  bool expects_change();
  void announce_standing(const Record& record);
  void consider_ballot();
  void decide();
  bool prepared_to_claim(Change& change, const Record* base);
  void offer_hand_over(const Record& record);

  Context& context_;
  Ballot& ballot_;
  Home& home_;
  Detector& detector_;
  Herald& herald_;
  std::vector<Event> events_;  // Of the claim that is out.
  bool wants_mark_ = false;
  Epoch lonely_in_;
  Instant lonely_since_{};
  Revision revision_;

  Tenure vacant_;  // The tenure whose primary is to be replaced.
  Instant vacant_since_{};
  Instant rival_seen_{};
  Instant next_standing_{};
  Backoff settle_timer_;

  bool only_settling_ = false;
  bool early_ = false;  // The ballot began before its cause was certain.

  Invitation succeed_;
  Invitation revive_;
  Epoch yielded_;
  Instant next_yield_request_{};
  Instant next_offer_{};
};

}  // namespace quorate::cluster
