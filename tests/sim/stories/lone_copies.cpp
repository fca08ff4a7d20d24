#include "sim/stories/lone_copies.h"

#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

void wake(Story& story, const Nodes& nodes) {
  for (const NodeNumber node : nodes) story.process(node)->resume(Process::Part::kAll);
}

void lend_no_copies(Story& story) {
  story.network.impair(story.all(), story.all(), {Story::kinds<cluster::Assign, cluster::RelayBatch>()});
}

void await_one_copy(Story& story) {
  if (!story.run_until([&] { return story.copies(0).size() == 1; }, 10s))
    throw Violation{"it was not left alone", ""};
}

// Returns shard 0's copies as they were.
Nodes leave_the_primary_alone(Story& story) {
  const Nodes copies = story.copies(0);
  lend_no_copies(story);
  story.lose({copies[1], copies[2]}, Loss::kPause);
  await_one_copy(story);
  return copies;
}

// The primary's stream reaches no one, so that the replicas stay out once they are back.
Nodes keep_the_primary_alone(Story& story) {
  const Nodes copies = leave_the_primary_alone(story);
  story.network.impair({copies[0]}, story.all(), {kLinkPackets});
  story.run_for(200ms);
  return copies;
}

STORY(LoneCopy, ReplicasThatStalledTogetherSucceedTheirPrimary) {
  for (const Loss loss : {Loss::kKill, Loss::kPowerCut}) {
    Story story({.shards = 5});
    const Nodes copies = leave_the_primary_alone(story);
    story.lose({copies[0]}, loss);
    wake(story, {copies[1], copies[2]});

    EXPECT_LT(story.outage(), 4);
    story.heal();
  }
}

STORY(LoneCopy, ReplicasThatWereKilledInTurnSucceedAPrimaryThatIsLost) {
  Story story({.shards = 5});
  const Nodes copies = story.copies(0);
  lend_no_copies(story);
  for (const NodeNumber node : {copies[2], copies[1]}) {
    story.kill(node);
    story.run_for(2s);
  }
  await_one_copy(story);
  story.lose({copies[0]}, Loss::kPowerCut);
  for (const NodeNumber node : {copies[2], copies[1]}) story.start(node);

  EXPECT_LT(story.outage(), 4);
  story.heal();
}

STORY(LoneCopy, ReplicasThatLostPowerSucceedAPrimaryThatIsLost) {
  Story story({.shards = 5});
  const Nodes copies = leave_the_primary_alone(story);
  story.lose(copies, Loss::kPowerCut);
  for (const NodeNumber node : {copies[2], copies[1]}) story.start(node);

  EXPECT_LT(story.outage(), 4);
  story.heal();
}

STORY(LoneCopy, AReplicaThatRestartedAndFollowedSucceedsAPrimaryThatNeverAdmittedIt) {
  Story story({.shards = 5});
  const Nodes copies = leave_the_primary_alone(story);
  story.network.impair({copies[0]}, story.all(), {Story::kinds<cluster::Prepare, cluster::RelayBatch>()});
  story.kill(copies[1]);
  story.start(copies[1]);
  story.await("caught-up", copies[0]);
  story.kill(copies[0]);

  EXPECT_TRUE(story.run_until([&] { return story.primary(0) == copies[1]; }, 4s));
  wake(story, {copies[2]});
  story.heal();
}

STORY(LoneCopy, AReplicaThatStalledThroughATakeOverSucceedsAnHeirThatHadNoMore) {
  Story story({.shards = 5});
  story.clients.stop();
  story.run_for(100ms);
  const Nodes copies = story.copies(0);
  lend_no_copies(story);
  story.network.impair({copies[2]}, story.all(), {kLinkPackets});
  story.kill(copies[0]);
  story.await("take-over", copies[1]);
  story.lose({copies[2]}, Loss::kPause);
  await_one_copy(story);
  story.kill(copies[1]);
  wake(story, {copies[2]});

  EXPECT_TRUE(story.run_until([&] { return story.primary(0) == copies[2]; }, 4s));
  story.heal();
}

