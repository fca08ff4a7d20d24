// Decides whose messages this node takes: those of its own cluster, at a protocol level that both can speak.
// It answers the others' probes, so that a newcomer finds its cluster and a stranger learns that it is one.
#pragma once

#include <span>

#include "cluster/gossip/learner.h"
#include "cluster/runtime/event_log.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class PeerFilter {
 public:
  PeerFilter(const LocalMap& map, const Timing& timing, const Timers& timers, Outbox& outbox,
             Learner& learner, EventLog& log, std::span<const Address> seeds)
      : map_(map),
        timing_(timing),
        timers_(timers),
        outbox_(outbox),
        learner_(learner),
        log_(log),
        has_seeds_(!seeds.empty()) {}

  // Whether to take the message. A node that is in no cluster joins the first that addresses it by its id.
  // A cluster learns that id only from CREATE, or when the node probes one of its own seeds (D4).
  bool admit(const Sender& from, std::uint64_t addressee, const Message& message);
  // True if the sender cannot speak the lowest level, or its cluster does not yet. If that is this node's
  // cluster, this node is barred.
  bool refuse_older_level(const Sender& from);
  std::uint64_t refused() const { return refused_; }

 private:
  bool meet_other_side(const Sender& from, std::uint64_t addressee, const Message& message);
  bool answer_former_node(const Sender& from, std::uint64_t addressee);
  void suggest_seed(const Sender& from);
  void refuse(const Sender& from, std::string_view why);

  const LocalMap& map_;
  const Timing& timing_;
  const Timers& timers_;
  Outbox& outbox_;
  Learner& learner_;
  EventLog& log_;
  const bool has_seeds_;
  const Instant started_ = timers_.now();
  std::uint64_t refused_ = 0;
  Instant next_log_{};
};

}  // namespace quorate::cluster
