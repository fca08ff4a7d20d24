// The nodes that did not answer a recovery's roll call. The survivors cannot tell whether those are
// destroyed, stopped or only cut off, and cannot fence them. So wherever they could go on as a second side, a
// recovery needs the operator's word that they are gone (models/two_sides.pml).
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/state/map.h"

namespace quorate::cluster {

class SilentNodes {
 public:
  using Nodes = std::vector<const NodeEntry*>;

  // `gone` has the hosts, addresses and ids that the operator has named. All three arguments must outlive
  // this.
  SilentNodes(const Map& map, const std::set<NodeId>& present, std::span<const std::string> gone)
      : map_(map), present_(present), gone_(gone) {}

  // Any of them may be a voter of a later roll, so each could belong to a side.
  Nodes side_of_cluster() const;
  // A primary answers nothing without every in-sync copy (S1), so this is empty once one of them has ended.
  Nodes side_of_shard(const Record& record) const;
  std::vector<CopyId> ended_copies(const Record& record) const;  // In fact, or by the operator's word.

  // What the operator must name: each node's host or, if another node answers there, its address.
  std::vector<std::string> names_of(const Nodes& side) const;
  // Empty if the operator has named all of `side`. Otherwise it says what to do.
  std::string refusal(const Nodes& side) const;

 private:
  bool has_ended(const Member& member) const;
  bool is_named(const NodeEntry& node) const;

  const Map& map_;
  const std::set<NodeId>& present_;
  std::span<const std::string> gone_;
};

}  // namespace quorate::cluster
