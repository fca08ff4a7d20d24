// Answers shards' ballots and renewals for this node's seat, if it has one.
#pragma once

#include <map>

#include "cluster/context.h"
#include "cluster/gossip/gossip.h"
#include "cluster/paxos/acceptor_store.h"

namespace quorate::cluster {

class Acceptor {
 public:
  Acceptor(Context& context, AcceptorStore& store, Gossip& gossip)
      : context_(context), store_(store), gossip_(gossip) {}

  void on(const Sender& from, const Prepare& request);
  void on(const Sender& from, const Accept& claim);
  void on(const Sender& from, const PreVote& request);
  void on(const Sender& from, const RenewalPrepare& request);
  void on(const Sender& from, const RenewalAccept& claim);
  void on(const Sender& from, const RenewalChosen& chosen);

 private:
  Tally::Voice voice() const;
  bool same_roll(const Sender& from);
  bool answers_ballots(const Sender& from);
  const AcceptorState::Row* row(ShardId shard);
  AcceptorState::Row& edit_row(Epoch epoch);
  Epoch voted(ShardId shard);
  const Record* accepted(ShardId shard);
  News missing_facts(const Sender& from, const Prepare& request) const;
  bool favoured(Instant granted) const;

  Context& context_;
  AcceptorStore& store_;
  Gossip& gossip_;
  std::map<ShardId, Instant> granted_;  // Votes whose claim has not come.
  Instant sealed_at_ = kNever;
};

}  // namespace quorate::cluster
