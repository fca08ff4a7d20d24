// A simulated cluster whose nodes take real requests, and the faults that it must survive. No fault loses a
// disk, so no operator is ever needed.
#pragma once

#include "sim/gateway/application.h"
#include "sim/requests/node.h"
#include "sim/world.h"

namespace quorate::sim::requests {

class Fleet {
 public:
  // Returns once the cluster serves.
  Fleet(std::uint64_t seed, Detail detail);

  // A node's clients reach it whatever cuts it off from the other nodes.
  void dial(gateways::Wire& from, const Address& to);
  gateways::Wire& connect(NodeNumber node);  // Returns the client's end.
  std::vector<Address> addresses() const;
  // The nodes that take themselves for the slot's primary. Some may be wrong.
  Nodes claimants_of(Slot slot) const;

  // The nodes outlive the gateways, and must not write to their wires afterwards.
  void unplug() {
    for (gateways::Wire& wire : wires_) wire.user = nullptr;
  }

  // Starts one fault, which soon ends by itself.
  void strike();
  // Waits until the last fault has ended, and the cluster is at full strength.
  void heal();
  // For a cluster that has healed.
  resp::Reply read(const std::vector<std::string>& command);

 private:
  Plan plan_for(std::uint64_t seed);
  void request(NodeNumber node, const std::string& verb, const std::string& json);

  std::map<NodeNumber, Node*> nodes_;  // Of each node's latest process.
  std::set<NodeNumber> lost_;
  bool is_full_ = false;
  Instant faults_end_{};
  std::deque<gateways::Wire> wires_;
  gateways::History reads_;
  std::deque<gateways::Application> readers_;

 public:
  World world;
  Stage& stage = world.stage;
};

}  // namespace quorate::sim::requests
