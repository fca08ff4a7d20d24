// Shards that must wait, since going on could lose a write.
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

// Kills most voters when the node first asks them to accept a record, so that it cannot tell whether they
// did.
void lose_the_voters_at_the_next_proposal(Story& story, NodeNumber node, const Nodes& voters) {
  bool proposed = false;
  story.network.impair({node}, story.all(), {Story::kinds<cluster::RelayBatch>()}, true);
  story.drop<cluster::Accept>(
      [&](NodeNumber from, NodeNumber, const cluster::Accept&) { return proposed |= from == node; });
  if (!story.run_until([&] { return proposed; }, 20s, 10us)) throw Violation{"nothing was proposed", ""};
  for (const NodeNumber voter : voters) story.kill(voter);
  story.filter = {};
}

// The joiner may be in sync, and could later take over without any write that was acknowledged now.
STORY(Waiting, AShardWaitsIfTheVotersAreLostAsItAdmitsACopy) {
  Story story({});
  const NodeNumber primary = story.primary(0), joiner = story.candidate(0);
  story.kill(joiner);
  story.run_for(2s);
  story.start(joiner);
  lose_the_voters_at_the_next_proposal(story, primary, {story.primary(1), story.primary(2)});
  story.kill(joiner);
  story.run_for(10s);
  EXPECT_NE(story.write(primary, 0), Outcome::kDone);
  EXPECT_THAT(ask(story, primary, "STATUS").text, testing::HasSubstr("voters"));
  story.heal();
}

// The first heir may have shown the write that this replica lacks.
STORY(Waiting, AReplicaThatStalledThroughOneTakeOverDoesNotWinTheNext) {
  Story story({.shards = 5});
  const Nodes copies = story.copies(0);
  story.network.impair(story.all(), story.all(), {Story::kinds<cluster::Assign, cluster::RelayBatch>()});
  story.network.impair({copies[0]}, {copies[2]}, {kLinkPackets});
  story.lose({copies[2]}, Loss::kPause);
  story.process(copies[0])->submit({story.key_of(0), true});
  story.run_for(10ms);
  story.kill(copies[0]);
  ASSERT_TRUE(story.run_until([&] { return story.copies(0) == Nodes{copies[1]}; }, 10s));
  story.lose({copies[1]}, Loss::kPowerCut);
  story.regain({copies[2]}, Loss::kPause);
  story.run_for(10s);
  EXPECT_NE(story.primary(0), copies[2]);
  EXPECT_THAT(ask(story, copies[2], "STATUS").text,
              testing::HasSubstr("every in-sync copy has failed; restart one"));
  story.heal();
}

}  // namespace
}  // namespace quorate::sim
