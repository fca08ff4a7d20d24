#include "sim/stories/rolling.h"

#include <nlohmann/json.hpp>

#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

using testing::HasSubstr;

// Empty if the node is ready.
std::string why_not_ready(Story& story, NodeNumber node) {
  const auto why = nlohmann::json::parse(ask(story, node, "NODE").text).at("why_not_ready");
  return why.is_null() ? "" : why;
}

bool becomes_ready(Story& story, NodeNumber node, Duration limit = 20s) {
  return story.run_until([&] { return why_not_ready(story, node).empty(); }, limit);
}

void send_sigterm(Story& story, const Nodes& nodes, Duration gap = {}) {
  for (const NodeNumber node : nodes) {
    story.process(node)->stop(true);
    story.run_for(gap);
  }
}

bool all_exit(Story& story, const Nodes& nodes, Duration limit) {
  return story.run_until(
      [&] { return std::ranges::none_of(nodes, [&](NodeNumber node) { return story.process(node); }); },
      limit);
}

void demand_writes(Story& story) {
  if (const double outage = story.outage(); outage > 1.5)
    throw Violation{"a rolling update stops writes", fmt::format("for {} s", outage)};
}

// Leaves shard 0 with two copies, and returns the node that is missing.
NodeNumber lose_a_replica(Story& story) {
  const NodeNumber lost = story.copies(0).back();
  story.kill(lost);
  story.run_for(5s);
  return lost;
}

nlohmann::json ask_drain(Story& story, NodeNumber asked, NodeNumber target, bool undo = false) {
  const nlohmann::json request{{"node", story.machine(target).folder.id.hex()}, {"undo", undo}};
  return nlohmann::json::parse(ask(story, asked, "DRAIN", request.dump()).text);
}

// Repeats the request as the tool does.
bool drain_ends(Story& story, NodeNumber asked, NodeNumber target, bool undo = false) {
  return story.run_until([&]() -> bool { return ask_drain(story, asked, target, undo).at("done"); }, 5s,
                         100ms);
}

// A node that is drained and then stops comes back, and is needed, while `stale` hears nothing.
NodeNumber let_a_copy_return_unseen(Story& story, NodeNumber stale, Loss loss) {
  const NodeNumber needed = story.copies(0)[2], good = story.primary(1);
  EXPECT_TRUE(drain_ends(story, good, needed));
  EXPECT_TRUE(drain_ends(story, good, stale));
  story.kill(needed);
  story.run_for(5s);
  story.lose({stale}, loss);
  story.start(needed);
  story.run_for(5s);
  for (const unsigned shard : {0, 2}) story.kill(story.candidate(shard));
  story.run_for(5s);
  EXPECT_EQ(story.copies(0), Nodes({story.primary(0), needed}));
  return needed;
}

STORY(Drain, ItsAnswerIsRightAsACutHealsOrAFreezeEnds) {
  for (const Loss loss : {Loss::kPartition, Loss::kPause}) {
    Story story({});
    const NodeNumber stale = story.candidate(1), needed = let_a_copy_return_unseen(story, stale, loss);
    story.stage.after(100ms, [&] { story.regain({stale}, loss); });
    EXPECT_FALSE(ask_drain(story, stale, needed).at("done"));
    for (const NodeNumber node : {stale, needed}) story.kill(node);  // Which ends their drains.
    story.heal();
  }
}

STORY(Drain, ItsEndNeedsTheNodesOwnWordButNoVoters) {
  Story story({});
  const NodeNumber drained = story.copies(0)[2], stale = story.candidate(1);
  story.lose({stale}, Loss::kPartition);
  ASSERT_TRUE(drain_ends(story, story.primary(1), drained));
  EXPECT_FALSE(drain_ends(story, stale, drained, true));
  story.network.mend_all();
  story.network.impair({stale}, story.all_but({stale, drained}), {});
  EXPECT_TRUE(drain_ends(story, stale, drained, true));
  EXPECT_FALSE(story.process(drained)->agent().map().self().draining);
  story.heal();
}

STORY(Ready, ANodeThatReturnsAsASpareWaitsForItsShard) {
  Story story({.spares = 1});
  const Nodes before = story.copies(0);
  const NodeNumber spare =
      story.nodes([&](NodeNumber node) { return !story.process(node)->agent().map().self().shard; })[0];
  story.network.impair({spare, before[2]}, {before[0], before[1]}, {kLinkPackets});
  story.kill(before[2]);
  story.run_for(7s);
  story.start(before[2]);
  EXPECT_FALSE(becomes_ready(story, before[2]));
  story.heal();
  EXPECT_TRUE(becomes_ready(story, before[2]));
}

