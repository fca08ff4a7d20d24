// Failovers that have gone wrong on Redis and Valkey clusters.
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

using cluster::News;
using Damage = World::Damage;
using testing::Contains;
using testing::Not;
using testing::UnorderedElementsAre;

STORY(Failover, ManyPrimariesDieTogetherAndNoVoteSplits) {
  Story story({.shards = 180, .racks = 7, .keys_per_shard = 1, .command_gap = 500ms});
  story.kill(story.primary(179));
  const double lone = story.outage();
  story.heal();

  for (const unsigned dead : {25, 89}) {
    const unsigned before = story.events("take-over");
    for (unsigned shard = 0; shard < dead; ++shard) story.kill(story.primary(shard));
    EXPECT_LT(story.outage(), lone + 0.1) << dead;
    EXPECT_EQ(story.events("take-over") - before, dead);
    story.heal();
  }
}

STORY(Failover, ReplicasThatMissTheFailLearnOfItAnyway) {
  Story story({.shards = 5});
  const Nodes copies = story.copies(0);
  const Instant deaf_until = story.now() + 1500ms;
  story.filter = [&](NodeNumber, NodeNumber to, std::string_view) {
    return story.now() > deaf_until || (to != copies[1] && to != copies[2]);
  };
  story.kill(copies[0]);
  story.run_for(1500ms);

  EXPECT_LT(story.outage(), 2);
  story.heal();
}

STORY(Failover, AReplicaThatMissedARecordIsToldWhenItStands) {
  Story story({.shards = 5});
  const Nodes copies = story.copies(0);
  story.drop<News>(
      [&](NodeNumber, NodeNumber to, const News& news) { return to == copies[1] && !news.records.empty(); });
  story.kill(copies[2]);
  story.await("evict", copies[0]);
  story.run_for(20ms);
  ASSERT_LT(story.process(copies[1])->agent().map().epoch(ShardId(0)), story.record(0).epoch);

  story.kill(copies[0]);
  story.await("take-over", copies[1]);
  EXPECT_EQ(story.read(copies[1], 0), Outcome::kDone);
  story.heal();
}

STORY(Failover, AVoteRequestMayOutrunTheFail) {
  Story story({.shards = 5});
  story.drop<News>([](NodeNumber, NodeNumber, const News& news) { return news.records.empty(); });
  story.kill(story.primary(0));

  EXPECT_LT(story.outage(), 0.3);
  story.heal();
}

STORY(Failover, TheLastCopyTakesOverWhenTheWinnerDiesToo) {
  for (Duration lead = 0us; lead < 10ms; lead += 250us) {
    Story story({.shards = 5});
    const Nodes copies = story.copies(0);
    story.kill(copies[0]);
    story.await("stand", copies[1]);
    story.run_for(lead);
    story.kill(copies[1]);

    story.await("take-over", copies[2]);
    story.run_for(10ms);
    EXPECT_EQ(story.read(copies[2], 0), Outcome::kDone) << lead.count();
    story.heal();
  }
}

STORY(Failover, ADestroyedShardFailsAloneAndNeverComesBackEmpty) {
  Story story({.shards = 5, .spares = 2});
  const Nodes copies = story.copies(2);
  const SlotSet lost = story.record(2).slots;
  for (const NodeNumber node : copies) story.kill(node);
  EXPECT_LT(story.outage(SlotSet::all() - lost), 0.05);
  const auto known_down = [&] {
    const auto routing = story.process(story.primary(0))->agent().routing();
    return routing->owner(story.key_of(2))->state == cluster::Routing::Shard::State::kDown;
  };
  EXPECT_TRUE(story.run_until(known_down, 2s));

  for (const NodeNumber node : copies) {
    story.damage(node, Damage::kEmpty);
    story.start(node);
  }
  story.run_for(30s);
  for (const NodeNumber node : story.all()) EXPECT_EQ(story.read(node, 2), Outcome::kRefused);
  EXPECT_LT(story.outage(SlotSet::all() - lost), 0.05);

  ASSERT_TRUE(recover(story, story.primary(0)));
  story.heal();
}

FOLDER_STORY(Failover, APrimaryThatRestartsAtOnceServesNothingAndRefills) {
  for (const std::optional<Damage> damage : {std::optional<Damage>(), {Damage::kEmpty}, {Damage::kOlder}}) {
    Story story({});
    const NodeNumber old_primary = story.primary(0);
    story.back_up(old_primary);
    story.run_for(2s);
    story.kill(old_primary);
    if (damage) story.damage(old_primary, *damage);
    story.start(old_primary);

    EXPECT_EQ(story.read(old_primary, 0), Outcome::kRefused);
    EXPECT_LT(story.outage(), 0.3);
    EXPECT_NE(story.primary(0), old_primary);
    story.heal();
    EXPECT_THAT(story.copies(0), Contains(old_primary));
  }
}

// Leaves shard 0 with two copies in sync, and `newcomer` in the middle of its first catch-up.
void begin_first_sync(Story& story, NodeNumber newcomer) {
  story.kill(newcomer);
  story.damage(newcomer, Damage::kEmpty);
  story.run_for(1s);
  story.start(newcomer);
  story.await("rebuilding", newcomer);
}

Plan short_backlog() {
  Plan plan{.shards = 5, .command_gap = 5ms, .link_window = 100};
  plan.replication = {.frame_bytes = 64, .backlog_bytes = 4000, .idle_backlog_bytes = 0};
  return plan;
}

