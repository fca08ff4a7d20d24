// Which node serves each slot, as far as the gateway has heard. It is a hint: the nodes refuse what is not
// theirs.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/protocol.h"
#include "base/slots.h"
#include "resp/reply.h"

namespace quorate::gateway {

struct Shard {
  enum class State { kServing, kElecting, kDown };

  // From the form in which nodes send it.
  static std::optional<Shard> parse(const resp::Reply& reply);

  std::int64_t id = 0;
  std::int64_t epoch = 0;
  State state = State::kDown;
  std::string why;
  SlotSet slots;
  Address primary;
  std::vector<Address> replicas;
  std::int64_t recovery = 0;  // The epoch of its latest recovery, which may have lost writes.
  bool loading = false;       // It is down only until a copy has read its disk.
  bool surely_down = false;   // The node that says so is in touch with the voters.

  friend bool operator==(const Shard&, const Shard&) = default;
};

// A node's answer to GATEWAY MAP.
struct FetchedMap {
  static std::optional<FetchedMap> parse(const resp::Reply& reply);

  bool serves_any_slot() const;

  std::string cluster;
  std::vector<Shard> shards;
  std::vector<Address> spares;
  std::uint64_t recovered_ms = 0;
  ProtocolLevel level = 0;  // In force. Release 0.2.1 does not say.
  std::uint64_t replaced = 0;
};

// A shard's place in the map, which it keeps for good.
using ShardIndex = std::uint16_t;
inline constexpr ShardIndex kNoShard = UINT16_MAX;

class ShardMap {
 public:
  // Slots went from one shard to another.
  struct Move {
    ShardIndex from;
    ShardIndex to;

    friend bool operator==(const Move&, const Move&) = default;
  };

  // `seed` spreads the home shards of different gateways.
  explicit ShardMap(std::uint64_t seed) : seed_(seed) {}

  // Each keeps what it knew of a shard if that has a higher epoch.
  void learn(const Shard& shard);
  void learn_all(const std::vector<Shard>& shards, std::vector<Address> spares);
  void learn_replaced(std::uint64_t generation) { replaced_ = std::max(replaced_, generation); }
  // Lets any news of a shard replace what it knows.
  void doubt();

  // Rises with every change.
  std::uint64_t version() const { return version_; }
  // Rises when the whole cluster has been recovered, after which older epochs mean nothing.
  std::uint64_t era() const { return era_; }
  // Changes when the cluster or any shard has been recovered.
  std::uint64_t recoveries() const { return era_ + latest_recovery_; }
  // The generation in which another cluster's data last replaced this cluster's, or zero (B13).
  std::uint64_t replaced() const { return replaced_; }
  std::uint64_t version_of(ShardIndex index) const { return versions_[index]; }
  std::size_t size() const { return shards_.size(); }
  const Shard& operator[](ShardIndex index) const { return shards_[index]; }
  ShardIndex owner(Slot slot) const { return owners_[slot]; }
  const SlotSet& slots_of(ShardIndex index) const { return owned_[index]; }
  // The shards that own a slot.
  const std::vector<ShardIndex>& active() const { return active_; }
  // All that it has seen, oldest first.
  const std::vector<Move>& moves() const { return moves_; }
  // Every slot that it had is known to be another's.
  bool retired(ShardIndex index) const;
  // Some slots have left it, and their next owner is not known yet.
  bool has_slots_in_transit(ShardIndex index) const { return in_transit_from_[index]; }
  // The shard for commands that any can run. It changes only when it fails.
  ShardIndex home() const { return home_; }
  void move_home(ShardIndex index) {
    home_ = index;
    ++version_;
  }
  // It has had a whole map.
  bool known() const { return known_; }
  std::vector<Address> nodes() const;  // Also those that have no slots at present.

 private:
  bool merge(const Shard& shard);
  bool dissolve_unlisted(const std::vector<Shard>& listed);
  void derive();
  void note_moves();

  const std::uint64_t seed_;
  std::vector<Shard> shards_;
  std::vector<std::uint64_t> versions_;
  std::vector<bool> listed_;  // By shard: it still exists, as far as is known.
  std::vector<Address> spares_;
  std::vector<ShardIndex> owners_ = std::vector<ShardIndex>(kSlotCount, kNoShard);
  std::vector<ShardIndex> last_owners_ = owners_;  // A slot that moves may have no owner for a moment.
  std::vector<SlotSet> owned_;                     // By shard.
  std::vector<bool> in_transit_from_;              // By shard.
  std::vector<Move> moves_;
  std::vector<ShardIndex> active_;
  ShardIndex home_ = kNoShard;
  std::uint64_t version_ = 1;
  std::uint64_t era_ = 0;
  std::int64_t latest_recovery_ = 0;
  std::uint64_t replaced_ = 0;
  bool known_ = false;
};

}  // namespace quorate::gateway