STORY(Ready, ACopyInSyncWaitsForTheThird) {
  Story story({.shards = 1, .spares = 2});
  const Nodes copies = story.copies(0);
  for (const NodeNumber spare : story.all_but(copies)) story.kill(spare);
  story.run_for(5s);
  lose_a_replica(story);
  story.kill(copies[1]);
  story.start(copies[1]);
  story.run_for(10s);
  EXPECT_EQ(why_not_ready(story, copies[1]), "shard 0 has 2 of 3 copies in sync");
  story.start(copies[2]);
  EXPECT_TRUE(becomes_ready(story, copies[1]));
}

STORY(Ready, AVoterWaitsForItsSeat) {
  Story story({.shards = 1});
  const NodeNumber voter = story.copies(0)[2];
  story.network.impair(story.all(), story.all(), {Story::kinds<cluster::RenewalPrepare>()});
  story.kill(voter);
  story.start(voter);
  story.run_for(5s);
  EXPECT_EQ(why_not_ready(story, voter), "2 of 3 voters are seated and live");
  story.heal();
  EXPECT_TRUE(becomes_ready(story, voter));
}

STORY(Ready, NeitherAMatesDeathNorAnotherShortShardMakesANodeUnready) {
  Story story({});
  lose_a_replica(story);
  for (const NodeNumber node : story.copies(0)) EXPECT_EQ(why_not_ready(story, node), "");
  const NodeNumber other = story.candidate(1);
  story.kill(other);
  story.start(other);
  EXPECT_TRUE(becomes_ready(story, other));
}

STORY(Sigterm, ANeededCopyTakesOverWhileItWaits) {
  Story story({.shards = 1, .replicas = 1, .spares = 3});
  const NodeNumber primary = story.primary(0), replica = story.candidate(0);
  story.network.impair({primary}, story.all(), {Story::kinds<cluster::Prepare, cluster::Accept>()}, true);
  story.network.impair(story.all_but({primary, replica}), story.all(), {kLinkPackets});
  send_sigterm(story, {replica}, 3s);
  ASSERT_TRUE(story.process(replica));
  story.kill(primary);
  EXPECT_LT(story.outage(), 1.5);
  EXPECT_EQ(story.primary(0), replica);
  story.network.mend_all();
  EXPECT_TRUE(all_exit(story, {replica}, 40s));
  story.heal();
}

STORY(Sigterm, TheLastCopyStays) {
  Story story({.shards = 1});
  const Nodes copies = story.copies(0);
  story.network.impair(story.all(), story.all(), {kLinkPackets});
  story.run_for(10s);
  ASSERT_EQ(story.copies(0).size(), 1);
  const NodeNumber last = story.primary(0);
  send_sigterm(story, {last});
  EXPECT_FALSE(all_exit(story, {last}, 60s));
  story.network.mend_all();
  EXPECT_TRUE(all_exit(story, {last}, 40s));
  story.heal();
}

STORY(Sigterm, AWholeShardMovesToOtherNodesFirst) {
  Story story({});
  const Nodes copies = story.copies(0);
  send_sigterm(story, copies);
  EXPECT_TRUE(all_exit(story, copies, 20s));
  demand_writes(story);
  EXPECT_EQ(story.history.writes_in_doubt(), 0);
  story.heal();
}

STORY(Sigterm, TwoCopiesOfThreeAtOnceStopNoWrites) {
  for (const std::size_t stayer : {0, 2}) {
    Story story({.shards = 1});
    const Nodes stopped = story.all_but({story.copies(0)[stayer]});
    send_sigterm(story, stopped);
    EXPECT_FALSE(all_exit(story, stopped, 30s));
    EXPECT_EQ(story.nodes([&](NodeNumber node) { return story.process(node); }).size(), 2);
    demand_writes(story);
  }
}

STORY(Sigterm, OfTwoVotersThatNoShardNeedsOneStops) {
  for (const std::size_t stayer : {0, 1}) {
    Story story({.shards = 1, .replicas = 1, .spares = 1});
    const NodeNumber stays = story.copies(0)[stayer];
    send_sigterm(story, story.all_but({stays}), 10ms);
    story.run_for(30s);
    EXPECT_EQ(story.nodes([&](NodeNumber node) { return story.process(node); }).size(), 2);
    demand_writes(story);
  }
}

