// Says when a coordinator may send its next round. Rounds are clocked by their answers, so a slower network
// gets fewer and larger ones, and cannot be flooded by them.
#pragma once

#include <deque>
#include <set>

#include "base/ids.h"
#include "cluster/timing.h"

namespace quorate::cluster {

class RoundPacer {
 public:
  explicit RoundPacer(const Timing& timing) : timing_(timing) {}

  Instant next_round_at(std::size_t seats) const;
  std::uint64_t next_number() const { return last_number_ + 1; }
  void sent(std::size_t addressees, Duration expected_round_trip, Instant now);
  void answered(std::uint64_t number, const NodeId& by, Instant now);

  Duration round_trip() const { return round_trip_; }  // Of the latest round, to a third of its addressees.

 private:
  struct Round {
    std::uint64_t number;
    Instant sent_at;
    std::size_t addressees;
    std::set<NodeId> answered;
  };

  const Timing& timing_;
  std::deque<Round> unanswered_;
  std::uint64_t last_number_ = 0;
  Instant sent_at_{};
  Duration round_trip_{};
};

}  // namespace quorate::cluster