FOLDER_STORY(LoneCopy, DoesNotOutliveAnAdmissionThatOlderVotersHaveForgotten) {
  Story story({});
  story.clients.stop();
  lend_no_copies(story);
  const Nodes copies = story.copies(0), mates{copies[0], copies[2]}, older = story.all_but(copies);
  story.lose(mates, Loss::kKill);
  story.run_for(8s);
  ASSERT_EQ(story.copies(0), Nodes{copies[1]});
  for (const NodeNumber node : older) story.back_up(node);
  bool claimed = false;
  story.filter = [&](NodeNumber from, NodeNumber to, std::string_view bytes) {
    const bool claims = from == copies[1] && std::holds_alternative<cluster::Accept>(message_in(bytes));
    claimed |= claims;
    return claims || !claimed || (from != copies[1] && to != copies[1]);
  };
  story.regain(mates, Loss::kKill);
  ASSERT_TRUE(story.run_until([&] { return claimed; }, 5s, 1ms));
  story.run_for(10ms);
  const auto cut = story.network.impair({copies[1]}, story.all(), {});
  story.filter = nullptr;
  ASSERT_LT(story.outage(story.record(0).slots), 10);

  for (const NodeNumber node : story.all_but({copies[1]})) story.cut_power(node);
  for (const NodeNumber node : older) story.damage(node, World::Damage::kOlder);
  story.records.voters_may_forget();
  story.network.mend(cut);
  for (const NodeNumber node : older) story.start(node);
  story.run_for(10s);
  EXPECT_NE(story.read(copies[1], 0), Outcome::kDone);
  if (story.plan.folders != Folders::kCopies) return story.heal();
  // The other shards have only copied folders, and stay down.
  for (const NodeNumber node : copies) story.start(node);
  EXPECT_LT(story.outage(story.record(0).slots), 20);
}

// The two have a write that their heir lacked, and that it has shown to be absent.
STORY(LoneCopy, CopiesThatWereLostTogetherSucceedTheirLoneHeir) {
  for (const Loss loss : {Loss::kKill, Loss::kPowerCut, Loss::kPause}) {
    for (const std::size_t returning : {0, 1}) {
      SCOPED_TRACE(fmt::format("{} {}", static_cast<int>(loss), returning));
      Story story({.shards = 5});
      story.clients.stop();
      story.run_for(100ms);
      const Nodes copies = story.copies(0);
      lend_no_copies(story);
      story.network.impair({copies[2]}, story.all(), {kLinkPackets});
      story.process(copies[0])->submit({story.key_of(0), true});
      story.run_for(5ms);
      story.lose({copies[1]}, loss);
      story.lose({copies[0]}, loss);
      await_one_copy(story);
      story.run_for(100ms);
      EXPECT_EQ(story.read(copies[2], 0), Outcome::kDone);
      story.cut_power(copies[2]);
      story.regain({copies[returning]}, loss);

      ASSERT_TRUE(story.run_until([&] { return story.primary(0) == copies[returning]; }, 5s));
      story.run_for(100ms);
      EXPECT_EQ(story.read(copies[returning], 0), Outcome::kDone);
      story.regain({copies[1 - returning]}, loss);
      story.clients.start();
      story.heal();
    }
  }
}

