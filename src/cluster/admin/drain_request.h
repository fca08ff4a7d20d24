// One DRAIN request. It repeats the order, and calls the drain or its end done only by what the nodes
// concerned have said since the request came. This node's map may be old, as after a cut or a freeze.
#pragma once

#include <optional>

#include "cluster/admin/json.h"
#include "cluster/admin/muster.h"
#include "cluster/healing/placement.h"

namespace quorate::cluster {

class DrainRequest {
 public:
  // Throws Refused for a bad request, and so does turn().
  DrainRequest(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox, Learner& learner,
               std::uint64_t nonce, Json request);

  void on(const Sender& from, const PreVoteReply& answer) { muster_.on(from, answer); }
  // The answer, once there is one. `isolated`: this node hears from no other.
  std::optional<Json> turn(bool isolated);

 private:
  Group targets() const;
  void require_enough_left(const Group& targets) const;
  bool is_done_with(const NodeEntry& node) const;
  std::vector<NodeId> witnesses() const;
  bool map_is_current() const;
  bool has_word_of(const NodeEntry& node) const;
  Json answer(bool isolated) const;

  const LocalMap& map_;
  Timers& timers_;
  const Json request_;
  const bool undo_;
  const Instant until_;
  Muster muster_;
  bool asks_ = false;  // There is an end to confirm.
};

}  // namespace quorate::cluster
