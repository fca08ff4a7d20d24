// Classic PUBLISH while protocol level 2 is in force, and the end of that. This folder serves only a cluster
// that is being upgraded from release 0.2.1.
//
// The two levels' messages do not meet, and nodes hear of level 3 at different moments. So a node that leaves
// level 2 closes its own subscribers, and has those at level 3 closed for each lane in which it has published
// (P5).
#pragma once

#include "commands/executor.h"
#include "node/messages/second_level/broadcaster.h"

namespace quorate::node {

class SecondLevel final : LinkUser {
 public:
  SecondLevel(Links& links, commands::Executor& executor, Stats& stats,
              Broadcaster::SeemedDeadSince seemed_dead_since);

  // Level 2 is in force.
  void update(const cluster::Routing& routing);
  // Level 3 is.
  void end();
  // Returns when it is next due.
  Instant tick(Instant now);

  Broadcaster* broadcaster() const { return broadcaster_.get(); }
  bool has_heard_of_rise() const { return broadcaster_ && broadcaster_->has_heard_of_rise(); }
  // Those whose subscribers at level 3 may have missed a message of level 2, since the last call.
  commands::Lanes take_lost_lanes() { return std::exchange(lost_lanes_, 0); }
  // Calls it once the hubs know of all subscriptions, or have been silent for a while.
  void await_settling(std::function<void()> settled);

 private:
  std::size_t on_link_input(LinkId link, std::string_view bytes) override;
  void on_link_closed(LinkId /*link*/) override {}
  void stop_awaiting(Instant until);

  Links& links_;
  commands::Executor& executor_;
  Stats& stats_;
  const Broadcaster::SeemedDeadSince seemed_dead_since_;
  std::unique_ptr<Broadcaster> broadcaster_;
  bool ended_ = false;
  commands::Lanes lost_lanes_ = 0;
  std::deque<std::pair<Instant, std::function<void()>>> awaiting_;
};

}  // namespace quorate::node
