// Takes administration requests (docs/dev/admin-api.md), and answers each at once or when its work is done.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/admin/departure.h"
#include "cluster/admin/drain_request.h"
#include "cluster/admin/fleet.h"
#include "cluster/admin/founding.h"
#include "cluster/admin/readiness.h"
#include "cluster/admin/recovery.h"
#include "cluster/gossip/gossip.h"
#include "cluster/runtime/event_log.h"
#include "cluster/runtime/timers.h"
#include "cluster/shard/assignment.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class AdminApi {
 public:
  AdminApi(const LocalMap& map, const Timing& timing, Timers& timers, Random& random, Outbox& outbox,
           Learner& learner, const EventLog& log, AcceptorStore& store, Gossip& gossip,
           const Assignment& assignment, const Readiness& readiness, Departure& departure, Recovery& recovery,
           FleetVerbs& fleet)
      : map_(map),
        timing_(timing),
        timers_(timers),
        random_(random),
        outbox_(outbox),
        learner_(learner),
        log_(log),
        store_(store),
        gossip_(gossip),
        assignment_(assignment),
        readiness_(readiness),
        departure_(departure),
        recovery_(recovery),
        fleet_(fleet) {}

  void request(RequestId id, std::string_view verb, std::string_view json);

  void on(const Sender& from, const PreVoteReply& present);
  void on(const Sender& from, const PreVote& call) { recovery_.on(from, call); }
  void on(const Sender& from, const MapSaved& saved) { founding_.on(from, saved); }
  void turn();
  std::vector<Answer> take_answers() { return std::exchange(answers_, {}); }

 private:
  // Called each turn until it returns the answer, or throws.
  using Work = std::function<std::optional<std::string>()>;
  struct Open {
    RequestId id;
    std::string verb;
    std::string json;
    Work work;
  };

  bool isolated() const;
  Work start(const std::string& verb, const std::string& json);
  Work start_create(const Json& request);
  Work start_status();
  Work start_reshard(const Json& request);
  Work start_drain(const Json& request);
  Work start_failover();
  bool finish(Open& open);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Random& random_;
  Outbox& outbox_;
  Learner& learner_;
  const EventLog& log_;
  AcceptorStore& store_;
  Gossip& gossip_;
  const Assignment& assignment_;
  const Readiness& readiness_;
  Departure& departure_;
  Recovery& recovery_;
  FleetVerbs& fleet_;
  RollCall voters_{map_, timing_, timers_, random_, outbox_, RollCall::Scope::kMajority};
  Founding founding_{map_, timing_, timers_, outbox_, store_};
  std::vector<Open> open_;
  std::vector<std::weak_ptr<DrainRequest>> drains_;  // Each lives as long as its work.
  std::vector<Answer> answers_;
};

}  // namespace quorate::cluster
