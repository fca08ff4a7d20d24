// Keeps other nodes' beats, and tells a node that may be behind its own (F2).
#pragma once

#include <map>
#include <vector>

#include "cluster/folder/seal_state.h"
#include "cluster/state/local_map.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

// The nodes that keep this node's beats: those of its shard, and a few more, in other racks if there are any.
// Their number does not grow with the cluster, and an older map gives nearly the same ones.
std::vector<NodeId> beat_keepers(const LocalMap& map);

class BeatLedger {
 public:
  BeatLedger(const LocalMap& map, Outbox& outbox) : map_(map), outbox_(outbox) {}

  void restore(const std::vector<KeptBeat>& kept);
  void on(const Sender& from, const Beat& beat);
  bool unsaved() const { return unsaved_; }
  std::vector<KeptBeat> take_for_save();

 private:
  const LocalMap& map_;
  Outbox& outbox_;
  std::map<NodeId, KeptBeat> kept_;
  bool unsaved_ = false;
};

}  // namespace quorate::cluster
