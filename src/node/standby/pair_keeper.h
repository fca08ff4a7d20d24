// A node's part in a pair of clusters. As a primary it follows the source, or counts the standby's receipts,
// and watches for a promotion on the other side. docs/dev/design-standby.md has the rules.
#pragma once

#include "commands/executor.h"
#include "keyspace/role_check.h"
#include "node/live/shared_store.h"
#include "node/settings/settings.h"
#include "node/standby/follower.h"
#include "node/standby/lookout.h"
#include "node/standby/node_role.h"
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
  // Returns false if it has the contact of a later run (B15).
  bool set_contact(const Contact& contact, std::uint64_t least_version);
  bool has_contact() const;
  void note(const Receipt& receipt);
  // B13: the last replacement of this cluster's data that this node knows of, and whether it came after a
  // write.
  Generation replaced() const { return std::max(usual_.replaced, receipts_.replaced()); }
  bool was_replaced(const Written& written) const;
  // Nothing while it is too early to say.
  std::optional<bool> confirms(const Written& written) const;
  std::optional<Summary> summary() const;  // None unless it leads paired slots.
  NodeRole node_role() const;

  // These three are for a primary, and the first needs an open gate. It returns why it is refused, or
  // nothing.
  std::string_view take(const Step& step);
  Report report();
  const Pairings& pairings() const { return roles_ ? roles_->known() : parts_.data.pairings(); }

 private:
  bool may_write(Instant now) const;
  bool has_room() const;
  SlotSet half_done() const;
  const node::SharedValue* shared(std::string_view name) const;
  std::optional<Pairing> shared_role() const;
  std::optional<Report> ask(const SlotSet& slots, Side peer, Duration gap, Instant now);
  void look_out(Instant now);
  Instant look_out_for_heir(Instant now);
  void note_departed(const Report& peer);
  void follow_roles(Instant now);
  void follow_view();
  void act_on_roles();
  void write_roles();
  void share_role();
  void follow_shared_role();
  void recall_role();
  void follow_contact();
  void share_contact(const Contact& contact, std::uint64_t version);
  void renew_contact(const std::vector<Address>& nodes);

  const Parts parts_;
  Dialling dialling_;
  std::uint64_t contact_version_ = 0;
  std::uint64_t shared_digest_ = 0;
  Pairing usual_;  // The role that the cluster's nodes share.
  std::optional<ShardId> member_of_;

  // What the members below were made for. The tenure is zero unless it leads.
  ClusterId cluster_;
  ShardId shard_;
  Tenure tenure_;
  std::optional<RoleCheck> roles_;
  Pairings acted_on_;
  bool unwritten_ = false;  // It knows more of the roles than its shard has stored.
  Side peer_;
  SlotSet standing_by_;
  SlotSet following_;  // Those of them whose role is stored and sure.
  SlotSet halted_;
  Offset unchanged_since_;

  Receipts receipts_;
  std::optional<Follower> follower_;
  Instant follow_at_{};
  std::optional<Lookout> lookout_;
  Instant led_since_;
  Instant idled_at_{};  // Its last turn as a copy that does not lead.
};

}  // namespace quorate::standby
