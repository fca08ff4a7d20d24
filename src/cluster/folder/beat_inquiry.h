// Asks other nodes for the last beat that they have of this one, and says when enough have answered (F3).
// That is all of its keepers, or else a majority of the voters and then a short wait for the keepers.
#pragma once

#include <set>

#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class BeatInquiry {
 public:
  BeatInquiry(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox,
              Duration restart_wait)
      : map_(map), timing_(timing), timers_(timers), outbox_(outbox), restart_wait_(restart_wait) {}

  void answered(const NodeId& node) { news_ |= answered_.insert(node).second; }
  void asked_by(const NodeId& node);  // It has just started, so it may have missed the question.
  void begin_again();
  void ask_new_keepers();                  // If the map has gained any since all the known ones answered.
  void forgo() { stage_ = Stage::kOver; }  // No node can have a beat of this one.
  void turn();

  bool has_verdict() const { return stage_ >= Stage::kWaiting; }
  bool wait_is_over() const { return stage_ == Stage::kOver; }
  bool awaits(const NodeId& keeper) const { return !wait_is_over() && !answered_.contains(keeper); }

 private:
  enum class Stage { kNotBegun, kAsking, kLastCall, kWaiting, kOver };

  std::vector<NodeId> silent_keepers() const;
  std::vector<NodeId> silent_voters() const;
  void ask_afresh(Stage stage);
  void count_answers();

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  const Duration restart_wait_;
  Stage stage_ = Stage::kNotBegun;
  std::set<NodeId> answered_;
  std::set<NodeId> returned_;  // Those that were asked because they asked.
  bool news_ = false;
  bool ran_out_ = false;
  std::size_t all_answered_among_ = 0;  // How many entries the map had then. Zero if the wait ran out.
  Instant stage_began_{};
  Backoff timer_;
};

}  // namespace quorate::cluster
