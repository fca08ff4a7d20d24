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
#include "cluster/state/record.h"
#include "cluster/state/vitals.h"
#include "replication/control.h"

namespace quorate::cluster {

inline constexpr std::size_t kMaxNodes = 4096;
inline constexpr std::size_t kMaxLabel = 255;  // For an address's host, and for host and rack labels.
inline constexpr std::size_t kMaxLogProofs = 16;

// Whole data that is following no primary.
struct IdleData {
  ShardId shard;
  Position position;
  std::vector<replication::LogProof> log_proofs;

  QUORATE_FIELDS(shard, position, log_proofs)
  static constexpr std::size_t kFormat1Fields = 3;
  bool valid() const { return shard.value < kMaxShards && log_proofs.size() <= kMaxLogProofs; }
  friend bool operator==(const IdleData&, const IdleData&) = default;
};

// A version's upper bits count the node's lives. It starts another when it restarts, or to answer a FAIL.
inline constexpr std::uint64_t kVersionsPerIncarnation = 1 << 20;
constexpr std::uint64_t incarnation_of(std::uint64_t version) { return version / kVersionsPerIncarnation; }
constexpr std::uint64_t next_incarnation(std::uint64_t version) {
  return (incarnation_of(version) + 1) * kVersionsPerIncarnation;
}

// The run that makes a node's id is named after it, so that every map can tell it from the later ones.
inline RunId first_run_of(const NodeId& id) { return RunId(XXH3_64bits_withSeed(&id, sizeof id, 1) | 1); }

// The node alone writes its entry, raising `version` each time. Others change only `standing`, and their
// verdict holds for the whole life, so that late news of a dead node's last moments does not clear it.
struct NodeEntry {
  enum class Liveness : std::uint8_t { kAlive, kFailed, kForgotten };
  enum class Activity : std::uint8_t { kRunning, kLoading, kWaiting, kRebuilding };

  NodeId id;
  Liveness liveness = Liveness::kAlive;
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
  std::optional<IdleData> idle_data;
  Vitals vitals;

  bool alive() const { return liveness == Liveness::kAlive; }
  bool in_first_run() const { return run == first_run_of(id); }
  bool forgotten() const { return liveness == Liveness::kForgotten; }
  bool staying() const { return alive() && !leaving && !draining; }
  bool holds_data_of(ShardId of) const {
    return idle_data && idle_data->shard == of && idle_data->position.tenure;
  }
  // The greater replaces the lesser.
  auto precedence() const { return std::tuple(incarnation_of(version), run, liveness, version); }
  bool supersedes(const Member& held) const { return version >= held.since && copy != held.copy; }
  bool has_lost(const Member& held) const { return !alive() || supersedes(held); }
  Member member() const { return {id, copy, version}; }
  std::string name() const { return id.brief() + " (" + address.text() + ")"; }
  NodeEntry with(Liveness verdict) const {
    NodeEntry judged = *this;
    judged.liveness = verdict;
    return judged;
  }

  QUORATE_FIELDS(id, liveness, activity, can_vote, disk_failing, leaving, draining, reassigned, shard,
                 version, run, copy, abdicated, address, host, rack, idle_data, vitals)
  static constexpr std::size_t kFormat1Fields = 17;
  bool valid() const {
    return liveness <= Liveness::kForgotten && activity <= Activity::kRebuilding &&
           (!shard || shard->value < kMaxShards) && version < (1ULL << 62) &&
           std::max({address.host.size(), host.size(), rack.size()}) <= kMaxLabel;
  }
  friend bool operator==(const NodeEntry&, const NodeEntry&) = default;
};

}  // namespace quorate::cluster