STORY(LoneCopy, SucceedsAnHeirThatRestartedAndFollowedItBeforeItsClaimWasKnown) {
  Story story({.shards = 5});
  const Nodes copies = keep_the_primary_alone(story);
  NodeNumber heir = kNobody;
  story.drop<cluster::Accepted>([&](NodeNumber, NodeNumber to, const auto&) {
    if (to == copies[1] || to == copies[2]) heir = to;
    return to == heir;
  });
  wake(story, {copies[1], copies[2]});
  ASSERT_TRUE(story.run_until([&] { return heir != kNobody; }, 10s, 100us));
  story.network.mend_all();
  lend_no_copies(story);
  const auto no_ballots =
      story.network.impair(story.all(), story.all(), {Story::kinds<cluster::Prepare, cluster::PreVote>()});
  story.kill(heir);
  story.start(heir);
  story.run_for(1s);
  story.filter = nullptr;
  story.network.mend(no_ballots);
  EXPECT_LT(story.outage(), 10);
  story.heal();
}

STORY(LoneCopy, AnHeirStillShowsWhatItInheritedAfterAPowerCut) {
  Story story({.shards = 5});
  story.clients.stop();
  story.run_for(100ms);
  const Nodes copies = story.copies(0);
  lend_no_copies(story);
  story.kill(copies[1]);
  story.process(copies[0])->submit({story.key_of(0), true});
  story.run_for(1ms);
  story.kill(copies[0]);
  story.await("take-over", copies[2]);
  story.run_for(10ms);
  ASSERT_EQ(story.read(copies[2], 0), Outcome::kDone);
  story.cut_power(copies[2]);
  story.start(copies[2]);
  story.await("take-over", copies[2]);
  story.run_for(200ms);
  EXPECT_EQ(story.read(copies[2], 0), Outcome::kDone);
}

STORY(OpenBugs, AnHeirFromItsDiskStillShowsWhatItInheritedAfterAPowerCut) {
  Story story({.shards = 5});
  story.clients.stop();
  story.run_for(100ms);
  const Nodes copies = story.copies(0);
  lend_no_copies(story);
  ASSERT_EQ(story.write(copies[0], 0), Outcome::kDone);
  story.lose(copies, Loss::kKill);
  story.start(copies[2]);
  story.await("take-over", copies[2]);
  story.run_for(10ms);
  ASSERT_EQ(story.read(copies[2], 0), Outcome::kDone);
  story.cut_power(copies[2]);
  story.start(copies[2]);
  story.await("take-over", copies[2]);
  story.run_for(200ms);
  expect_failure(story.read(copies[2], 0) == Outcome::kDone, "it shows the key again");
}

STORY(LoneCopy, GivesWayIfNoCopyCanLinkToIt) {
  Story story({.shards = 5});
  const Nodes copies = keep_the_primary_alone(story);
  wake(story, {copies[1], copies[2]});

  EXPECT_LT(story.outage(), 8);
  story.heal();
}

// The joiner's snapshot holds the lone write, and the primary dies before it can admit the joiner.
STORY(LoneCopy, AFullCopyOfALoneWriteGivesWayToAnEligibleHeirWithNoAlarm) {
  for (const bool restarts : {false, true}) {
    Plan plan{.shards = 5, .spares = 1};
    plan.replication.backlog_bytes = 4000;
    plan.replication.idle_backlog_bytes = 200;
    plan.replication.compact_after_bytes = 1000;
    Story story(plan);
    story.run_for(20s);
    story.clients.stop();
    story.run_for(100ms);
    const Nodes copies = story.copies(0);
    const NodeNumber spare =
        story.nodes([&](NodeNumber node) { return !story.process(node)->agent().map().self().shard; }).at(0);
    story.network.impair(story.all(), story.all_but({spare}), {Story::kinds<cluster::Assign>()});
    for (const NodeNumber node : {copies[1], copies[2]}) story.kill(node);
    story.process(copies[0])->submit({story.key_of(0), true});
    const auto held_off = story.network.impair({spare}, story.all(), {kLinkPackets});
    await_one_copy(story);
    story.network.mend(held_off);
    story.network.impair({copies[0]}, story.all(), {Story::kinds<cluster::Prepare, cluster::RelayBatch>()});
    story.run_for(2s);
    ASSERT_EQ(story.process(spare)->data().replica().stats().counters.rebuilds, 1);
    ASSERT_TRUE(story.process(copies[0])->data().replica().has_lone_writes());
    ASSERT_TRUE(story.process(spare)->data().replica().stats().status.on_disk);
    story.kill(copies[0]);
    if (restarts) {
      story.kill(spare);
      story.start(spare);
      story.run_for(500ms);
      EXPECT_GT(story.process(spare)->data().replica().stats().applied.value, 0);
    }
    for (const NodeNumber node : {copies[1], copies[2]}) story.start(node);
    story.clients.start();

    EXPECT_LT(story.outage(), 6);
    story.heal();
  }
}

