// The followers that a primary's replies wait for (S2), and how one joins them (S3). It has no timer: when to
// try an admission or an eviction is decided elsewhere, and no such decision can make it unsafe.
#pragma once

#include <vector>

#include "replication/frames.h"

namespace quorate::replication {

class WaitSet {
 public:
  enum class Admission {
    kNone,
    kBegun,  // Waited for. Nothing was claimed, so it may leave at any time.
    kAsked,  // A claim may name it, so it stays until the agent says Settled.
  };
  struct Entry {
    Member member;
    bool in_record = false;
    Admission admission = Admission::kNone;
    Round acknowledged;
    Offset synced;
    std::uint64_t users = 0;
    bool logs = false;  // It is a logger, and no copy (L1).
  };

  const std::vector<Entry>& entries() const { return entries_; }
  const Entry* find(CopyId copy) const;

  // Takes the in-sync set and the logger of a chosen record. Returns the followers that it drops.
  std::vector<Member> follow(const View& view);
  void receive(CopyId copy, const wire::Ack& ack);

  void confirmed_by_voters(Round round) { by_voters_ = std::max(by_voters_, round); }

  // The copy is waited for from now on. `ack` is its latest.
  void begin_admission(const Member& member, const wire::Ack& ack, bool logs = false);
  // True, once, when the copy holds all that has been released or called synced. It may then be claimed.
  bool ask_to_admit(CopyId copy, Round confirmed);
  // Each ends an admission at the stage that allows it, and is true if the copy has left the set.
  bool withdraw(CopyId copy) { return end_admission(copy, Admission::kBegun); }
  bool settled(CopyId copy) { return end_admission(copy, Admission::kAsked); }
  // An eviction has only been asked for, so the copy stays.
  void eviction_asked(CopyId copy);

  // The latest round, up to `sealed`, that all have acknowledged, and the voters too if it is contested.
  Round acknowledged(Round sealed) const;
  // Counts how much of the stream all have synced, given how much the primary has.
  void count_syncs(Offset own);
  Offset synced() const { return synced_; }

 private:
  bool end_admission(CopyId copy, Admission stage);
  void drop_outsiders();

  std::vector<Entry> entries_;
  Offset synced_;
  bool contested_ = false;
  Round by_voters_;
};

}  // namespace quorate::replication
