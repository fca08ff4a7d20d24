// The conversation between a node's copy (the data thread) and its cluster agent (the bus thread).
// Each direction is a reliable, ordered queue with unbounded delay.
//
// The agent runs every ballot. It may evict on its own, which is always safe, but it adds a copy to a record
// only for an Admit, and it claims a record that leaves its own copy alone below min-copies only under a
// Hold.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/address.h"
#include "base/codec.h"
#include "base/ids.h"
#include "base/slots.h"
#include "base/time.h"
#include "replication/holding.h"
#include "replication/progress.h"
#include "replication/tail_summary.h"

namespace quorate::replication {

// Names one Pause. Random, never zero.
using PauseId = Strong<struct PauseTag>;

// Where every copy must hold a write before it is acknowledged (N2).
enum class AckAfter : std::uint8_t { kDisk, kMemory };

struct Member {
  CopyId copy;
  NodeId node;

  friend bool operator==(const Member&, const Member&) = default;
};

// Slots on their way between two shards.
struct Transfer {
  MoveId id;
  SlotSet slots;
  // The client address of the other shard's primary, while the target is known to have it staged.
  std::optional<Address> peer;

  friend bool operator==(const Transfer&, const Transfer&) = default;
};

// A node that has kept the end of the shard's stream as a logger.
struct TailSource {
  CopyId logger;
  Address address;

  friend bool operator==(const TailSource&, const TailSource&) = default;
};

// ---- Orders: from the agent to the copy ----

// The newest chosen record of the shard that this node should hold. Sent whenever any field changes; for one
// shard, epochs never go back. The copy leads if it is `primary`, and otherwise follows `primary_address` as
// soon as no earlier copy of this node is in sync. A View of another shard makes it discard its data once
// that shard's primary answers, so the agent sends one only after a chosen record has dropped this copy.
struct View {
  ShardId shard;
  Epoch epoch;
  Tenure tenure;
  CopyId primary;
  Address primary_address;      // The client address; links go to its bus port.
  std::vector<Member> in_sync;  // The primary among them.
  SlotSet slots;
  unsigned copies = 1;  // That the shard should have.
  unsigned min_copies = 1;
  AckAfter ack_after = AckAfter::kDisk;
  bool may_rebuild = true;  // False while the cluster's pacing keeps this node from a full catch-up.
  std::optional<Transfer>
      outgoing;  // Until this shard's own record decides it, or the agent withdraws its drop.
  std::optional<Transfer> incoming;  // While this shard's record has it staged.
  std::vector<NodeId> sidelined;     // Dropped for being slow, perhaps in an earlier tenure.
  bool contested = false;  // A copy outside `in_sync` may take over, so the voters confirm each round (S19).
  std::optional<Member> logger;      // It syncs every write, in place of a second copy (L1).
  std::optional<Offset> anchor;      // While the shard may have a logger: where its tail must begin (L2).
  std::optional<TailSource> splice;  // While the shard has no live copy: a tail for this copy to append (L4).
  bool wants_no_copy = false;        // It has them all, well placed, and none is about to leave.
  Tenure recovery;                   // That an operator's latest recovery began, or zero.
  Epoch cold_from;                   // The voters may have forgotten records from before this (R2).
  bool fifth_level = false;          // Every node runs 0.4.0 or later.
  // While the shard has no live copy: this one is eligible, once it has cut its log back to here (S18).
  std::optional<Position> cut_at;
  Offset
      shown;  // The primary was free to show the stream up to here when it was left alone. Zero if unknown.
  bool imaged = false;  // From the anchor on, the stream is to have images of the keys (L8).
  std::optional<TailSource>
      lay;  // The primary serves nothing until it has laid this tail over its data (L9).

  bool lacks_full_copies() const { return in_sync.size() < min_copies; }
  bool takes_writes() const { return !lacks_full_copies() || logger; }
  bool wants_logger() const { return anchor && !takes_writes(); }