FOLDER_STORY(LoneCopy, DoesNotOutliveItsHeirOnTheWordOfOlderVoters) {
  Story story({});
  story.clients.stop();
  lend_no_copies(story);
  for (const unsigned shard : {1, 2})
    story.kill(story.copies(shard).back());  // So three nodes are most copies.
  story.run_for(3s);
  const Nodes copies = keep_the_primary_alone(story);
  story.run_for(3s);
  const Nodes older = story.nodes([&](NodeNumber node) {
    return std::ranges::count(copies, node) == 0 && story.process(node) &&
           story.process(node)->agent().stats().seated;
  });
  for (const NodeNumber node : older) story.back_up(node);
  const auto cut = story.network.impair({copies[0]}, story.all(), {});
  wake(story, {copies[1], copies[2]});
  story.outage();

  for (const NodeNumber node : story.all_but({copies[0]})) story.cut_power(node);
  for (const NodeNumber node : older) story.damage(node, World::Damage::kOlder);
  story.records.voters_may_forget();
  story.network.mend(cut);
  for (const NodeNumber node : older) story.start(node);
  story.run_for(10s);
  EXPECT_NE(story.read(copies[0], 0), Outcome::kDone);
  story.heal();
}

STORY(LoneCopy, LetsGoOfItsFollowersWhenOnlyTheirLinksReachIt) {
  Story story({.shards = 5});
  const Nodes copies = leave_the_primary_alone(story);
  story.network.impair({copies[0]}, story.all(), {~kLinkPackets});
  wake(story, {copies[1], copies[2]});

  EXPECT_LT(story.outage(), 8);
  story.heal();
}

STORY(LoneCopy, KnowsWhenItIsCutOff) {
  Story story({.shards = 5});
  const Nodes copies = leave_the_primary_alone(story);
  const auto out_of_reach = [&] {
    return story.process(copies[0])
        ->data()
        .replica()
        .out_of_reach(story.process(copies[0])->clock().now())
        .size();
  };
  story.run_for(5s);
  EXPECT_EQ(out_of_reach(), 0);
  const auto cut = story.network.impair({copies[0]}, story.all(), {});
  story.run_for(5s);
  EXPECT_EQ(out_of_reach(), 2);
  story.network.mend(cut);
  story.run_for(3s);
  EXPECT_EQ(out_of_reach(), 0);
  wake(story, {copies[1], copies[2]});
  story.heal();
}

STORY(LoneCopy, ServesReadsWhileMostVotersAnswer) {
  Story story({.shards = 5});
  story.clients.stop();
  story.run_for(100ms);
  const Nodes copies = leave_the_primary_alone(story);
  story.run_for(100ms);
  EXPECT_EQ(story.read(copies[0], 0), Outcome::kDone);

  story.network.impair({copies[0]}, story.all(), {});
  EXPECT_EQ(story.read(copies[0], 0), Outcome::kRefused);
  wake(story, {copies[1], copies[2]});
  story.heal();
}

}  // namespace

void a_lone_primary_is_deposed_by_an_eligible_copy() {
  Story story({.shards = 5});
  story.clients.stop();
  story.run_for(100ms);
  const Nodes copies = keep_the_primary_alone(story);
  story.network.impair({copies[0]}, story.all(), {});
  wake(story, {copies[1], copies[2]});
  story.outage();
  story.read(copies[0], 0);
  story.heal();
}

