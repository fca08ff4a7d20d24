// Nodes that join a cluster or a shard, and what stands in their way.
#include <nlohmann/json.hpp>

#include "cluster/wire/datagram.h"
#include "sim/stories/story.h"
#include "sim/stories/two_sides.h"

namespace quorate::sim {
namespace {

using nlohmann::json;

// Only a node that is no seed saved the map, and nobody is where that map says.
STORY(Joining, SeedsThatNeverSavedTheMapAreFoundAgain) {
  Story story({.shards = 1, .spares = 1});
  for (const NodeNumber node : story.all()) {
    story.kill(node);
    story.change_address(node);
    if (node < 3) story.lose_map(node);
  }
  for (const NodeNumber node : story.all()) story.start(node);
  story.run_for(5s);
  for (const NodeNumber node : story.all()) ASSERT_TRUE(story.process(node)->agent().map().formed()) << node;
}

STORY(Joining, SeedsThatAreAllEmptiedFollowOneThatIsToldWhereToJoin) {
  for (const bool moved : {false, true}) empty_every_seed(moved);
}

// While a large cluster forms, every entry changes. A node that pulls from several others then holds entries
// that each of them lacks, so no answer ever fits in one batch.
STORY(Joining, EndsThoughTheJoinerKnowsBetterThanItsSource) {
  Story story({.shards = 3, .spares = 600, .racks = 7, .nodes_per_host = 20});
  const NodeNumber joiner = 500;
  story.kill(joiner);
  story.lose_map(joiner);
  story.start(joiner);
  unsigned batches = 0;
  story.filter = [&](NodeNumber from, NodeNumber to, std::string_view bytes) {
    if (to != joiner || !std::holds_alternative<cluster::PullAgain>(message_in(bytes)) || ++batches > 1)
      return true;
    const cluster::Envelope envelope = cluster::open_datagram(bytes).value();
    for (cluster::NodeEntry entry : story.process(from)->agent().map().nodes()) {
      entry.version = entry.version.next();
      const cluster::Message news = cluster::News{.nodes = {entry}};
      story.process(joiner)->receive(
          story.machine(from).address,
          cluster::make_datagram(envelope.addressee, encoded(envelope.header), encoded(news)));
    }
    return true;
  };
  EXPECT_TRUE(story.run_until([&] { return story.process(joiner)->agent().map().formed(); }, 500ms));
  EXPECT_GT(batches, 1);
  EXPECT_LT(batches, 10);
}

STORY(Joining, CreateAnswersOnceEveryNodeHasSavedTheMap) {
  World world({.shards = 2, .sync_time = 20ms}, Detail::kSilent);
  world.run_for(1s);
  world.set_disk(4, DiskTrouble::kNone, 300ms);
  const cluster::Answer answer = ask(world, 0, "CREATE", request_to_create(world));
  EXPECT_EQ(json::parse(answer.text)["warnings"], json::array());
  for (const NodeNumber node : world.all()) {
    world.cut_power(node);
    world.start(node);
    EXPECT_TRUE(world.process(node)->agent().map().formed()) << node;
  }
}

STORY(Joining, PrimariesKeepTheirSeatsWhileTheirFirstSavesAreUnderWay) {
  for (NodeNumber slow = 0; slow < 9; ++slow) {
    World world({.shards = 3}, Detail::kSilent);
    world.process(slow)->pause(Process::Part::kDisk);
    const std::string request = request_to_create(world);
    world.process((slow + 1) % 9)->request("CREATE", request, [](const auto&) {});
    world.run_for(3s);
    for (const NodeNumber node : world.all())
      EXPECT_EQ(world.process(node)->agent().map().roll().number, 1) << slow;
  }
}

STORY(Joining, CreateNamesANodeThatDoesNotSaveTheMap) {
  World world({.shards = 2}, Detail::kSilent);
  const std::string request = request_to_create(world);
  world.process(4)->pause(Process::Part::kDisk);
  EXPECT_THAT(json::parse(ask(world, 0, "CREATE", request).text)["warnings"].get<std::vector<std::string>>(),
              testing::ElementsAre(testing::HasSubstr(world.machine(4).address.text())));
}

// Datagrams overtake each other, so the roll often comes ahead of its records.
STORY(Joining, NoCopyOfANewClusterIsDroppedForHearingOfItLate) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Plan plan{.seed = seed, .shards = 5, .replicas = 1, .sync_time = 20ms};
    plan.replication.timing = {Timeouts{.evict_after = Timeouts::kShortest}};
    Story story(plan);
    EXPECT_LT(story.now(), Instant(1600ms)) << seed;
    EXPECT_EQ(story.events("evict") + story.events("take-over"), 0) << seed;
  }
}

