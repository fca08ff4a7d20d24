// Decides what becomes of a request that this node cannot run now: it waits, is redirected or is refused.
#pragma once

#include <map>
#include <span>
#include <string>

#include "base/time.h"
#include "cluster/routing.h"
#include "replication/gate.h"
#include "serving/refusal.h"
#include "serving/shortage.h"

namespace quorate::serving {

struct Options {
  Duration hold_time = 1500ms;   // How long a request may wait for its slot.
  Duration gather_time = 650us;  // The time between rounds, when spacing them out pays.
  bool has_seeds = false;        // The node expects to hear of a cluster.
};

class Router {
 public:
  Router(const Options& options, Instant now) : options_(options), started_at_(now) {}

  Options& options() { return options_; }
  const Options& options() const { return options_; }
  // It must be called before anything below.
  void update(cluster::RoutingUpdate update, Instant now);
  const cluster::Routing& routing() const { return shown_; }  // The map that clients are given.
  std::uint64_t revision() const { return revision_; }        // It rises whenever that may have changed.
  Address address_of(const NodeId& node) const;

  // This node leads, but these followers have long been out of its reach, and no ballot has dropped them.
  // Most likely one of them leads by now, so clients are sent there. With none, it is in touch again.
  void set_cut_off(std::span<const NodeId> followers);
  bool cut_off() const { return !out_of_reach_.empty(); }
  void set_shortage(replication::Shortage shortage) { shortage_ = shortage; }
  // From now on, no request is worth holding.
  void stop_holding() { holding_ = false; }

  // Until when it is worth holding a request that met this gate, which is not open. A fault that has lasted
  // for the hold time delays no further request, since others queue behind it on its connection.
  Instant hold_until(replication::Gate gate, const Need& need, Instant now);
  // The answer to that request once it has waited long enough.
  Refusal refusal(replication::Gate gate, const Need& need) const;
  // Whether another node is known to serve the slot.
  bool has_moved(Slot slot) const;
  // The error that a client gets, for a refusal that has just been decided.
  resp::Refusal error(const Refusal& refusal) const;

  void note_open_for_writes() { writes_barred_since_ = kNever; }

 private:
  void end_diversion();
  void show();
  std::optional<cluster::Routing::NodeIndex> node_beyond_the_cut(const cluster::Routing::Shard& own) const;
  const cluster::Routing::Shard* owner(std::optional<Slot> slot) const;
  bool served_elsewhere(const cluster::Routing::Shard* shard) const;
  resp::Reason reason(replication::Gate gate, const Need& need) const;

  Options options_;
  const Instant started_at_;
  cluster::Routing shown_;
  std::uint64_t revision_ = 0;
  std::optional<std::uint16_t> diverted_;  // This node's shard, while its contact is a node beyond the cut.
  std::vector<NodeId> out_of_reach_;
  std::map<ShardId, Instant> electing_since_;
  Instant writes_barred_since_ = kNever;
  bool holding_ = true;
  replication::Shortage shortage_ = replication::Shortage::kNone;
};

}  // namespace quorate::serving