  friend bool operator==(const View&, const View&) = default;
};

// This node holds no shard. The copy stops following, and discards its data if `discard` is set.
struct Unassign {
  bool discard = false;
};

// No claim that the agent has made or will make for earlier Admits of `copy` can still be chosen: a ballot of
// its own has been chosen since, or it never claimed. The View that shows the outcome comes first.
struct Settled {
  CopyId copy;
  Epoch epoch;  // Of that View.
};

// Stop acknowledging, reach the state that `kind` names, and answer with Paused. A later Pause replaces this
// one. It lasts until Resume, or until a View of a later tenure.
struct Pause {
  enum class Kind {
    kAlone,     // The log, with a mark that names `id`, is synced (S14). The record then carries `id`.
    kHandOver,  // A primary has stopped executing, and every in-sync copy has all of its stream.
  };
  Kind kind;
  PauseId id;
};

// Ends a Pause. After kAlone, it is sent only once the claim's outcome is settled, behind the View that shows
// it.
struct Resume {};

// An operator's recovery began `tenure` from a copy that had the shard's stream only up to `kept`.
struct Revival {
  Tenure tenure;
  Position kept;
  SlotSet slots;
  CopyId laid;  // A tail beyond that, which it lays over that copy (L9).

  bool overrules(Position held) const { return held.tenure < tenure && held > kept; }

  QUORATE_FIELDS(tenure, kept, slots, laid)
  friend bool operator==(const Revival&, const Revival&) = default;
};

// None if no recovery overrules a stream that reaches `held`.
inline std::optional<SlotSet> slots_overruled(const std::vector<Revival>& revivals, Position held) {
  std::optional<SlotSet> slots;
  for (const Revival& revival : revivals) {
    if (revival.overrules(held)) slots = slots.value_or(SlotSet()) | revival.slots;
  }
  return slots;
}

// The last recoveries of the shard whose data the copy holds. It comes before any order that could make the
// copy give that data up. A copy with writes that one of them overrules first has its Host set them aside.
struct Revived {
  ShardId shard;
  std::vector<Revival> revivals;

  friend bool operator==(const Revived&, const Revived&) = default;
};

// The same for the shard whose tail the node keeps (L7).
struct TailRevived {
  ShardId shard;
  std::vector<Revival> revivals;
};

// The data that the copy has shelved may be the last of its shard: load it again.
struct Reread {};

// That copy ends as at a clean stop, and a new one goes on with its data and its log (R5).
struct StartAnew {
  CopyId copy;
};

// When that round was sealed, no later tenure had begun.
struct Confirmed {
  Tenure tenure;
  Round round;
};

// The shard can no longer need the tail that this node has kept under that id.
struct DropTail {
  CopyId logger;
};

// The stream of the View's shard was once committed up to here.
struct Reached {
  Position committed;
};

using Order = std::variant<Revived, View, Unassign, Settled, Pause, Resume, Reread, StartAnew, Confirmed,
                           DropTail, TailRevived, Reached>;

// ---- Reports: from the copy to the agent ----

// What a restarted node's disk proves about one of its earlier copies (S14).
struct LogProof {
  CopyId copy;
  bool complete = false;  // The log holds all that the copy had: it shut down cleanly, or its ring survived.
  bool synced = false;    // The log has no gap, and no write was acknowledged before it had synced it.
  std::vector<PauseId> alone;  // The copy's last few kAlone marks in the log.
  bool unmarked = false;       // Writes may have been acknowledged that no log has synced (N2).
  bool cut_short = false;      // The log is known to have gone further once, perhaps as a later copy's.
  bool frayed = false;         // Its last write was torn, or else damaged after it was synced.

  QUORATE_FIELDS(copy, complete, synced, alone, unmarked, cut_short, frayed)
  static constexpr std::size_t kFormat1Fields = 4;
  friend bool operator==(const LogProof&, const LogProof&) = default;
};

// Sent at start and whenever a field other than `position` changes.
struct Status {
  enum class Phase : std::uint8_t {
    kLoading,     // Reading its disk. `shard` is known already; `log_proofs` are not.
    kIdle,        // Neither leading nor linked to a primary. Its data, if any, is whole.
    kWaiting,     // Needs a full catch-up, and waits for View::may_rebuild.
    kRebuilding,  // Taking a snapshot from the primary. Its data is partial.
    kFollowing,
    kLeading,
  };
  CopyId copy;
  Phase phase = Phase::kLoading;
  std::optional<ShardId> shard;      // Whose data it holds.
  Position position;                 // The end of its stream. Exact while kIdle.
  std::vector<LogProof> log_proofs;  // Emptied once it follows or leads. Unless its disk is failing, its new
                                     // id is synced by now.
  bool disk_failing = false;         // It cannot write its log, so as a primary it refuses writes.
  bool on_disk = true;  // A restart would find this copy. After a discard, that takes a snapshot.
  AckAfter ack_after = AckAfter::kDisk;  // What this node is set to ask for.
  bool unmarked = false;                 // After a power cut, its log might prove nothing (N2).
  Holding holding;
  // How many Unassigns it has taken, and Views that followed none or one of another shard (S17).
  std::uint64_t obeyed = 0;
  std::optional<TailSummary> tail;
  std::vector<Spliced> spliced;  // Emptied once it follows or leads.
  bool followed = false;         // It leads, and a feed of its changes has been read lately.
  Tenure exposed;                // As in Context.
  Tenure tail_compared_with;     // The last whose history its tail has been held against (L7).