STORY(Sigterm, WithNoReplicasANodeWaitsForASpareThatIsRestarting) {
  Story story({.replicas = 0, .spares = 1});
  const NodeNumber only = story.primary(0);
  const NodeNumber spare = story.all_but({only, story.primary(1), story.primary(2)})[0];
  story.kill(spare);
  story.run_for(5s);
  send_sigterm(story, {only});
  EXPECT_FALSE(all_exit(story, {only}, 20s));
  story.start(spare);
  EXPECT_TRUE(all_exit(story, {only}, 20s));
  demand_writes(story);
}

STORY(Sigterm, ANodeThatHasJustStartedShowsThatTheClusterIsNotStopping) {
  Story story({.shards = 1});
  const NodeNumber replaced = lose_a_replica(story);
  send_sigterm(story, story.copies(0), 50ms);
  story.damage(replaced, World::Damage::kEmpty);
  story.start(replaced);
  story.run_for(20s);
  demand_writes(story);
}

void stop_a_whole_cluster(unsigned shards, Duration spread, double loss) {
  SCOPED_TRACE(fmt::format("{} shards, over {} s, with a loss of {}", shards, seconds(spread), loss));
  Story story({.shards = shards, .spares = 1, .keys_per_shard = 1, .command_gap = 500ms});
  story.network.impair(story.all(), story.all(), {.packets = kDatagrams, .loss = loss});
  send_sigterm(story, story.all(), spread / story.size());
  EXPECT_TRUE(all_exit(story, story.all(), loss == 0 ? 500ms : 3s));
  if (spread <= 50ms && loss == 0) {
    EXPECT_EQ(story.events("evict") + story.events("take-over"), 0);
  }
  story.heal();
}

STORY(Sigterm, AWholeClusterStopsQuicklyAndComesBack) {
  for (const unsigned shards : {1, 3, 9}) {
    for (const Duration spread : {0ms, 50ms, 1000ms, 5000ms}) {
      for (const double loss : {0.0, 0.2}) stop_a_whole_cluster(shards, spread, loss);
    }
  }
}

STORY(Sigterm, ALargeClusterStopsQuicklyThoughNewsOfThatIsLost) { stop_a_whole_cluster(60, 0ms, 0.2); }

STORY(Sigterm, NodesThatOutliveTheirClusterStop) {
  Story story({});
  const Nodes last = story.copies(0);
  for (const NodeNumber node : story.all_but(last)) story.kill(node);
  send_sigterm(story, last);
  EXPECT_TRUE(all_exit(story, last, story.plan.cluster.timing.leave_limit + 1s));
  story.heal();
}

STORY(Sigterm, WithNoReplicasANodeWaitsOnlyForASpare) {
  for (const unsigned spares : {0, 1}) {
    Story story({.replicas = 0, .spares = spares});
    const NodeNumber only = story.primary(0);
    send_sigterm(story, {only});
    EXPECT_TRUE(all_exit(story, {only}, spares == 0 ? 200ms : 5s));
    if (spares > 0) demand_writes(story);
    story.heal();
  }
}

}  // namespace

// Each stop is a SIGINT, so only readiness protects the shard. A new node is given its copy late.
void emptied_nodes_are_replaced_as_soon_as_each_is_ready() {
  Story story({.shards = 1, .spares = 2});
  for (const NodeNumber spare : story.all_but(story.copies(0)))
    story.process(spare)->request(
        "DRAIN", nlohmann::json{{"node", story.machine(spare).folder.id.hex()}}.dump(), nullptr);
  story.run_for(5s);
  for (const NodeNumber node : story.copies(0)) {
    const auto late =
        story.network.impair(story.all(), {node}, {Story::kinds<cluster::Assign>() | kLinkPackets}, true);
    story.process(node)->stop(false);
    all_exit(story, {node}, 5s);
    demand_writes(story);
    story.damage(node, World::Damage::kEmpty);
    story.start(node);
    if (becomes_ready(story, node, 8s)) continue;
    story.network.mend(late);
    ASSERT_TRUE(becomes_ready(story, node));
  }
  story.heal();
}

void a_spare_starts_before_a_dead_copy_is_missed() {
  Story story({});
  const NodeNumber node = story.copies(0).back();
  story.clients.stop();
  story.run_for(1s);
  story.network.impair(story.all(), story.all(),
                       {Story::kinds<cluster::Check, cluster::Prepare, cluster::Accept>()});
  story.cut_power(node);
  story.damage(node, World::Damage::kEmpty);
  story.start(node);
  if (becomes_ready(story, node, 3s)) throw Violation{"a node is ready beside a dead copy", ""};
  story.heal();
  EXPECT_TRUE(becomes_ready(story, node));
}

