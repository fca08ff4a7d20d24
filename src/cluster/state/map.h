// One node's knowledge of the cluster. Every part only moves forward, so maps converge in any order of news.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <span>
#include <vector>

#include "cluster/state/labels.h"
#include "cluster/state/node_entry.h"
#include "cluster/state/record.h"
#include "cluster/state/roll.h"

namespace quorate::cluster {

// The layout that the last RESHARD asked for. A shard that it leaves out is to retire.
struct Goal {
  struct Share {
    ShardId shard;
    SlotSet slots;

    QUORATE_FIELDS(shard, slots)
    static constexpr std::size_t kFormat1Fields = 2;
    bool valid() const { return shard.value < kMaxShards; }
  };
  std::uint64_t version = 0;  // Zero if there has been none.
  std::vector<Share> shares;

  bool has(ShardId shard) const { return std::ranges::find(shares, shard, &Share::shard) != shares.end(); }

  QUORATE_FIELDS(version, shares)
  static constexpr std::size_t kFormat1Fields = 2;
};

std::uint64_t key_of(const NodeId& id);             // A short name for a node. Never zero.
std::uint64_t fingerprint(const NodeEntry& entry);  // Of its id and age.

// Pointers to entries and records stay valid for the map's life, though what they point to changes. The place
// of a purged tombstone goes to another node.
class Map {
  struct Lookup {
    const std::deque<NodeEntry>* store;
    const NodeEntry& operator()(std::uint32_t place) const { return (*store)[place]; }
  };
  using Entries = std::ranges::transform_view<std::span<const std::uint32_t>, Lookup>;

 public:
  // The entry of a forgotten node keeps old news from bringing it back. Every map keeps the same latest few.
  static constexpr std::size_t kTombstonesKept = 256;

  ClusterId cluster;
  // This node's setting. Its operator vouches that no disk is rolled back, so trusted logs need not be
  // compared with those of silent copies (F4).
  bool restart_without_silent = false;
  // In a cluster that has been recovered: a ballot number that a right clock has surely passed, and whether
  // the slow clock is beyond that (D6). Neither is gossiped.
  std::uint64_t sure_number = 0;
  bool clock_is_beyond_proof = false;

  bool formed() const { return roll_.number != 0; }
  const Roll& roll() const { return roll_; }
  const Goal& goal() const { return goal_; }
  unsigned copies() const { return roll_.replicas + 1; }
  unsigned min_copies() const { return min_copies_for(roll_.replicas); }

  const NodeEntry& self() const { return store_.front(); }
  // This node, then the others that are not forgotten.
  auto nodes() const { return Entries(std::span(listed_).first(population_), Lookup{&store_}); }
  auto tombstones() const { return Entries(std::span(listed_).subspan(population_), Lookup{&store_}); }
  auto entries() const { return Entries(listed_, Lookup{&store_}); }  // Both.
  const NodeEntry* node(const NodeId& id) const;
  const NodeEntry* node_of(RunId run) const;  // If that is its latest run.
  std::string name(const NodeId& id) const;
  // The entries spell each label in one way, which another map may not. So pass any other label through
  // these.
  std::string zone_named(std::string_view label) const { return zones_.of(label); }
  std::string rack_named(std::string_view label) const { return racks_.of(label); }
  std::string host_named(std::string_view label) const { return hosts_.of(label); }
  NodeEntry tombstone_for(const NodeEntry& entry) const;

  // Chosen records only.
  const Record* record(ShardId shard) const;
  Epoch epoch(ShardId shard) const;
  // A later record that the roll began with, and that may be chosen.
  const Record* in_doubt(ShardId shard) const;
  auto records() const {
    return records_ | std::views::filter([](const Record& record) { return bool(record.epoch); });
  }
  auto active_records() const {
    return records_ | std::views::filter([](const Record& record) { return !record.retired(); });
  }
  std::size_t shard_limit() const { return records_.size(); }          // Above every shard number in use.
  const std::set<ShardId>& own_shards() const { return own_shards_; }  // Those whose records name this node.
  const std::set<ShardId>& sources() const { return sources_; }        // The shards with an outgoing move.
  std::uint64_t top_ballot_number() const;  // Of the records, the roll and this node's own log.
  Epoch top_epoch() const { return top_epoch_; }

