#include "sim/stories/late_witnesses.h"

#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

using testing::HasSubstr;

Plan with_snapshots(Plan plan, bool without_silent) {
  plan.folders = Folders::kImages;
  plan.cluster.restart_wait = 2s;
  plan.cluster.restart_without_silent = without_silent;
  return plan;
}

void come_back_from_snapshots(Story& story, const Nodes& older) {
  story.lose(story.all(), Loss::kPowerCut);
  for (const NodeNumber node : older) story.damage(node, World::Damage::kOlder);
  story.records.voters_may_forget();
  story.regain(older, Loss::kPowerCut);
  story.run_for(8s);
}

// Returns the spare, which is in sync, intact and off.
NodeNumber go_back_to_before_the_spare(Story& story) {
  const Nodes older = story.copies(0);
  const NodeNumber spare = story.all_but(older).front();
  story.run_for(7s);
  for (const NodeNumber node : older) story.back_up(node);
  story.kill(story.candidate(0));
  story.run_until([&] { return std::ranges::count(story.copies(0), spare) > 0; }, 30s);
  story.run_for(2s);
  come_back_from_snapshots(story, older);
  return spare;
}

void demand_refusals(Story& story) {
  for (const NodeNumber node : story.all()) {
    if (story.process(node) && story.read(node, 0) == Outcome::kDone)
      throw Violation{"older folders answer", ""};
  }
}

void demand_a_stop_until_a_recovery(Story& story, NodeNumber witness) {
  story.start(witness);
  story.run_for(5s);
  demand_refusals(story);
  story.lose(story.all(), Loss::kPowerCut);
  story.regain(story.all(), Loss::kPowerCut);
  story.run_for(8s);
  demand_refusals(story);
  EXPECT_THAT(ask(story, witness, "STATUS").text, HasSubstr("it went on from older folders"));
  ASSERT_TRUE(recover(story, witness));
  EXPECT_LT(story.outage(story.record(0).slots), 10);
}

STORY(LateWitness, ASilentSpareIsNamedAndForgettingItEndsTheWait) {
  for (const bool without_silent : {false, true}) {
    Story story(with_snapshots({.shards = 1, .spares = 1}, without_silent));
    const Nodes copies = story.copies(0);
    const std::string spare = story.machine(story.all_but(copies).front()).folder.id.hex();
    story.run_for(7s);
    story.lose(story.all(), Loss::kPowerCut);
    story.regain(copies, Loss::kPowerCut);
    if (!without_silent) {
      story.run_for(8s);
      demand_refusals(story);
      EXPECT_THAT(ask(story, copies[0], "STATUS").text, HasSubstr("start " + spare.substr(0, 8)));
      ASSERT_TRUE(ask(story, copies[0], "FORGET", fmt::format(R"({{"node": "{}"}})", spare)).ok);
    }
    EXPECT_LT(story.outage(), 5);
  }
}

STORY(LateWitness, AKeeperThatReturnsStopsAnOnlyCopyThatWentBack) {
  for (const bool idle : {false, true}) {
    Story story(with_snapshots({.replicas = 0}, false));
    const NodeNumber only = story.primary(0), keeper = story.primary(2);
    const Nodes older = story.all_but({keeper});
    story.run_for(2s);
    for (const NodeNumber node : older) story.back_up(node);
    story.run_for(4s);
    story.stage.overlook_violations();
    come_back_from_snapshots(story, older);
    ASSERT_EQ(story.read(only, 0), Outcome::kDone);
    if (idle) story.clients.stop();
    story.run_for(10s);
    story.start(keeper);
    story.run_for(3s);
    demand_refusals(story);
    if (idle) story.clients.start();
    demand_a_stop_until_a_recovery(story, keeper);
  }
}

}  // namespace

void snapshots_are_from_before_a_spare_joined() {
  Story story(with_snapshots({.shards = 1, .spares = 1}, false));
  go_back_to_before_the_spare(story);
  demand_refusals(story);
  story.heal();
}

void an_intact_copy_returns_to_a_shard_that_went_back() {
  Story story(with_snapshots({.shards = 1, .spares = 1}, true));
  story.stage.overlook_violations();
  const NodeNumber spare = go_back_to_before_the_spare(story);
  demand_a_stop_until_a_recovery(story, spare);
  EXPECT_FALSE(story.machine(spare).set_aside.empty());
}

}  // namespace quorate::sim