  QUORATE_FIELDS(copy, phase, shard, position, log_proofs, disk_failing, on_disk, ack_after, unmarked,
                 holding, obeyed, tail, spliced, followed, exposed, tail_compared_with)
  friend bool operator==(const Status&, const Status&) = default;
};

// The member is in the wait set and holds everything released; both stay true until Settled (S3).
// The agent answers every Admit with Settled, also when it declines, unless the tenure ends first.
struct Admit {
  Tenure tenure;
  Member member;
  bool logs = false;  // It is to be the logger, and not in sync.
};

// How a copy is slow.
enum class Symptom : std::uint8_t { kLateAnswers, kNoAnswers, kSlowDisk };

constexpr std::string_view name_of(Symptom symptom) {
  return symptom == Symptom::kLateAnswers ? "late" : symptom == Symptom::kNoAnswers ? "silent" : "disk";
}

// Drop this copy from the record. Repeated while the reason lasts.
struct Evict {
  Tenure tenure;
  CopyId copy;
  std::string reason;
  // Set if it is only slower than another copy. It then goes only if the shard can spare it.
  std::optional<Symptom> early;
  bool if_host_is_slow = false;  // The evidence suffices only if another shard has found its host slow.
};

// A primary or an in-sync follower has sent nothing on the stream for much longer than it usually takes. This
// is a hint: a primary also falls quiet when its load stops. It is repeated until the node is Heard, or the
// role ends.
struct Quiet {
  NodeId node;
  Duration silence;
};

struct Heard {
  NodeId node;
};

// Every follower's answers are late or missing, or this primary's disk is slower than theirs. It may be what
// slows its shard: have a follower look into it.
struct Sluggish {
  Tenure tenure;
  Symptom symptom;
  Duration bar;  // A shorter round trip is nothing unusual for this shard.
};

// The primary's own stream explains its delays; see Surge. It is repeated while that lasts.
struct Surging {};

// Every follower is late, or this primary's disk is failing: ask a follower to take over and drop this copy.
struct Abdicate {
  Tenure tenure;
};

struct Paused {
  PauseId id;
  Position shown;  // As a primary, it has shown nothing beyond this, and shows no more while it is alone.
  // Every copy that was last in sync has the stream up to here (L2). None if this node wants no logger.
  std::optional<Offset> anchor;
};

// The target has committed the last change and the slots are stopped here: drop them (S15). With `copied`
// false the transfer failed: abandon it. A transfer is tried once; another try needs a new id.
struct TransferEnded {
  Tenure tenure;
  MoveId id;
  bool copied = false;
  bool unreached = false;  // The target never took the offer.
};

// A follower that is not in sync has got further, or is keeping up. Repeated a few times a second at most.
struct Advanced {
  Tenure tenure;
  bool caught_up = false;
};

// A step worth a line in the operator's log.
struct Note {
  std::string text;
  bool first_write = false;  // It says that this node has acknowledged its first write as primary.
  bool bad_data = false;     // It says that the copy's data or its disk is faulty.
};

// A contested primary has sealed this round. The agent answers the latest with Confirmed, if it can.
struct Confirm {
  Tenure tenure;
  Round round;

  friend bool operator==(const Confirm&, const Confirm&) = default;
};

// The stream has grown. Repeated a few times a second at most.
struct Logged {
  CopyId copy;
  Offset through;  // The log has synced this much, and the copy will never cut it.
  Position committed;

  QUORATE_FIELDS(copy, through, committed)
};

// The primary has laid the View's tail over its data, and has synced that.
struct Laid {
  Tenure tenure;
};

using Report = std::variant<Status, Admit, Evict, Quiet, Heard, Sluggish, Abdicate, Paused, TransferEnded,
                            Note, Advanced, Confirm, Logged, Surging, Laid>;

}  // namespace quorate::replication
