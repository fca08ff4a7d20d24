// A shard's configuration: the value that its ballots choose.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/codec.h"
#include "base/ids.h"
#include "base/slots.h"
#include "cluster/state/trimmed.h"
#include "cluster/state/version.h"
#include "replication/control.h"

namespace quorate::cluster {

// An epoch is round * kMaxShards + shard, so no two shards ever hold the same one.
inline constexpr unsigned kMaxShards = 10000;
constexpr Epoch make_epoch(std::uint64_t ballot_number, ShardId shard) {
  return Epoch(ballot_number * kMaxShards + shard.value);
}
constexpr std::uint64_t ballot_number_of(Epoch epoch) { return epoch.value / kMaxShards; }
constexpr ShardId shard_of(Epoch epoch) {
  return ShardId(static_cast<std::uint16_t>(epoch.value % kMaxShards));
}

using replication::AckAfter;

inline constexpr std::size_t kMaxRevivals = 8;
inline constexpr std::size_t kMaxLeaders = 64;
// Ballots that ask for promises use only every fourth number. Those between are reserved for primaries (S16).
inline constexpr std::uint64_t kBallotStride = 4;
constexpr std::uint64_t next_open_number(std::uint64_t after) {
  return (after / kBallotStride + 1) * kBallotStride;
}

inline constexpr unsigned kMaxReplicas = 8;
constexpr unsigned min_copies_for(unsigned replicas) { return replicas >= 2 ? 2 : 1; }

struct Member {
  NodeId node;
  CopyId copy;
  Version since;  // A version of the node's entry that named this copy.

  QUORATE_FIELDS(node, copy, since)
  static constexpr std::size_t kFormat1Fields = 3;
  friend bool operator==(const Member&, const Member&) = default;
};

// Slots that are leaving or entering a shard (S15).
struct Move {
  MoveId id;
  SlotSet slots;
  ShardId peer;          // The target in a source's record, and the source in a target's.
  Epoch begun;           // The source's record that first held the move.
  bool dropped = false;  // In a source's record: the slots have left it for good.

  QUORATE_FIELDS(id, slots, peer, begun, dropped)
  static constexpr std::size_t kFormat1Fields = 5;
  bool valid() const { return peer.value < kMaxShards; }
  friend bool operator==(const Move&, const Move&) = default;
};

// A node that was dropped from the in-sync set for being slow. It bears on no rule of safety.
struct Sidelined {
  static constexpr std::size_t kMaxReason = 120;

  NodeId node;
  replication::Symptom symptom{};
  std::string reason;
  bool led = false;  // It was the primary.

  QUORATE_FIELDS(node, symptom, reason, led)
  bool valid() const { return symptom <= replication::Symptom::kSlowDisk && reason.size() <= kMaxReason; }
  friend bool operator==(const Sidelined&, const Sidelined&) = default;
};

struct Record {
  Epoch epoch;
  Tenure tenure;
  std::vector<Member> in_sync;  // The primary, then its candidates in the order in which they stand.
  SlotSet slots;
  replication::PauseId alone;  // Set while one copy is alone below min-copies: the mark in its log (S14).
  std::optional<Move> outgoing;
  std::optional<Move> incoming;
  Epoch added;  // When slots last came in. Only a move begun later may be staged, so none is added twice.
  std::vector<replication::Revival> revivals;  // The latest recoveries, for nodes that were away.
  std::vector<Sidelined> sidelined;
  AckAfter ack_after = AckAfter::kDisk;
  Epoch outlived;  // In this epoch, the primary said that it had lived through a cold renewal (R3).
  // While the primary is alone below min-copies: the copies that it dropped last, which may take over (S18).
  std::vector<Member> eligible;
  std::optional<Position> shown;  // With those: no reply has shown the stream beyond this.
  // At least the slots that it had whenever some left. Clients' maps may still give it those.
  SlotSet had;
  // While the primary is the only full copy. The logger syncs its writes, and is named by the
  // id of its tail (L1). That tail begins at the anchor, up to which two full copies last confirmed (L2).
  std::optional<Member> logger;
  std::optional<Offset> anchor;

  ShardId shard() const { return shard_of(epoch); }
  bool retired() const { return in_sync.empty(); }  // Emptied by resharding. Its number is not used again.
  bool has_no_slots() const { return slots.empty() && !outgoing && !incoming; }
  const Member& primary() const { return in_sync.front(); }
  bool led_by(CopyId copy) const { return !retired() && primary().copy == copy; }
  bool logged_by(CopyId tail) const { return logger && logger->copy == tail; }
  bool logged_by(const NodeId& node) const { return logger && logger->node == node; }
  // A copy that is not in sync may be able to take over (S18, L4).
  bool open_to_outsiders() const { return !eligible.empty() || logger; }
  const Member* find(CopyId copy) const {
    const auto found = std::ranges::find(in_sync, copy, &Member::copy);
    return found == in_sync.end() ? nullptr : &*found;
  }
  const Member* find(const NodeId& node) const {
    const auto found = std::ranges::find(in_sync, node, &Member::node);
    return found == in_sync.end() ? nullptr : &*found;
  }
  // In any role that gives it every acknowledged write, or the latest of them.
  bool names(const NodeId& node) const {
    return find(node) || logged_by(node) || std::ranges::count(eligible, node, &Member::node) > 0;
  }
  bool appointed = false;  // An operator has asked for this tenure, so no rebalancing ends it.
  // Hashes of the addresses from which it has been led, oldest first. Clients' maps may still
  // name them, whichever node is there now. It is empty until the first tenure ends.
  std::vector<std::uint32_t> leaders;

  bool was_led_from(const Address& address) const;
  void note_leader(const Address& address);

  // From level 5: the stream has images of the keys that it changes after the anchor (L8).
  bool imaged = false;
  // From level 5: a tail that the primary is to lay over the data with which it was recovered (L9).
  std::optional<Member> laying;

  QUORATE_FIELDS(epoch, tenure, in_sync, slots, alone, outgoing, incoming, added, revivals, sidelined,
                 ack_after, outlived, eligible, shown, had, logger, anchor, appointed, leaders, imaged,
                 laying)
  static constexpr std::size_t kFormat1Fields = 8;
  bool valid() const {
    return ballot_number_of(epoch) > 0 && tenure.value <= epoch.value && revivals.size() <= kMaxRevivals &&
           sidelined.size() <= kMaxReplicas && eligible.size() <= kMaxReplicas &&
           leaders.size() <= kMaxLeaders && ack_after <= AckAfter::kMemory;
  }
  friend bool operator==(const Record&, const Record&) = default;
};

inline void encode(ByteWriter& out, const Record& record) {
  constexpr std::size_t kThirdLevelFields = 18;
  encode_trimmed(out, record, kThirdLevelFields);
}

inline void keep_latest(std::map<ShardId, Record>& records, const Record& record) {
  Record& latest = records[record.shard()];
  if (record.epoch > latest.epoch) latest = record;
}

}  // namespace quorate::cluster
