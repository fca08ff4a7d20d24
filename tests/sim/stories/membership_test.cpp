#include "sim/stories/membership.h"

#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

using cluster::Assign;
using cluster::Released;

// As if the rebalancer had sent it.
void direct(Story& story, NodeNumber node, const cluster::Message& message) {
  story.deliver(story.primary(2), node, message);
}

void assign(Story& story, NodeNumber node, std::uint16_t shard) {
  direct(story, node, Assign{story.process(node)->agent().map().self().version, ShardId(shard)});
  story.run_for(1ms);
}

// It is released, and called back before its agent has acted on that. Then it is sent away again.
STORY(Membership, ANodeThatWasCalledBackAsksToLeaveAgain) {
  Story story({});
  const NodeNumber node = story.copies(0)[2];
  story.network.impair(story.all(), story.all(), {Story::kinds<Assign, cluster::RelayBatch>()});
  std::optional<Released> release;
  story.drop<Released>(
      [&](NodeNumber, NodeNumber, const Released& released) { return bool(release = released); });
  assign(story, node, 1);
  ASSERT_TRUE(story.run_until([&] { return release.has_value(); }, 5s));
  story.run_for(100ms);
  story.process(node)->pause(Process::Part::kBus);
  direct(story, node, *release);
  assign(story, node, 0);
  story.process(node)->resume(Process::Part::kBus);
  story.run_until([&] { return story.process(node)->agent().map().self().shard == ShardId(0); }, 1s, 5us);
  story.network.impair(story.all(), {node}, {Story::kinds<cluster::News>()}, true);
  story.run_until([&] { return story.copies(0).size() == 3; }, 1s, 5us);
  assign(story, node, 1);
  direct(story, node, cluster::MayRebuild{});
  story.run_for(100ms);
  story.filter = {};
  story.heal();
}

STORY(Membership, AJoinerStopsNoShardWhileTheVotersAreOutOfReach) {
  Story story({});
  const NodeNumber primary = story.primary(0), joiner = story.candidate(0);
  story.kill(joiner);
  story.run_for(2s);
  for (const unsigned shard : {1, 2}) story.kill(story.primary(shard));
  story.run_for(2s);
  story.start(joiner);
  story.await("caught-up", primary);
  story.run_for(1s);
  story.kill(joiner);
  story.run_for(4s);
  EXPECT_EQ(story.write(primary, 0), Outcome::kDone);
  story.heal();
}

STORY(Membership, MostVotersThatStopTogetherHandOverIfMostCopiesStay) {
  Story story({});
  for (const unsigned shard : {0, 1}) story.process(story.primary(shard))->stop(true);
  story.run_for(5s);
  EXPECT_LT(story.outage(), 1);
  story.heal();
}

STORY(Membership, TheSparesOfAShrinkHoldNoSeats) {
  Story story({});
  ask(story, 0, "RESHARD", R"({"shards": 1, "confirm": true})");
  story.run_for(30s);
  for (const NodeNumber spare : story.all_but(story.copies(0))) story.kill(spare);
  story.kill(story.primary(0));
  EXPECT_LT(story.outage(), 10);
}

}  // namespace

void a_copy_is_called_back_before_it_has_left() {
  Story story({});
  const NodeNumber node = story.copies(0)[2];
  story.clients.stop();
  story.network.impair(story.all(), story.all(), {Story::kinds<Assign, cluster::RelayBatch>()});
  story.drop<Released>([](NodeNumber, NodeNumber, const Released&) { return true; });
  assign(story, node, 1);
  story.await("caught-up", story.primary(0));
  story.process(node)->pause(Process::Part::kData);
  story.drop<Released>(
      [&](NodeNumber from, NodeNumber, const Released&) { return from != story.primary(0); });
  story.run_for(story.plan.cluster.timing.quit_repeat_longest + 20ms);
  assign(story, node, 0);
  story.network.impair(story.all(), {node}, {Story::kinds<cluster::News>()}, true);
  direct(story, story.primary(0), cluster::News{.nodes = {story.process(node)->agent().map().self()}});
  story.run_for(20ms);
  story.process(node)->resume(Process::Part::kData);
  story.run_for(2ms);
  direct(story, node, cluster::MayRebuild{});
  story.run_for(100ms);
  story.heal();
}

}  // namespace quorate::sim
