// Carries a message for many nodes across the network once for each host. One node there, the host's relay,
// passes it to its neighbours and returns their answers in one datagram.
//
// A rack's loss has dozens of nodes each addressing the whole roll, and a machine's network is limited in
// packets. A relay decides nothing and keeps each sender's header, so one that fails only loses messages:
// whoever repeats a request sends it directly.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/time.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/direct_sender.h"

namespace quorate::cluster {

class Relay {
 public:
  Relay(const LocalMap& map, const Timing& timing, Timers& timers, DirectSender& direct, unsigned large_roll)
      : map_(map), timing_(timing), timers_(timers), direct_(direct), large_roll_(large_roll) {}

  bool in_use() const { return map_.seats() > large_roll_; }
  // Goes by relays where that saves packets, and otherwise directly.
  void send(std::span<const NodeId> to, const Message& message);
  void send_by_way_of(const NodeId& via, const NodeId& to, const Message& message);
  // These have not answered a request. Until one is heard from, it is a relay only if there is no other.
  void doubt(std::span<const NodeId> nodes) { doubted_.insert(nodes.begin(), nodes.end()); }
  void heard_from(const NodeId& node) { doubted_.erase(node); }
  // Returns the messages that are for this node, and passes on the others.
  std::vector<Delivery> open(const Sender& from, const RelayBatch& batch);
  // Answers by way of `to.relay`. Returns false if the message is too large for that.
  bool send_back(const Sender& to, const Message& message, const Header& as);
  // Sends it with whatever else is being passed on to them.
  void tell_seated_neighbours(const Message& message);
  void turn();

 private:
  // The messages that are waiting to go to one node.
  struct Bag {
    std::vector<RelayedMessage> messages;
    Instant leave_at = kNever;
  };
  // A request that has been passed to this host's nodes.
  struct Errand {
    Instant begun;
    std::size_t unanswered = 0;
  };

  bool neighbour(const NodeEntry& entry) const;
  const NodeEntry* choose(std::span<const NodeEntry* const> nodes) const;
  void put(const NodeId& to, RelayedMessage relayed, Instant leave_by);
  void pass_on(const NodeEntry& to, RelayedMessage relayed, bool news = false);
  void dispatch(const NodeId& to, std::vector<RelayedMessage> messages);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  DirectSender& direct_;
  const unsigned large_roll_;
  std::map<NodeId, Bag> bags_;
  std::map<NodeId, Errand> errands_;  // The latest of each sender.
  std::set<NodeId> doubted_;
  Instant next_round_{};  // Of the neighbours.
};

}  // namespace quorate::cluster
