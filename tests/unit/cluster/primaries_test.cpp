#include "cluster/healing/primaries.h"

#include "unit/cluster/fleet.h"

namespace quorate::cluster {
namespace {

// Rack 0 leads too many shards, all because of one host whose shards' replicas are still catching up.
TEST(HandOvers, NoneIsTakenFromAnEvenHostWhileBetterOnesAreComing) {
  Fleet fleet(10, 2, {{0}, {2}, {4}, {6, 7}, {9, 8}}, 1);
  for (const unsigned number : {6, 8}) fleet.edit(number, [](NodeEntry& entry) { entry.host = "even"; });
  for (std::uint16_t shard = 0; shard < 3; ++shard)
    fleet.edit(2 * shard + 1, [&](NodeEntry& entry) { entry.shard = ShardId(shard); });
  EXPECT_TRUE(plan_hand_overs(fleet.map, Census(fleet.map)).empty());

  Record admitted = fleet.record(0);
  admitted.in_sync.push_back(fleet.node(1).member());
  fleet.choose(admitted);
  const std::vector<Directive> planned = plan_hand_overs(fleet.map, Census(fleet.map));
  ASSERT_EQ(planned.size(), 1);
  EXPECT_EQ(planned[0].to, id_of(1));
}

}  // namespace
}  // namespace quorate::cluster