// The voters learn that the take-over was chosen only from the next news, and none reaches them.
void a_lone_primary_meets_a_take_over_that_only_its_voters_know() {
  Story story({.shards = 5});
  story.clients.stop();
  story.run_for(100ms);
  const Nodes copies = keep_the_primary_alone(story);
  const Nodes others = story.all_but({copies[1], copies[2]});
  story.network.impair(story.all(), story.all(), {Story::kinds<cluster::PreVote>()});
  const auto cut = story.network.impair({copies[0]}, story.all(), {});
  story.filter = [&](NodeNumber, NodeNumber to, std::string_view bytes) {
    const cluster::Message message = message_in(bytes);
    const auto* news = std::get_if<cluster::News>(&message);
    return !news || news->records.empty() || std::ranges::count(others, to) == 0;
  };
  wake(story, {copies[1], copies[2]});
  story.await("take-over");
  story.network.mend(cut);
  story.network.impair({copies[0]}, story.all(), {Story::kinds<cluster::Prepare, cluster::Probe>()});
  story.outage();
  story.read(copies[0], 0);
  story.filter = nullptr;
  story.heal();
}

void a_copy_that_was_once_eligible_has_missed_writes() {
  Story story({.shards = 5});
  const Nodes copies = leave_the_primary_alone(story);
  story.network.impair({copies[2]}, story.all(), {kLinkPackets});
  wake(story, {copies[1]});
  story.outage();
  story.lose({copies[0]}, Loss::kPause);
  story.network.impair({copies[1]}, story.all(), {});
  wake(story, {copies[2]});
  story.run_for(5s);
  story.read(copies[2], 0);
  wake(story, {copies[0]});
  story.heal();
}

void a_dropped_copy_comes_back_on_an_older_folder() {
  Story story({.shards = 5});
  const NodeNumber older = story.candidate(0);
  story.back_up(older);
  story.run_for(1s);
  const Nodes copies = leave_the_primary_alone(story);
  story.lose({copies[0], older}, Loss::kPowerCut);
  story.damage(older, World::Damage::kOlder);
  story.start(older);
  story.run_for(5s);
  story.read(older, 0);
  wake(story, {copies[2]});
  story.heal();
}

void a_lone_heir_shows_a_write_that_its_mate_lacks() {
  Story story({.shards = 5});
  story.clients.stop();
  story.run_for(100ms);
  const Nodes copies = story.copies(0);
  lend_no_copies(story);
  story.kill(copies[1]);
  story.process(copies[0])->submit({story.key_of(0), true});
  story.run_for(1ms);
  story.kill(copies[0]);
  await_one_copy(story);
  story.run_for(100ms);
  story.read(copies[2], 0);
  story.cut_power(copies[2]);
  story.start(copies[1]);
  story.run_for(5s);
  story.read(copies[1], 0);
  story.clients.start();
  story.heal();
}

// The heir shows a write that it had received, and that the other replica never got.
void a_dropped_copy_never_followed_the_primary_that_dropped_it() {
  Story story({.shards = 5});
  story.clients.stop();
  story.run_for(100ms);
  const Nodes copies = story.copies(0);
  lend_no_copies(story);
  const auto cut = story.network.impair({copies[2]}, story.all(), {kLinkPackets});
  story.process(copies[0])->submit({story.key_of(0), true});
  story.run_for(5ms);
  story.kill(copies[0]);
  story.await("take-over", copies[1]);
  story.lose({copies[2]}, Loss::kPause);
  await_one_copy(story);
  story.run_for(100ms);
  story.read(copies[1], 0);
  story.kill(copies[1]);
  story.network.mend(cut);
  wake(story, {copies[2]});
  story.run_for(5s);
  story.read(copies[2], 0);
  story.heal();
}

}  // namespace quorate::sim
