// Known issues that need an exact moment. Each story is expected to miss its outcome, and must
// keep every rule of safety. Once a bug is fixed, its story asserts the outcome and moves to its own subject.
#include "sim/rack_loss.h"
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

using cluster::Accept;
using cluster::Assign;
using cluster::RelayBatch;

// Kills most voters when the node first asks them to accept a record, so that it cannot tell whether they
// did.
void lose_the_voters_at_the_next_proposal(Story& story, NodeNumber node, const Nodes& voters) {
  bool proposed = false;
  story.network.impair({node}, story.all(), {Story::kinds<RelayBatch>()}, true);
  story.drop<Accept>([&](NodeNumber from, NodeNumber, const Accept&) { return proposed |= from == node; });
  if (!story.run_until([&] { return proposed; }, 20s, 10us)) throw Violation{"nothing was proposed", ""};
  for (const NodeNumber voter : voters) story.kill(voter);
  story.filter = {};
}

STORY(OpenBugs, AShardGoesOnThoughTheVotersAreLostAsItAdmitsACopy) {
  Story story({});
  const NodeNumber primary = story.primary(0), joiner = story.candidate(0);
  story.kill(joiner);
  story.run_for(2s);
  story.start(joiner);
  lose_the_voters_at_the_next_proposal(story, primary, {story.primary(1), story.primary(2)});
  story.kill(joiner);
  story.run_for(10s);
  expect_failure(story.write(primary, 0) == Outcome::kDone, "two sound copies take a write");
  story.heal();
}

STORY(OpenBugs, AReplicaThatStalledThroughOneTakeOverWinsTheNext) {
  Story story({.shards = 5});
  const Nodes copies = story.copies(0);
  story.network.impair(story.all(), story.all(), {Story::kinds<Assign, RelayBatch>()});
  story.network.impair({copies[0]}, {copies[2]}, {kLinkPackets});
  story.lose({copies[2]}, Loss::kPause);
  story.process(copies[0])->submit({story.key_of(0), true});
  story.run_for(10ms);
  story.kill(copies[0]);
  ASSERT_TRUE(story.run_until([&] { return story.copies(0) == Nodes{copies[1]}; }, 10s));
  story.lose({copies[1]}, Loss::kPowerCut);
  story.regain({copies[2]}, Loss::kPause);
  story.run_for(10s);
  expect_failure(story.primary(0) == copies[2], "the last copy is promoted");
  story.heal();
}

STORY(OpenBugs, ARackThatIsCutOffMachineByMachineCostsNoHealthyCopy) {
  const Aftermath aftermath = lose_a_rack({.nodes = 210, .loss = Loss::kPartition, .stagger = 2s});
  EXPECT_LT(aftermath.outage, 10s);
  expect_failure(aftermath.harmed == 0, aftermath.summary());
}

STORY(OpenBugs, ANetworkPastItsLimitFailsOverInTime) {
  const Aftermath aftermath = lose_a_rack({.nodes = 210, .capacity = {400, 1000}, .latency = 20ms});
  expect_failure(aftermath.outage < 10s && aftermath.shards_down == 0, aftermath.summary());
}

}  // namespace
}  // namespace quorate::sim