  // The copy's node is FAIL, or has since said that it holds another copy.
  bool gone(const Member& member) const;
  const Record* recorded(const NodeId& node) const;    // A record that names any copy of the node.
  bool was_led_from_here(const Record& record) const;  // From this node's address, now or earlier.
  std::size_t live_copies(const Record& record) const;
  // Some node has exposed a tenure of the shard, and no recovery has followed (F6).
  bool is_exposed(const Record& record) const;
  // In force. A roll that an older release stored keeps its lower level until the next renewal.
  ProtocolLevel level() const { return std::max(roll_.level, kLowestProtocolLevel); }
  ProtocolLevel common_level() const;  // That, or a higher one that every node knows, failed ones too.
  bool holds(const Roll& roll) const;  // It has the records that the roll's floors stand for.

  std::uint64_t digest() const { return digest_; }  // Of all but the roll.
  // As its last probe said. That is no news for gossip, which would only add to the work of a starved
  // cluster.
  bool is_starved(const NodeEntry& entry) const;
  void note_starved(const NodeId& id, RunId run, bool starved);

  std::uint64_t revision() const { return revision_; }  // Rises with every change.

  // Calls `visit(entry, key_of(entry.id), fingerprint(entry))` for each of entries(), and reads none of them.
  void visit_fingerprints(const auto& visit) const {
    for (const std::uint32_t place : listed_)
      visit(store_[place], prints_[place].first, prints_[place].second);
  }

  // One step of the revision. A change of the roll or the goal names neither an entry nor a record.
  struct Step {
    const NodeEntry* entry = nullptr;
    const Record* record = nullptr;
    bool reshapes = false;  // Entries came, went or were spelled anew, or the roll was dropped.
  };
  // Nothing if they are too many to be remembered. The span lasts until the next change.
  std::optional<std::span<const Step>> steps_since(std::uint64_t revision) const;

  // Each returns whether this was news.
  bool merge(const NodeEntry& entry);
  bool merge(const Record& record);
  bool merge(const Goal& goal);
  bool merge(Roll roll);  // Refused unless the map holds() it (S12).

  // Notes that a message came from this run itself. That is neither saved nor passed on.
  void note_heard(const NodeId& id, RunId run);
  bool has_heard(const NodeEntry& entry) const;
  // Since the last cold renewal. What it said before may be as stale as the records.
  bool has_heard_afresh(const NodeEntry& entry) const;

  void overwrite(const NodeEntry& entry);
  void drop_roll();

 private:
  void note(Step step);
  void relist(std::uint32_t place, bool buried);
  void respell(NodeEntry& entry);
  void purge_tombstones();

  std::deque<NodeEntry> store_;
  std::vector<std::uint32_t> listed_;  // Places in `store_`, as are the next three.
  std::vector<std::uint32_t> vacant_;
  absl::flat_hash_map<NodeId, std::uint32_t> index_;
  absl::flat_hash_map<std::uint64_t, std::uint32_t> by_run_;
  Spellings zones_;
  Spellings racks_;
  Spellings hosts_;
  std::vector<std::pair<RunId, std::uint64_t>> heard_;  // By place, with the cold floor at that time.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> prints_;  // By place.
  std::size_t population_ = 0;                                   // The rest of `listed_` are tombstones.
  std::deque<Record> records_;                                   // By shard. A zero epoch marks a gap.
  std::set<ShardId> own_shards_;
  std::set<ShardId> sources_;
  std::map<ShardId, Tenure> exposed_;  // The latest that any entry has named.
  Roll roll_;
  Goal goal_;
  Epoch top_epoch_;
  std::uint64_t digest_ = 0;
  std::uint64_t revision_ = 0;
  std::map<NodeId, RunId> starved_;
  std::vector<Step> steps_;  // The latest, at least as many as there are entries.
};

}  // namespace quorate::cluster
