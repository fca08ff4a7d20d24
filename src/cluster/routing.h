// What the data thread needs of the map, to redirect clients and to answer CLUSTER SLOTS, SHARDS, NODES and
// INFO. That thread owns it, and the agent sends it only what has changed.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/protocol.h"
#include "base/slots.h"

namespace quorate::cluster {

struct RoutingUpdate;

// What holds for the cluster as a whole, or for this node's view of it.
struct RoutingHead {
  ClusterId cluster;  // Zero until the node is in a cluster. Until then it lists itself alone, and no shard.
  std::uint64_t recovered_ms = 0;  // As in ClusterSide.
  // The sum of the tenures that each shard's latest recovery began, with those of retired shards.
  std::uint64_t recoveries = 0;
  Epoch current_epoch;
  ProtocolLevel level = kLowestProtocolLevel;
  bool isolated = false;        // This node has long heard from no other, so all of this may be old.
  bool too_few_voters = false;  // Most have failed or restarted, so no election can end.
  std::string_view barred;      // If this node takes part in nothing, words for the error.
  // A voter that this node, a lone primary, has long asked in vain.
  std::optional<NodeId> beyond_the_cut;
  std::vector<std::string> differing_settings;
  SlotSet led_from_here;   // Those that the shards have or had which were ever led from this node's address.
  SlotSet led_for_others;  // The same, of the shards other than this node's.

  friend bool operator==(const RoutingHead&, const RoutingHead&) = default;
};

struct Routing : RoutingHead {
  using NodeIndex = std::uint32_t;  // Into `nodes`.
  static constexpr std::uint16_t kNoShard = 0xffff;

  struct Node {
    NodeId id;
    Address address;
    std::string host;
    std::string rack;
    bool failed = false;
    bool in_sync = false;                // False for a spare, and for a copy that is catching up.
    std::optional<std::uint16_t> shard;  // Into `shards`: the one that it holds or is joining.
    std::uint16_t stand_in_port = 0;     // If it has told of one.
    std::string_view slow;               // If it is out of sync for being slow, the name of its symptom.
    // Into `shards`: the one whose record names it as in sync or eligible, even if it has failed or
    // restarted.
    std::optional<std::uint16_t> may_lead;

    friend bool operator==(const Node&, const Node&) = default;
  };

  struct Shard {
    ShardId id;
    Epoch epoch;
    SlotSet slots;
    NodeIndex primary = 0;            // As the record says, dead or alive.
    std::vector<NodeIndex> replicas;  // In sync, and not known to be dead.
    // The node to name in CLUSTER SLOTS and MOVED: the primary, or a live stand-in once that is known to be
    // dead. A node that finds itself named here, but does not serve the slot, must refuse and not redirect.
    NodeIndex contact = 0;
    enum class State : std::uint8_t {
      kServing,
      kElecting,  // The primary is dead and a live in-sync copy is about to take over.
      kDown,      // No copy can take over at present; `why` has words for the error.
    };
    State state = State::kServing;
    std::string why;
    bool loading = false;  // One of its copies is reading its disk.
    Tenure tenure;
    Tenure recovery;      // That an operator's latest recovery began, or zero.
    SlotSet had;          // As in the Record.
    bool logged = false;  // Its record names a logger.

    // Its contact holds none of its data.
    bool has_stand_in() const { return contact != primary && replicas.empty(); }
    friend bool operator==(const Shard&, const Shard&) = default;
  };

  NodeIndex self = 0;
  std::vector<Node> nodes;
  std::vector<Shard> shards;
  std::vector<std::uint16_t> owners = std::vector(kSlotCount, kNoShard);  // Into `shards`.
  // The shards that the last update described, unless it described all. None has gone, and all the others
  // serve.
  std::optional<std::vector<std::uint16_t>> updated;

  const Shard* owner(Slot slot) const { return owners[slot] == kNoShard ? nullptr : &shards[owners[slot]]; }
  const Shard* shard(ShardId id) const {
    const auto found = std::ranges::find(shards, id, &Shard::id);
    return found == shards.end() ? nullptr : &*found;
  }
  // `recoveries`, unless it may leave out the one that began this tenure, or counts one that has ended it.
  std::optional<std::uint64_t> recoveries_in(ShardId id, Tenure tenure) const {
    const Shard* const own = shard(id);
    const bool fits = own != nullptr && own->epoch.value >= tenure.value && own->tenure <= tenure;
    return fits ? std::optional(recoveries) : std::nullopt;
  }
  std::vector<const Shard*> updated_shards() const;
  void apply(RoutingUpdate update);
  friend bool operator==(const Routing&, const Routing&) = default;
};

// Updates must be applied in order, and none left out.
struct RoutingUpdate {
  RoutingHead head;
  std::size_t node_count = 0;
  std::size_t shard_count = 0;
  std::vector<std::pair<Routing::NodeIndex, Routing::Node>> nodes;
  std::vector<std::pair<std::uint16_t, Routing::Shard>> shards;  // With every one that is not serving.
  std::vector<std::uint16_t> owners;                             // Empty if they are as before.
};

}  // namespace quorate::cluster
