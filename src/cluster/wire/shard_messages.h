// Messages that ask one shard's nodes to do something: hand over, let a copy go, or carry out a plan.
#pragma once

#include <cstdint>
#include <optional>

#include "cluster/state/map.h"

namespace quorate::cluster {

// ---- A planned hand-over ----

// Asks an in-sync replica to succeed the primary of this tenure.
struct Succeed {
  Tenure tenure;
  bool for_operator = false;
  QUORATE_FIELDS(tenure, for_operator)
};

// The successor has its votes, and wants the primary of this record to stop and drain.
struct YieldRequest {
  Epoch epoch;
  QUORATE_FIELDS(epoch)
};

// The primary executes nothing more until a later record than this is chosen.
struct Yielded {
  Epoch epoch;
  QUORATE_FIELDS(epoch)
};

// ---- Leaving a shard ----

// Asks the primary to say that it will not admit the sender, whose entry now names another shard or none.
struct Quit {
  std::uint64_t nonce = 0;
  NodeEntry entry;
  QUORATE_FIELDS(nonce, entry)
};

// This chosen record leaves the addressee out, and no claim of this tenure can still put it in.
struct Released {
  std::uint64_t nonce = 0;
  Record record;
  QUORATE_FIELDS(nonce, record)
};

// ---- Directives from the rebalancer or an operator. The addressee checks each for itself. ----

struct Assign {
  Version version;  // Of the addressee's entry, as the sender saw it.
  std::optional<ShardId> shard;
  bool create = false;  // Start the shard, which has no data.
  QUORATE_FIELDS(version, shard, create)
  bool valid() const { return shard ? shard->value < kMaxShards : !create; }
};

struct MayRebuild {};

struct Drain {
  RunId run;
  bool undo = false;
  QUORATE_FIELDS(run, undo)
};

// Take over the dead shard of this tenure, with whatever data is at hand.
struct Revive {
  Tenure tenure;
  // The record must name one of these copies, or its own may be serving (D1). Release 0.2.1 leaves this out.
  std::optional<std::vector<CopyId>> ended;
  std::optional<Member> lay;  // A tail to lay over that data (L9).
  QUORATE_FIELDS(tenure, ended, lay)

  bool overrules(const Record& record) const {
    return !ended || std::ranges::any_of(*ended, [&](CopyId copy) { return record.find(copy) != nullptr; });
  }
};

struct BeginMove {
  Epoch epoch;  // Of the source's record.
  ShardId target;
  SlotSet slots;
  QUORATE_FIELDS(epoch, target, slots)
  bool valid() const { return target.value < kMaxShards && target != shard_of(epoch) && !slots.empty(); }
};

struct Retire {
  Epoch epoch;
  QUORATE_FIELDS(epoch)
};

// From a replica whose record is in question, to its primary: it knows of no later tenure (R5).
struct StandBy {
  Tenure tenure;
  CopyId copy;
  QUORATE_FIELDS(tenure, copy)
};

// From the primary of a move's target to each in-sync copy: the source's record that dropped the range (S15).
struct SaveDrop {
  Record source;
  std::optional<NodeId> via;  // The node by way of which it came, and the answer goes.
  QUORATE_FIELDS(source, via)
  bool valid() const { return source.outgoing.has_value(); }
};

struct DropSaved {
  MoveId move;
  QUORATE_FIELDS(move)
};

// ---- A primary that may be sick ----

// From a primary to its first candidate.
struct Examine {
  Tenure tenure;
  std::uint32_t serial = 0;
  replication::Symptom symptom{};
  std::uint32_t bar_us = 0;  // As in replication::Sluggish.
  QUORATE_FIELDS(tenure, serial, symptom, bar_us)
  bool valid() const { return symptom <= replication::Symptom::kSlowDisk; }
};

// Measures a path. It is answered at once.
struct Echo {
  std::uint32_t examination = 0;
  std::uint32_t number = 0;
  std::uint32_t request = 0;  // The serial of the last Examine that the sender has had.
  bool answer = false;
  bool surging = false;  // The answer has queued behind its sender's own stream, so its delay proves nothing.
  QUORATE_FIELDS(examination, number, request, answer, surging)
};

// From the candidate: a planned hand-over will not do, so ask to be replaced.
struct StepDown {
  Tenure tenure;
  bool unheard = false;  // The stream does not reach the candidate. Otherwise, the hand-over is overdue.
  QUORATE_FIELDS(tenure, unheard)
};

}  // namespace quorate::cluster
