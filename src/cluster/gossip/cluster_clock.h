// Keeps this node's estimate of the cluster's time, which is the median of the hosts' wall clocks. It asks
// half of the hosts now and then, and all of them if any disagrees. No vote rests on it.
// Times are offsets from this node's monotonic clock. See journal/bugs/clocks/wrong-clock.md.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/runtime/event_log.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/state/median_clock.h"
#include "cluster/state/saved_time.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class ClusterClock {
 public:
  ClusterClock(const LocalMap& map, Timers& timers, Outbox& outbox, EventLog& log, const SavedTime& saved);

  // It asks and answers nothing until it has been told the machine's clock.
  void set_wall(Duration wall);
  void on(const Sender& from, const AskTime& question);
  void on(const Sender& from, const TellTime& answer);
  void turn();
  // An operator says that this machine's clock is right. Only while no other host is alive.
  void trust_wall();
  // The label that this node's host had in its last run.
  void set_former_host(std::string host) { former_host_ = std::move(host); }

  std::optional<Duration> estimate() const { return estimate_; }
  // Where the cluster's time lies, by the last poll that most hosts answered. Its round trips set the width.
  std::optional<TimeBounds> bounds() const;
  std::optional<Duration> wall() const { return wall_; }
  std::optional<std::int64_t> passed_us() const { return passed_us_; }
  // Half of the hosts, a peer, an earlier run in this boot or an operator has vouched for it.
  bool confirmed() const { return confirmed_; }
  // False once the node may lead by a clock that nothing has checked, until something does.
  bool known() const { return (!guessing_ || confirmed_ || was_checked_) && (!uncheckable_ || trusted()); }
  bool is_own() const { return own_clock_; }  // See SavedTime::own_clock.
  // One wrong clock cannot have misled it, or no other is left to ask.
  bool trusted() const { return !wall_ || checked_ || (no_one_to_ask_ && unheard_neighbours_.empty()); }
  // A node whose check has failed leads too, and refuses deadlines.
  bool lets_lead() const { return trusted() || uncheckable_; }
  bool disputed() const { return !trusted() && disputed_; }  // By the hosts that answer now.
  std::optional<Vitals::Problem> problem() const;            // It is not known, or answers come too late.

 private:
  static constexpr Duration kShortestWait = 100ms;
  static constexpr Duration kLongestWait = 10s;
  static constexpr Duration kLongestWaitUnchecked = 1s;
  static constexpr Duration kSlowestAnswer = 500ms;
  static constexpr Duration kSlowestNetwork = 2s;  // Beyond that, no reading is good to a second.
  static constexpr std::size_t kAskedFirst = 3;
  static constexpr std::size_t kMostHosts = 65;  // Beyond that, a random sample stands for all.

  std::string clock_of(const NodeEntry& node) const;
  std::size_t count_live_nodes() const;
  void poll_soon();
  void begin_poll();
  void ask(std::size_t count);
  void ask_neighbours();
  void go_on_alone();
  void weigh();

  const LocalMap& map_;
  Timers& timers_;
  Outbox& outbox_;
  EventLog& log_;
  Random random_{map_.run.value};
  std::optional<std::int64_t> passed_us_;
  std::optional<Duration> passed_;
  std::optional<Duration> carried_;  // From an earlier run, by the machine's uptime.
  std::optional<Duration> wall_;
  std::optional<Duration> estimate_;
  std::optional<TimeBounds> bounds_;
  Instant bounded_at_{};
  bool own_clock_ = false;
  bool guessing_ = false;
  bool uncheckable_ = false;  // The live hosts have disagreed, or have answered too late.
  std::optional<std::string> former_host_;
  bool confirmed_ = false;
  bool checked_ = false;
  bool was_checked_ = false;
  bool disputed_ = false;
  bool answers_late_ = false;
  bool noted_dispute_ = false;
  ClusterId cluster_;
  std::set<NodeId> heard_neighbours_;  // Those on this host that did not know the time either.
  std::vector<std::pair<Sender, AskTime>> questions_;

  // The latest poll.
  Duration known_{};  // The estimate as it began.
  Duration polled_wall_{};
  bool one_host_ = false;
  bool no_one_to_ask_ = false;
  std::size_t hosts_ = 1;
  std::size_t live_hosts_ = 1;
  std::size_t live_nodes_ = 0;
  std::vector<NodeId> unasked_;
  std::vector<NodeId> unheard_neighbours_;
  std::map<std::string, Duration> readings_;  // Of the other hosts.
  std::map<std::string, TimeBounds> reading_bounds_;
  Revision revision_;
  Instant next_poll_{};
  Duration wait_ = kShortestWait;
};

}  // namespace quorate::cluster