STORY(Joining, NoCopyIsMovedByARebalancerThatHasYetToLearnOfAllNodes) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Story story({.seed = seed, .shards = 21, .racks = 7, .keys_per_shard = 1});
    EXPECT_EQ(story.events("heal"), 0) << seed;
  }
}

// Another shard has heard from all three copies since the power cut, and they have not heard from each other.
STORY(Joining, AnyNodeKnowsThatAShardNeedsRecovery) {
  const WithFolders unsealed(Folders::kUnsealed);  // Two sealed ones would go on by themselves.
  Story story({.shards = 5, .racks = 5});
  const Nodes copies = story.copies(0);
  const NodeNumber asked = story.primary(1);
  for (const NodeNumber node : copies) story.cut_power(node);
  story.start(copies[2]);
  story.run_for(20s);
  story.kill(copies[2]);
  story.damage(copies[2], World::Damage::kEmpty);
  story.change_address(copies[2]);
  story.start(copies[0]);
  story.start(copies[1]);
  story.run_for(20s);

  EXPECT_EQ(json::parse(ask(story, asked, "STATUS").text)["shards"][0]["state"], "down");
  ASSERT_TRUE(recover(story, asked));
  EXPECT_LT(story.outage(), 10);
}

STORY(Joining, JoinersThatCannotReachTheirPrimaryAreReplacedByTheOtherSpares) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Story story({.seed = seed, .shards = 1, .spares = 3});
    const Nodes copies = story.copies(0);
    const Nodes spares = story.all_but(copies);
    const NodeNumber first_choice = *std::ranges::find(
        spares, story.plan.rack_of(copies[2]), [&](NodeNumber node) { return story.plan.rack_of(node); });
    story.network.impair({copies[0]}, {copies[1], first_choice}, {kLinkPackets});
    ASSERT_TRUE(story.run_until([&] { return story.copies(0).size() == 2; }, 5s));
    story.kill(copies[2]);
    EXPECT_LT(story.outage(), 10);
    const auto healthy = [&] {
      return story.copies(0).size() == 3 && std::ranges::count(story.copies(0), copies[1]) == 0;
    };
    EXPECT_TRUE(story.run_until(healthy, 15s));
    story.heal();
  }
}

// The rebalancer may be on any of the racks.
STORY(Joining, AShardBorrowsFromARackThatItsPrimaryCanReach) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Story story({.seed = seed});
    const Nodes copies = story.copies(0);
    const auto rack_of = [&](NodeNumber node) { return story.rack(story.plan.rack_of(node)); };
    story.network.impair(rack_of(copies[0]), rack_of(copies[1]), {});
    story.run_for(8s);
    story.kill(story.copies(0).back());
    story.run_for(1s);
    EXPECT_LT(story.outage(story.record(0).slots), 12) << seed;
    story.heal();
  }
}

STORY(Joining, APrimaryThatNoJoinerCanReachDoesNotUseUpTheSpares) {
  Story story({.shards = 2, .spares = 8});
  const Nodes copies = story.copies(0);
  story.network.impair({copies[0]}, story.all_but(copies), {kLinkPackets});
  story.kill(copies[2]);
  story.run_for(40s);
  story.kill(story.copies(1).back());
  story.run_for(1s);
  EXPECT_TRUE(story.run_until([&] { return story.copies(1).size() == 3; }, 8s));
  story.heal();
}

STORY(Joining, TheProtocolLevelRisesOnlyOnceEveryNodeKnowsIt) {
  Story story({.spares = 1});
  const ProtocolLevel present = highest_protocol_level();
  const auto level_at = [&](NodeNumber node) { return story.process(node)->agent().map().roll().level; };
  const NodeNumber last = story.all().back();
  story.kill(last);
  for (const NodeNumber node : story.all_but({last})) {
    story.kill(node);
    story.install(node, present + 1);
    story.start(node);
    story.run_for(3s);
  }
  EXPECT_EQ(level_at(0), present);
  story.install(last, present + 1);
  story.heal();
  story.run_for(3s);
  for (const NodeNumber node : story.all()) EXPECT_EQ(level_at(node), present + 1);
}

}  // namespace
}  // namespace quorate::sim
