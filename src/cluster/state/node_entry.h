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
#include "base/protocol.h"
#include "cluster/state/record.h"
#include "cluster/state/standing.h"
#include "cluster/state/trimmed.h"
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
  Epoch known;                  // With log proofs: of the shard's newest record in this node's map (R3).
  bool in_memory_only = false;  // A full copy that its disk does not hold yet, so it was never in sync.
  Standing standing = Standing::kUnsealed;  // Of the log.
  Position committed;  // If that is doubted: how far its node's last beat says that the stream had got (F3).
  bool resealing =
      false;  // Its node waits to stand, so that a later run will know this copy from older ones.
  std::vector<replication::Spliced> spliced;  // The tails of loggers that it has tried to append (L4).

  QUORATE_FIELDS(shard, position, log_proofs, known, in_memory_only, standing, committed, resealing, spliced)
  static constexpr std::size_t kFormat1Fields = 3;
  bool valid() const {
    return shard.value < kMaxShards && log_proofs.size() <= kMaxLogProofs &&
           spliced.size() <= replication::kMaxSpliced && standing <= Standing::kTrusted;
  }
  friend bool operator==(const IdleData&, const IdleData&) = default;
};

// The node alone writes its entry, raising `version` each time. Others change only `liveness`, and their
// verdict holds for the whole incarnation, so that late news of a dead node's last moments does not clear it.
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
  Version version;
  RunId run;
  CopyId copy;
  Tenure abdicated;  // As the primary of this tenure, it asks to be replaced.
  Address address;
  std::string host;
  std::string rack;
  std::optional<IdleData> idle_data;
  Vitals vitals;
  bool first_run = false;  // The node was born at this address: in this run, or while S14 has needed to know.
  bool from_create = false;  // CREATE wrote this entry on the node's behalf, to give it its place.
  std::uint64_t burial = 0;  // In a tombstone: it is the cluster's n-th.
  ProtocolLevel highest_level = kFirstProtocolLevel;
  // It has been getting nowhere in joining `shard`. A spare keeps this for a while, and is chosen last.
  bool stalled = false;
  Tenure can_succeed;  // As far as it can see itself, its disk proves that it may succeed this tenure (S14).
  AckAfter ack_after = AckAfter::kDisk;  // What it asks its shard's record to say.
  bool unmarked = false;  // After a power cut, its log might prove nothing (N2). Only operators use this.
  std::optional<replication::TailSummary> tail;  // What it keeps as a logger (L1).
  Standing tail_standing = Standing::kUnsealed;  // Of the log that holds that.

  bool alive() const { return liveness == Liveness::kAlive; }
  bool forgotten() const { return liveness == Liveness::kForgotten; }
  bool left_out() const { return !alive() && !copy; }  // By the recovery of a lost roll.
  bool staying() const { return alive() && !leaving && !draining; }
  bool logs_as(CopyId logger) const { return tail && tail->id == logger && !tail->end; }
  bool holds_data_of(ShardId of) const {
    return idle_data && idle_data->shard == of && idle_data->position.tenure;
  }
  // The greater replaces the lesser.
  auto precedence() const {
    return std::tuple(version.incarnation, run, liveness, burial, version.change, from_create);
  }
  bool supersedes(const Member& held) const { return version >= held.since && copy != held.copy; }
  bool has_lost(const Member& held) const { return !alive() || supersedes(held); }
  Member member() const { return {id, copy, version}; }
  std::string name() const { return id.brief() + " (" + address.text() + ")"; }
  NodeEntry with(Liveness verdict) const {
    NodeEntry judged = *this;
    judged.liveness = verdict;
    return judged;
  }
  std::string zone;  // Its rack's label begins with it.
  // The node has found that this tenure lacks committed writes, so it came of older folders
  // (F6).
  Tenure exposed;
  bool resealing = false;  // As in IdleData, and no primary admits its copy meanwhile.
  std::string release;     // Such as "0.4.0". It is empty below level 5.

  QUORATE_FIELDS(id, liveness, activity, can_vote, disk_failing, leaving, draining, reassigned, shard,
                 version, run, copy, abdicated, address, host, rack, idle_data, vitals, first_run,
                 from_create, burial, highest_level, stalled, can_succeed, ack_after, unmarked, tail,
                 tail_standing, zone, exposed, resealing, release)
  static constexpr std::size_t kFormat1Fields = 17;
  void complete_format_1() {
    first_run = run.value == (XXH3_64bits_withSeed(&id, sizeof id, 1) | 1);
    from_create = version.change % 2 == 1;
    burial = forgotten() ? version.change : 0;
  }
  bool valid() const {
    return liveness <= Liveness::kForgotten && activity <= Activity::kRebuilding &&
           tail_standing <= Standing::kTrusted && (!shard || shard->value < kMaxShards) &&
           burial < (1ULL << 62) &&
           std::max({address.host.size(), address.bus_host.size(), host.size(), rack.size(), zone.size(),
                     release.size()}) <= kMaxLabel;
  }
  friend bool operator==(const NodeEntry&, const NodeEntry&) = default;
};

inline void encode(ByteWriter& out, const NodeEntry& entry) {
  constexpr std::size_t kThirdLevelFields = 29;
  encode_trimmed(out, entry, kThirdLevelFields);
}

using Label = std::string NodeEntry::*;  // Its zone, rack or host.

}  // namespace quorate::cluster
