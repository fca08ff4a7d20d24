// Answers shards' ballots and renewals for this node's seat, if it has one.
#pragma once

#include <map>

#include "cluster/bus/gossip.h"
#include "cluster/context.h"
#include "cluster/voting/ledger.h"

namespace quorate::cluster {

class Voter {
 public:
  Voter(Context& context, Ledger& ledger, Gossip& gossip)
      : context_(context), ledger_(ledger), gossip_(gossip) {}

  void on(const Sender& from, const VoteRequest& request);
  void on(const Sender& from, const Claim& claim);
  void on(const Sender& from, const PreVote& request);
  void on(const Sender& from, const SealRequest& request);
  void on(const Sender& from, const RenewalClaim& claim);
  void on(const Sender& from, const RenewalChosen& chosen);

 private:
  Tally::Voice voice() const;
  bool same_roll(const Sender& from);
  bool answers_ballots(const Sender& from);
  const Table::Row* row(ShardId shard);
  Table::Row& edit_row(Epoch epoch);
  Epoch voted(ShardId shard);
  const Record* accepted(ShardId shard);
  News missing_facts(const Sender& from, const VoteRequest& request) const;
  bool favoured(Instant granted) const;

  Context& context_;
  Ledger& ledger_;
  Gossip& gossip_;
  std::map<ShardId, Instant> granted_;  // Votes whose claim has not come.
  Instant sealed_at_ = kNever;
};

}  // namespace quorate::cluster
