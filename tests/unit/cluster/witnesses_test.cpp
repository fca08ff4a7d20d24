#include "cluster/state/witnesses.h"

#include "fleet.h"

namespace quorate::cluster {
namespace {

TEST(Witnesses, DuringAnUpgradeALiveCopyNeedsItsMates) {
  Fleet fleet{9, 3, {{0, 1, 2}, {3, 4, 5}, {6, 7, 8}}, 2};
  Tally voters(fleet.map.roll());
  for (std::size_t seat = 0; seat < fleet.map.roll().seats.size(); ++seat)
    voters.count(seat, Tally::Voice::kRestarted);
  std::set<NodeId> present;
  const auto answer = [&](unsigned node) {
    present.insert(id_of(node));
    fleet.map.note_heard(id_of(node), fleet.node(node).run);
  };
  for (unsigned node = 0; node < 8; ++node) answer(node);
  ASSERT_EQ(fleet.map.common_level(), kFirstProtocolLevel);
  EXPECT_FALSE(may_renew(fleet.map, voters, present));
  answer(8);
  EXPECT_TRUE(may_renew(fleet.map, voters, present));
}

}  // namespace
}  // namespace quorate::cluster
