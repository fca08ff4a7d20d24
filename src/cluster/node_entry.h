// What the cluster knows of one node.
#pragma once

#include <xxhash.h>

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/address.h"
#include "base/codec.h"
#include "base/ids.h"
#include "cluster/record.h"
#include "replication/control.h"

namespace quorate::cluster {

inline constexpr std::size_t kMaxNodes = 4096;
inline constexpr std::size_t kMaxLabel = 255;  // For an address's host, and for host and rack labels.
inline constexpr std::size_t kMaxRemnants = 16;

// Whole data that is following no primary.
struct Holding {
  ShardId shard;
  Position position;
  std::vector<replication::Remnant> remnants;

  QUORATE_FIELDS(shard, position, remnants)
  bool valid() const { return shard.value < kMaxShards && remnants.size() <= kMaxRemnants; }
  friend bool operator==(const Holding&, const Holding&) = default;
};

// A version's upper bits count the node's lives. It starts another when it restarts, or to answer a FAIL.
inline constexpr std::uint64_t kVersionsPerLife = 1 << 20;
constexpr std::uint64_t life_of(std::uint64_t version) { return version / kVersionsPerLife; }
constexpr std::uint64_t next_life(std::uint64_t version) { return (life_of(version) + 1) * kVersionsPerLife; }

// The run that makes a node's id is named after it, so that every map can tell it from the later ones.
inline RunId first_run_of(const NodeId& id) { return RunId(XXH3_64bits_withSeed(&id, sizeof id, 1) | 1); }

// The node alone writes its entry, raising `version` each time. Others change only `standing`, and their
// verdict holds for the whole life, so that late news of a dead node's last moments does not clear it.
struct NodeEntry {
  enum class Standing : std::uint8_t { kAlive, kFailed, kForgotten };
  enum class Activity : std::uint8_t { kRunning, kLoading, kWaiting, kRebuilding };

  NodeId id;
  Standing standing = Standing::kAlive;
  Activity activity = Activity::kRunning;
  bool can_vote = true;          // Its table, and with it this run's id, reaches the disk.
  bool disk_failing = false;     // Its log does not.
  bool leaving = false;          // It is about to stop.
  bool draining = false;         // It wants to hold no seat and no copy.
  bool reassigned = false;       // It asks to be dropped from the record that names it.
  std::optional<ShardId> shard;  // The one it wants to hold. A record that names its copy comes first.
  std::uint64_t version = 0;
  RunId run;
  CopyId copy;
  Tenure abdicated;  // As the primary of this tenure, it asks to be replaced.
  Address address;
  std::string host;
  std::string rack;
  std::optional<Holding> holding;

  bool alive() const { return standing == Standing::kAlive; }
  bool in_first_run() const { return run == first_run_of(id); }
  bool forgotten() const { return standing == Standing::kForgotten; }
  bool staying() const { return alive() && !leaving && !draining; }
  bool holds_data_of(ShardId of) const { return holding && holding->shard == of && holding->position.tenure; }
  // The greater replaces the lesser.
  auto age() const { return std::tuple(life_of(version), run, standing, version); }
  bool supersedes(const Member& held) const { return version >= held.since && copy != held.copy; }
  bool has_lost(const Member& held) const { return !alive() || supersedes(held); }
  Member member() const { return {id, copy, version}; }
  std::string name() const { return id.brief() + " (" + address.text() + ")"; }
  NodeEntry with(Standing verdict) const {
    NodeEntry judged = *this;
    judged.standing = verdict;
    return judged;
  }

  QUORATE_FIELDS(id, standing, activity, can_vote, disk_failing, leaving, draining, reassigned, shard,
                 version, run, copy, abdicated, address, host, rack, holding)
  bool valid() const {
    return standing <= Standing::kForgotten && activity <= Activity::kRebuilding &&
           (!shard || shard->value < kMaxShards) && version < (1ULL << 62) &&
           std::max({address.host.size(), host.size(), rack.size()}) <= kMaxLabel;
  }
  friend bool operator==(const NodeEntry&, const NodeEntry&) = default;
};

}  // namespace quorate::cluster
