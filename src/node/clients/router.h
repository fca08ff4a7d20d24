// Decides what becomes of a request that this node cannot run now: it waits, is redirected or is refused.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "cluster/routing.h"
#include "commands/executor.h"
#include "node/settings/settings.h"
#include "replication/gate.h"

namespace quorate::node {

class Router {
 public:
  Router(const Settings& settings, Instant now) : settings_(settings), started_at_(now) {}

  void update(std::shared_ptr<const cluster::Routing> routing, Instant now);
  const cluster::Routing& routing() const { return *routing_; }
  Address address_of(const NodeId& node) const;

  // Until when it is worth holding a request that met this gate, which is not open. A fault that has lasted
  // for the hold time delays no further request, since others queue behind it on its connection.
  Instant hold_until(replication::Gate gate, const commands::Need& need, Instant now);
  // The error for that request once it has waited long enough.
  std::string refusal(replication::Gate gate, const commands::Need& need) const;
  // MOVED, if another node is known to serve the slot; otherwise empty.
  std::string redirect(Slot slot) const;

  void note_open_for_writes() { writes_barred_since_ = kNever; }

 private:
  const cluster::Routing::Shard* owner(const commands::Need& need) const;
  bool served_elsewhere(const cluster::Routing::Shard* shard) const;

  const Settings& settings_;
  const Instant started_at_;
  std::shared_ptr<const cluster::Routing> routing_;
  std::map<ShardId, Instant> electing_since_;
  Instant writes_barred_since_ = kNever;
};

}  // namespace quorate::node