STORY(Failover, ASlowGoodReplicaBeatsAnEmptyOne) {
  Story story(short_backlog());
  const Nodes copies = story.copies(0);
  begin_first_sync(story, copies[2]);
  story.process(copies[1])->set_lag(150ms);
  story.kill(copies[0]);

  EXPECT_EQ(story.await("take-over"), copies[1]);
  story.process(copies[1])->set_lag(story.plan.thread_lag);
  story.heal();
}

STORY(Failover, WithNoGoodReplicaAnEmptyOneDoesNotWin) {
  Story story(short_backlog());
  const Nodes copies = story.copies(0);
  begin_first_sync(story, copies[2]);
  story.kill(copies[0]);
  story.kill(copies[1]);
  story.run_for(20s);

  EXPECT_EQ(story.primary(0), copies[0]);
  EXPECT_EQ(story.read(copies[2], 0), Outcome::kRefused);
  story.heal();
}

STORY(Failover, APausedPrimaryWakesIntoStaleClients) {
  Story story({});
  const NodeNumber sleeper = story.primary(0);
  story.process(sleeper)->pause(Process::Part::kAll);
  EXPECT_LT(story.outage(), 1.5);
  story.run_for(20s);

  std::vector<Outcome> outcomes;
  for (int i = 0; i < 100; ++i) {
    story.process(sleeper)->submit(
        {story.key_of(0), i % 2 == 0, false, 0, [&](Outcome reply) { outcomes.push_back(reply); }});
  }
  story.process(sleeper)->resume(Process::Part::kAll);
  story.run_for(1s);

  EXPECT_EQ(outcomes, std::vector(100, Outcome::kRefused));
  EXPECT_NE(story.primary(0), sleeper);
  story.heal();
  EXPECT_THAT(story.copies(0), Contains(sleeper));
}

STORY(Failover, ABusyDataThreadKeepsItsShardAndAHungOneLosesIt) {
  Story story({});
  const NodeNumber primary = story.primary(0);
  story.process(primary)->pause(Process::Part::kData);
  story.run_for(story.plan.stall_timeout - 200ms);
  story.process(primary)->resume(Process::Part::kData);
  story.run_for(5s);
  EXPECT_EQ(story.events("fail") + story.events("take-over") + story.events("evict"), 0);

  story.process(primary)->pause(Process::Part::kData);
  EXPECT_LT(story.outage(), 10);
  EXPECT_NE(story.primary(0), primary);
  story.process(primary)->resume(Process::Part::kData);
  story.heal();
}

STORY(Failover, TheMinoritySideCannotPromote) {
  Story story({.shards = 5});
  const Nodes copies = story.copies(0);
  const Nodes minority{copies[1], story.primary(1), story.primary(2)};
  story.network.impair(minority, story.all_but(minority), {});
  story.on_moment = [&](std::string_view moment, NodeNumber node) {
    if (moment == "take-over" || moment == "fail" || moment == "renewal") {
      EXPECT_THAT(minority, Not(Contains(node))) << moment;
    }
  };

  EXPECT_FALSE(ask(story, copies[1], "FAILOVER").ok);
  story.run_for(10s);
  EXPECT_EQ(story.write(copies[1], 0), Outcome::kRefused);
  EXPECT_NE(story.write(minority[1], 1), Outcome::kDone);
  EXPECT_THAT(story.copies(0), UnorderedElementsAre(copies[0], copies[2]));
  story.on_moment = nullptr;
  story.heal();
}

// A lone survivor shows no write that was in flight (N10), so with no spare only a quiet key must be
// readable.
void override_a_disaster(unsigned spares, bool under_load) {
  Story story({.spares = spares});
  if (!under_load) story.clients.stop();
  const auto quiet_key = [&](unsigned shard) { return static_cast<Slot>(story.key_of(shard) + 1); };
  for (unsigned shard = 0; shard < 3; ++shard)
    ASSERT_EQ(story.clients.call(story.primary(shard), {quiet_key(shard), true}), Outcome::kDone);
  story.run_for(1s);
  const Nodes survivors = story.rack(0);
  const Nodes abandoned = story.all_but(survivors);
  for (const NodeNumber node : abandoned) story.kill(node);
  story.run_for(5s);
  EXPECT_THAT(ask(story, survivors[0], "RECOVER").text, testing::HasSubstr("are lost"));
  ASSERT_TRUE(recover(story, survivors[0]));
  story.run_for(5s);

  for (const NodeNumber node : abandoned) story.start(node);
  story.run_for(20s);
  for (unsigned shard = 0; shard < 3; ++shard) {
    EXPECT_THAT(story.copies(shard), testing::IsSubsetOf(survivors));
    EXPECT_EQ(story.clients.call(story.primary(shard), {quiet_key(shard), false}), Outcome::kDone);
    if (spares > 0 || !under_load) {
      EXPECT_EQ(story.read(story.primary(shard), shard), Outcome::kDone);
    }
    for (const NodeNumber node : abandoned) EXPECT_EQ(story.read(node, shard), Outcome::kRefused);
  }
  EXPECT_GT(story.events("refused"), 0);
}

STORY(Failover, AfterADisasterOverrideTheAbandonedNodesStayOut) {
  override_a_disaster(0, false);
  for (const unsigned spares : {0, 9}) override_a_disaster(spares, true);
}

}  // namespace
}  // namespace quorate::sim
