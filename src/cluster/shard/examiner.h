// Replaces a primary that is sick, and not merely busy. A primary whose rounds are all late cannot tell which
// it is, so it asks its first candidate. That compares its own path to the primary with its path to another
// replica, on the bus, which a busy data thread does not slow. A gap in the stream makes the candidate begin
// at once, since a request may be slow to come.
#pragma once

#include <map>
#include <optional>

#include "cluster/detection/path_test.h"
#include "cluster/detection/processor_share.h"
#include "cluster/shard/follower_check.h"
#include "cluster/shard/shard_controller.h"

namespace quorate::cluster {

class Examiner {
 public:
  Examiner(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox, HostBudget& budget,
           const Truce& truce, const ProcessorShare& processor, const Learner& learner,
           PendingChanges& pending, ShardController& controller, FollowerCheck& follower_check)
      : map_(map),
        timing_(timing),
        timers_(timers),
        outbox_(outbox),
        budget_(budget),
        truce_(truce),
        processor_(processor),
        learner_(learner),
        pending_(pending),
        controller_(controller),
        follower_check_(follower_check) {}

  void on(const replication::Quiet& quiet);
  void on(const replication::Heard& heard) { quiet_.erase(heard.node); }

  // In the primary.
  void on(const replication::Sluggish& sluggish);
  void on(const replication::Surging&);
  void on(const Sender& from, const StepDown& request);
  // In the candidate.
  void on(const Sender& from, const Examine& examine);
  void on(const Sender& from, const Echo& echo);

  // Call before ShardController::turn.
  void turn();

 private:
  struct Examination {
    Tenure tenure;
    std::optional<replication::Symptom> symptom;  // None unless the primary has asked for it.
    std::array<NodeId, 2> ends;                   // By PathTest::Path.
    PathTest test;
    Instant began;
    Instant next_echo;
    bool convicted = false;  // Then it only waits for the last answers.
  };

  bool calm() const;
  bool quiet_since(const NodeId& node, Instant since, Duration at_least = {}) const;
  void heed_own_losses();
  void repeat_request();
  void begin(const Record& record);
  void convict(Tenure tenure, Sidelined why, Duration patience);
  void replace_starved_primary();
  void press_overdue_relief();
  // Each is false once the examination is over.
  bool examine(Examination& examination);
  bool put_off(Examination& examination);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  HostBudget& budget_;
  const Truce& truce_;
  const ProcessorShare& processor_;
  const Learner& learner_;
  PendingChanges& pending_;
  ShardController& controller_;
  FollowerCheck& follower_check_;
  struct Silence {
    Instant reported;
    Duration length;
  };
  std::map<NodeId, Silence> quiet_;

  Examine request_;
  unsigned repeats_left_ = 0;
  Instant repeat_at_{};
  Instant surging_until_{};

  std::optional<Examination> examination_;
  std::uint32_t examinations_ = 0;
  Examine last_examined_;
  Instant requested_at_{};
  Tenure convicted_;
  Instant convicted_at_{};
  Backoff presses_;
  Instant next_bid_{};  // For a starved primary's place.
};

}  // namespace quorate::cluster
