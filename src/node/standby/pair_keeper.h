// A node's part in a pair of clusters. As a primary it follows the source, or counts the standby's receipts,
// and watches for a promotion on the other side. docs/dev/design-standby.md has the rules.
#pragma once

#include "commands/executor.h"
#include "node/live/shared_store.h"
#include "node/settings/settings.h"
#include "node/standby/follower.h"
#include "node/standby/lookout.h"
#include "node/standby/receipts.h"
#include "node/standby/summary.h"
#include "node/standby/written.h"
#include "serving/service.h"

namespace quorate::standby {

class PairKeeper {
 public:
  struct Parts {
    keyspace::Keyspace& data;
    replication::ShardCopy& replica;
    const serving::Service& service;
    commands::Executor& executor;
    node::SharedStore& shared;
    const node::Settings& settings;
  };

  PairKeeper(Parts parts, Dialling dialling) : parts_(parts), dialling_(std::move(dialling)) {}

  Instant tick(Instant now);  // Before the ShardCopy's turn,
  void settle(Instant now);   // and after it.

  Side side() const { return keyspace::side_of(parts_.service.router.routing().cluster); }
  void set_contact(const Contact& contact, std::uint64_t version);
  bool has_contact() const;
  void note(const Receipt& receipt);
  // Nothing while it is too early to say.
  std::optional<bool> confirms(const Written& written) const;
  std::optional<Summary> summary() const;  // None unless it leads paired slots.

  // These two are for a primary, and the first needs an open gate. It returns why it is refused, or nothing.
  std::string_view take(const Step& step);
  Report report();

 private:
  bool may_write(Instant now) const;
  bool has_room() const;
  const node::SharedValue* shared(std::string_view name) const;
  std::optional<Pairing> shared_role() const;
  void follow_view();
  void share_role();
  void restore_role(Instant now);
  void follow_contact();
  void renew_contact(const std::vector<Address>& nodes);
  void learn(const Report& peer);
  void write(const Pairings& pairings, const Cursors& cursors);

  const Parts parts_;
  Dialling dialling_;
  std::uint64_t contact_version_ = 0;

  // What the members below were made for. The tenure is zero unless it leads.
  ShardId shard_;
  Tenure tenure_;
  SlotSet slots_;
  Pairings pairings_;
  Side peer_;
  SlotSet standing_by_;
  SlotSet halted_;
  SlotSet unpaired_;
  Offset unchanged_since_;

  Receipts receipts_;
  std::optional<Follower> follower_;
  Instant follow_at_{};
  std::optional<Lookout> lookout_;
  Instant led_since_;
};

}  // namespace quorate::standby
