// The cluster's map in the forms that clients ask for. Each is built once for each map, because thousands of
// clients ask at the moment of a failover.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "cluster/routing.h"
#include "resp/writer.h"
#include "serving/router.h"

namespace quorate::node {

class Topology {
 public:
  enum Form { kSlots, kShards, kNodes };

  explicit Topology(std::uint16_t stand_in_port) : stand_in_port_(stand_in_port) {}

  std::uint16_t stand_in_port() const { return stand_in_port_; }
  void write(Form form, const serving::Router& router, resp::Writer& reply);

 private:
  const std::uint16_t stand_in_port_;
  std::uint64_t revision_ = 0;                          // The router's.
  std::array<std::array<resp::Buffer, 2>, 3> replies_;  // By form, then RESP2 or RESP3.
};

// One line of CLUSTER NODES, without its line end.
std::string describe_node(const cluster::Routing& routing, cluster::Routing::NodeIndex index);

}  // namespace quorate::node
