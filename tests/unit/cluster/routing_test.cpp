#include "cluster/routing_writer.h"

#include "unit/cluster/fleet.h"

namespace quorate::cluster {
namespace {

TEST(Routing, NamesTheFirstLiveCandidateWhileAShardElects) {
  Fleet fleet(7, 3, {{0, 1, 2}, {4, 5, 3}});
  for (const unsigned dead : {0, 1}) {
    fleet.fail(dead);
    const auto routing = make_routing(fleet.map);
    EXPECT_EQ(routing->owner(0)->state, Routing::Shard::State::kElecting);
    EXPECT_EQ(routing->nodes[routing->owner(0)->contact].id, id_of(dead + 1));
  }
}

}  // namespace
}  // namespace quorate::cluster
