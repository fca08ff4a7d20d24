#include "cluster/state/vitals.h"

#include "cluster/state/machine.h"
#include "unit/cluster/fleet.h"

namespace quorate::cluster {
namespace {

NodeEntry on_one_machine(unsigned number, std::uint64_t maxmemory, unsigned sharers) {
  NodeEntry entry = entry_of(number, 1);
  entry.host = "same";
  entry.vitals = {.node_timeout_ms = 600, .maxmemory = maxmemory, .memory_sharers = sharers};
  return entry;
}

TEST(Vitals, AnEmptiedNodesOldIdTakesNoShareOfMemory) {
  std::vector nodes{on_one_machine(0, 0, 1), on_one_machine(1, 0, 1), on_one_machine(2, 0, 1)};
  nodes[2].address = nodes[1].address;
  EXPECT_EQ(nodes_on_machine(nodes, nodes[0]), 2);
}

TEST(Vitals, AShareFromBeforeANeighbourJoinedIsNoDifference) {
  Map map;
  map.overwrite(on_one_machine(0, 1 << 30, 2));
  map.overwrite(on_one_machine(1, 2U << 30, 1));
  EXPECT_THAT(differing_settings(map), testing::IsEmpty());
  map.overwrite(on_one_machine(1, 2U << 30, 2));
  EXPECT_THAT(differing_settings(map), testing::ElementsAre(testing::HasSubstr("maxmemory")));
}

}  // namespace
}  // namespace quorate::cluster
