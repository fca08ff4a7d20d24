// Turns the map's changes into updates of a Routing, at a cost that follows the changes and not the cluster's
// size. See journal/decisions/routing-by-changes.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string_view>
#include <tuple>
#include <vector>

#include "cluster/routing.h"
#include "cluster/state/map.h"

namespace quorate::cluster {

class RoutingWriter {
 public:
  // The fields of RoutingHead that change with no change of the map.
  struct Outlook {
    bool isolated = false;
    std::string_view barred;
    std::optional<NodeId> beyond_the_cut;

    friend bool operator==(const Outlook&, const Outlook&) = default;
  };

  explicit RoutingWriter(const Map& map) : map_(map) {}

  // All that has changed since the last call, if anything has. The first call gives everything.
  std::optional<RoutingUpdate> update(const Outlook& outlook);
  const Outlook& outlook() const { return outlook_; }

 private:
  using NodeIndex = Routing::NodeIndex;
  using State = Routing::Shard::State;
  using Place = std::uint16_t;                                          // In Routing::shards.
  using Settings = std::tuple<AckAfter, std::uint64_t, std::uint64_t>;  // With node-timeout and maxmemory.

  struct Node {
    Node(const NodeId& id, const NodeEntry* entry) : id(id), entry(entry) {}

    NodeId id;
    const NodeEntry* entry;  // Null where only a record names it.
    absl::InlinedVector<Place, 2> named_by;
    absl::InlinedVector<Place, 2> eligible_in;
    bool able_voter = false;
    std::optional<Settings> settings;  // If they are compared.
  };
  struct Shard {
    const Record* record = nullptr;
    std::vector<NodeIndex> members;  // Beside the record's in-sync set.
    std::vector<NodeIndex> eligible;
    SlotSet slots;
  };

  bool note(Map::Step step);
  void start_over();
  NodeIndex index_of(const NodeId& id);
  Place place_of(ShardId shard) const;
  void list_members(Place place);
  std::vector<Place> assign_slots();
  void count(Node& node);
  bool settings_are_alike() const;
  RoutingHead describe_head() const;
  Routing::Node describe_node(NodeIndex index) const;
  Routing::Shard describe_shard(Place place) const;
  void choose_contact(Routing::Shard& shard) const;

  const Map& map_;
  std::uint64_t revision_ = 0;  // At the last update, as are the next two.
  std::uint64_t roll_ = 0;
  Outlook outlook_;
  std::size_t able_voters_ = 0;
  std::map<Settings, std::size_t> settings_;  // How many nodes have each.
  std::vector<Node> nodes_;
  std::vector<Shard> shards_;
  absl::flat_hash_map<NodeId, NodeIndex> indices_;
  std::vector<Place> places_;   // By shard number.
  std::vector<Place> wanted_;   // For each node that the map lists, the shard that its entry asks for.
  std::set<Place> troubled_;    // They are not serving, for reasons that any entry or record may change.
  bool slots_at_rest_ = false;  // Each has one claimant, and none is moving.

  // For the next update.
  std::vector<NodeIndex> stale_nodes_;
  std::vector<Place> stale_shards_;
  std::vector<Place> new_records_;
  bool stale_slots_ = false;
};

// All of it at once.
std::shared_ptr<const Routing> make_routing(const Map& map, const RoutingWriter::Outlook& outlook = {});

}  // namespace quorate::cluster