void a_needed_copy_gets_sigterm() {
  for (const std::size_t place : {0, 1}) {
    Story story({.shards = 1});
    const NodeNumber lost = lose_a_replica(story), needed = story.copies(0)[place];
    send_sigterm(story, {needed}, 60s);
    demand_writes(story);
    EXPECT_THAT(ask(story, story.copies(0)[1 - place], "STATUS").text,
                HasSubstr("was told to stop, but shard 0 cannot do without it"));
    story.start(lost);
    EXPECT_TRUE(all_exit(story, {needed}, 10s));
    demand_writes(story);
    EXPECT_EQ(story.history.writes_in_doubt(), 0);
    story.heal();
  }
}

// The shard could do with one copy, but that copy's replies need a majority of the voters.
void a_needed_voter_gets_sigterm() {
  Story story({.shards = 1, .replicas = 1, .spares = 1});
  const NodeNumber spare = story.all_but(story.copies(0))[0], replica = story.candidate(0);
  story.kill(spare);
  story.run_for(5s);
  send_sigterm(story, {replica}, 60s);
  if (!story.process(replica)) throw Violation{"a stop takes the voters' majority", ""};
  EXPECT_THAT(ask(story, replica, "STATUS").text, HasSubstr("a majority of the voters cannot do without it"));
  story.start(spare);
  EXPECT_TRUE(all_exit(story, {replica}, 20s));
  demand_writes(story);
  story.heal();
}

void a_new_copy_gets_sigterm_before_it_is_seated() {
  Story story({.shards = 1});
  const NodeNumber old = story.copies(0)[1], replaced = story.copies(0)[2];
  story.kill(replaced);
  story.run_for(5s);
  send_sigterm(story, {old}, 5s);
  const auto late = story.network.impair(story.all(), story.all(), {Story::kinds<cluster::PreVoteReply>()});
  story.damage(replaced, World::Damage::kEmpty);
  story.start(replaced);
  story.await("admit");
  send_sigterm(story, {replaced}, 5s);
  story.network.mend(late);
  if (!all_exit(story, {old}, 20s)) throw Violation{"two stopping nodes wait for each other", ""};
  story.run_for(5s);
  ASSERT_TRUE(story.process(replaced));
  demand_writes(story);
  story.start(old);
  EXPECT_TRUE(all_exit(story, {replaced}, 20s));
  story.heal();
}

void a_drain_is_asked_about_a_copy_that_returned_unseen() {
  Story story({});
  const NodeNumber stale = story.candidate(1),
                   needed = let_a_copy_return_unseen(story, stale, Loss::kPartition);
  if (drain_ends(story, stale, needed)) throw Violation{"a drain calls a needed copy safe to stop", ""};
  story.kill(stale);
  story.heal();
}

void a_node_that_missed_a_drain_is_asked_to_end_it() {
  Story story({});
  const NodeNumber drained = story.copies(0)[2], stale = story.candidate(1);
  story.network.impair({stale}, {drained}, {});
  story.drop<cluster::News>([&](NodeNumber, NodeNumber to, const cluster::News&) { return to == stale; });
  ASSERT_TRUE(drain_ends(story, story.primary(1), drained));
  if (drain_ends(story, stale, drained, true)) throw Violation{"a drain goes on after its end", ""};
  story.filter = nullptr;
  story.network.mend_all();
  EXPECT_TRUE(drain_ends(story, stale, drained, true));
  story.heal();
}

void a_rack_is_lost_as_soon_as_the_one_before_it_is_ready() {
  for (unsigned rack = 0; rack < 3; ++rack) {
    Story story({.racks = 3});
    const Nodes restarted = story.rack(rack);
    send_sigterm(story, restarted);
    all_exit(story, restarted, 30s);
    story.run_for(3s);
    for (const NodeNumber node : restarted) story.start(node);
    for (const NodeNumber node : restarted) EXPECT_TRUE(becomes_ready(story, node));
    const auto seats_in = [&](unsigned other) {
      return std::ranges::count_if(
          story.rack(other), [&](NodeNumber node) { return story.process(node)->agent().stats().seated; });
    };
    story.lose(story.rack(std::ranges::max({0U, 1U, 2U}, {}, seats_in)), Loss::kKill);
    demand_writes(story);
  }
}

}  // namespace quorate::sim
