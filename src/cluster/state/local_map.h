// The map, with the questions that depend on which node is asking.
#pragma once

#include <optional>
#include <vector>

#include <string_view>

#include "cluster/state/map.h"

namespace quorate::cluster {

inline constexpr std::string_view kWhyLeftOut =
    "quorate recover has made a new cluster without this node; stop it and keep its folder. To go back "
    "instead, stop the new cluster's nodes, move their folders aside, and run quorate recover at this node";
inline constexpr std::string_view kWhyTwin =
    "another process is using this node's id, so this one takes no part; stop it, and empty whichever folder "
    "is the copy";
inline constexpr std::string_view kWhyOlderLevel =
    "other nodes of this cluster run below protocol level 4, the lowest that this release speaks, so this "
    "node "
    "takes no part; run release 0.3.1 on it until quorate status gives level 4";

class LocalMap : public Map {
 public:
  explicit LocalMap(const NodeEntry& self);

  const NodeId id;
  const RunId run;              // For a moment, self() may show news of another run with this id.
  std::optional<ShardId> home;  // The shard that this node holds or is joining.
  std::string_view why_barred;  // One of those above.

  bool barred() const { return !why_barred.empty(); }          // This node neither serves nor votes.
  bool left_out() const { return why_barred == kWhyLeftOut; }  // This bar outlasts a restart.
  const Record* home_record() const { return home ? record(*home) : nullptr; }
  const Record* led_record() const;  // The same, if it makes this node's copy the primary.
  bool leading() const { return led_record() != nullptr; }
  Tenure led_tenure() const { return leading() ? led_record()->tenure : Tenure(); }
  std::vector<NodeId> shard_peers() const;  // The other nodes in this one's record.
  // The node that plans healing: the first seated run that is staying. To be seated it has learned all that
  // was chosen before its roll, so it never plans from an old disk's map.
  const NodeEntry* rebalancer() const;
  // Most of the roll is leaving, no more than half of the copies stay, and some node has yet to hand over.
  bool cluster_stopping() const;
  std::size_t seats() const { return roll().seats.size(); }
};

}  // namespace quorate::cluster
