// A client that writes down what it is told, and a map of two shards.
#pragma once

#include <gmock/gmock.h>

#include "serving/admission.h"
#include "serving/replies.h"

namespace quorate::serving {

using resp::Reason;

struct TestClient final : Client {
  std::uint64_t input_end() override { return sent; }
  bool has_hung_up() const override { return hung_up; }
  void let_go(std::size_t size) override { writes.push_back(size); }
  void take_back(std::span<const Verdict> verdicts) override {
    for (const Verdict& verdict : verdicts)
      replaced.push_back(verdict.instead ? std::optional(verdict.instead->reason) : std::nullopt);
  }

  std::uint64_t sent = 1;
  bool hung_up = false;
  std::vector<std::size_t> writes;
  std::vector<std::optional<Reason>> replaced;
};

inline constexpr Slot kOwnSlot = 5, kOtherOwnSlot = 6, kFarSlot = 9000;

inline NodeId node_id(char digit) { return *NodeId::parse(std::string(40, digit)); }

// Node 0 is this one. It leads shard 0, with nodes 1 and 2, and node 3 leads shard 1.
inline std::shared_ptr<cluster::Routing> two_shards() {
  auto routing = std::make_shared<cluster::Routing>();
  routing->cluster = ClusterId(1);
  for (std::uint16_t n = 0; n < 4; ++n) {
    routing->nodes.push_back({.id = node_id(static_cast<char>('1' + n)),
                              .address = {"host", static_cast<std::uint16_t>(7000 + n)},
                              .shard = n / 3});
  }
  routing->shards = {{.id = ShardId(0), .replicas = {1, 2}}, {.id = ShardId(1), .primary = 3, .contact = 3}};
  for (unsigned slot = 0; slot < kSlotCount; ++slot) routing->owners[slot] = slot < kSlotCount / 2 ? 0 : 1;
  return routing;
}

inline cluster::RoutingUpdate whole(const cluster::Routing& routing) {
  cluster::RoutingUpdate update{routing, routing.nodes.size(), routing.shards.size(), {}, {}, routing.owners};
  for (const auto& node : routing.nodes) update.nodes.emplace_back(update.nodes.size(), node);
  for (const auto& shard : routing.shards) update.shards.emplace_back(update.shards.size(), shard);
  return update;
}

}  // namespace quorate::serving
