#include "sim/stories/loggers.h"

#include <nlohmann/json.hpp>

#include "sim/hooks.h"
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

using testing::HasSubstr;

// Full copies take a minute, so they end only once a story lets them.
Plan with_long_copies(Plan plan) {
  plan.cluster.timing.stalled_after = plan.replication.timing.bulk_patience = 2min;
  plan.replication.idle_backlog_bytes = 1000;
  return plan;
}

// Shard 0 loses two copies in turn, and the third goes on.
struct Bereft : Story {
  explicit Bereft(const Plan& wanted = {.shards = 7, .spares = 1}) : Story(with_long_copies(wanted)) {
    run_until([&] { return process(last)->data().replica().stats().committed.value > 4000; }, 1min);
    network.copy_time = 1min;
  }

  void lose_two(Loss loss = Loss::kKill, Duration between = 2s) {
    kill(first);
    run_for(between);
    lose({second}, loss);
  }
  void await_logger() {
    if (!run_until([&] { return record(0).logger && process(logger()) != nullptr; }, 10s))
      throw Violation{"no logger is named", words(*this, record(0))};
  }
  // Returns the logger, once some writes rest on it.
  NodeNumber log_writes(Loss loss = Loss::kKill) {
    lose_two(loss);
    await_logger();
    run_for(2s);
    return logger();
  }
  NodeNumber logger() const { return number_of(record(0).logger.value().node); }
  double own_outage() { return outage(record(0).slots); }
  void demand_writes() {
    if (own_outage() >= 20) throw Violation{"a shard stays down", words(*this, record(0))};
  }
  void destroy(NodeNumber node) {
    cut_power(node);
    damage(node, Damage::kEmpty);
  }
  nlohmann::json answer(const std::string& verb, const std::string& request = "") {
    return nlohmann::json::parse(ask(*this, primary(1), verb, request).text);
  }
  void recover_with_no_loss() {
    // A joiner would wait long for its silent primary, and the recovery for that joiner.
    for (const NodeNumber node : nodes([&](NodeNumber each) { return process(each) != nullptr; })) {
      if (!process(node)->agent().map().self().tail) continue;
      for (Socket* socket : process(node)->data().sockets()) socket->reset(false);
    }
    run_for(1s);
    const std::size_t writes = history.length(key_of(0));
    EXPECT_TRUE(recover(*this, primary(1)));
    ASSERT_TRUE(run_until([&] { return primary(0) == second; }, 5s));
    run_for(100ms);
    EXPECT_GE(process(second)->data().lists().read(key_of(0)).length, writes);
  }
  // The copy that died first, and so does not reach the tail, may return. The shard is then down.
  void lose_every_full_copy(bool older_returns) {
    for (const NodeNumber node : {last, second}) destroy(node);
    older_returns ? start(first) : destroy(first);
    for (const NodeNumber node : nodes([&](NodeNumber each) { return process(each) != nullptr; })) {
      if (process(node)->agent().map().self().shard != ShardId(0)) continue;
      for (Socket* socket : process(node)->data().sockets()) socket->reset(false);
    }
    run_for(5s);
  }
  // Returns once the new primary has the tail to lay. Another node than the logger fetches it slowly.
  void begin_recovery() {
    network.impair({logger()}, {first}, {kLinkPackets, 0, 0, 30ms});
    if (!recover(*this, primary(1)) || !run_until([&] { return record(0).laying.has_value(); }, 5s, 100us))
      throw Violation{"no tail is laid", words(*this, record(0))};
  }
  void demand_logged_writes() {
    if (!run_until([&] { return !record(0).laying; }, 20s))
      throw Violation{"a shard stays down", words(*this, record(0))};
    run_for(1s);
    read(primary(0), 0);
    finish();
  }
  void finish() {
    network.copy_time = {};
    heal();
    EXPECT_FALSE(record(0).logger || record(0).anchor);
    const auto keeps_a_tail = [&](NodeNumber node) {
      return process(node)->data().replica().stats().status.tail.has_value();
    };
    EXPECT_TRUE(run_until([&] { return nodes(keeps_a_tail).empty(); }, 5s));
  }

  NodeNumber last = copies(0)[0];
  NodeNumber second = copies(0)[1];
  const NodeNumber first = copies(0)[2];
};

// The key of shard 0 is so long that its image takes several rounds, and a write has just called for one.
struct MidImage : Bereft {
  MidImage() : Bereft({.shards = 7, .spares = 1, .replication = {.frame_bytes = 64}}) {
    clients.stop();
    while (history.length(key_of(0)) < 500) write(last, 0);
    kill(first);
    run_for(2s);
    write(last, 0);
    run_for(100ms);
    kill(second);
    await_logger();
    run_for(1s);
    const replication::ShardCopy& replica = process(last)->data().replica();
    const unsigned long images = probes().at("image_in_steps");
    process(last)->submit({key_of(0), true});
    run_until([&] { return probes().at("image_in_steps") > images; }, 1s, 10us);
    const Offset written = replica.end().offset;
    run_until([&] { return replica.committed() > written; }, 1s, 10us);
  }
};

STORY(Logger, WritesResumeSoonAfterTheSecondDeath) {
  for (const bool primary_dies : {false, true}) {
    for (const unsigned spares : {0, 1}) {
      // At once; before a spare is sent for; while a spare is copying, or long after with none.
      for (const Duration between : std::array<Duration, 3>{0s, 2s, spares > 0 ? 10s : 11min}) {
        SCOPED_TRACE(fmt::format("{} {} {}", primary_dies, spares, seconds(between)));
        Bereft story({.shards = 5, .spares = spares});
        if (primary_dies) std::swap(story.last, story.second);
        if (between > 1min) story.clients.stop();
        story.lose_two(Loss::kKill, between);

        EXPECT_LT(story.own_outage(), 0.6);
        EXPECT_EQ(story.copies(0), Nodes{story.last});
        EXPECT_TRUE(story.record(0).logger);
        story.finish();
      }
    }
  }
}

STORY(Logger, AFrozenReplicaThatIsStillLinkedDoesNotStopWritesAgain) {
  Bereft story;
  story.lose_two(Loss::kPause);
  EXPECT_LT(story.own_outage(), 1);

  for (const Instant end = story.now() + 3s; story.now() < end;) ASSERT_LT(story.own_outage(), 0.1);
  story.regain({story.second}, Loss::kPause);
  story.finish();
}

STORY(Logger, IsNotInSyncNotReadyAndServesNothing) {
  Bereft story;
  const NodeNumber logger = story.log_writes();

  const nlohmann::json shard = story.answer("STATUS")["shards"][0];
  EXPECT_EQ(shard["state"], "short");
  EXPECT_EQ(shard["in_sync"].size(), 1);
  EXPECT_EQ(shard["logger"], story.machine(logger).folder.id.hex());
  EXPECT_THAT(ask(story, logger, "NODE", "").text, HasSubstr("not in sync"));
  EXPECT_EQ(story.read(logger, 0), Outcome::kRefused);
  story.kill(story.last);
  story.run_for(5s);
  EXPECT_EQ(story.copies(0), Nodes{story.last});
  story.finish();
}

STORY(Logger, WritesAreRefusedWithTheSettingOff) {
  Bereft story(Plan{.shards = 5, .spares = 1, .replication = {.log_first = false, .frame_bytes = 2048}});
  story.lose_two();
  story.run_for(5s);

  EXPECT_EQ(story.write(story.last, 0), Outcome::kRefused);
  EXPECT_FALSE(story.record(0).eligible.empty());
  story.finish();
}

STORY(Logger, APrimaryThatRestartsWithItsDiskResumes) {
  for (const bool memory : {false, true}) {
    for (const Loss loss : {Loss::kKill, Loss::kPowerCut}) {
      const Plan plan{.shards = 7, .spares = 1};
      Bereft story(memory ? with_memory_acks(plan) : plan);
      story.log_writes();
      story.lose({story.last}, loss);
      story.start(story.last);

      EXPECT_LT(story.own_outage(), 3);
      story.finish();
    }
  }
}

STORY(Logger, APrimaryThatLostPowerWaitsForItsLogger) {
  Bereft story;
  const NodeNumber logger = story.log_writes();
  story.lose({story.last, logger}, Loss::kPowerCut);
  story.start(story.last);
  story.run_for(story.plan.cluster.restart_wait + 5s);
  EXPECT_EQ(story.read(story.last, 0), Outcome::kRefused);

  story.start(logger);
  EXPECT_LT(story.own_outage(), 4);
  story.finish();
}

STORY(Logger, TheWholeClusterComesBackFromAPowerCut) {
  for (const unsigned spares : {0, 1}) {
    for (const bool old_copies_return : {false, true}) {
      Bereft story({.shards = 7,
                    .spares = spares,
                    .cluster = {.restart_wait = 3s, .restart_without_silent = !old_copies_return}});
      story.log_writes();
      story.lose(story.all(), Loss::kPowerCut);
      story.regain(old_copies_return ? story.all() : story.all_but({story.first, story.second}),
                   Loss::kPowerCut);

      EXPECT_LT(story.outage(), 8);
      story.finish();
    }
  }
}

STORY(Logger, AnOldCopySucceedsAPrimaryThatLostItsDisk) {
  for (const bool was_primary : {false, true}) {
    for (const bool logger_restarts : {false, true}) {
      for (const Loss loss : {Loss::kKill, Loss::kPowerCut, Loss::kPause}) {
        SCOPED_TRACE(fmt::format("{} {} {}", was_primary, logger_restarts, static_cast<int>(loss)));
        Bereft story({.shards = 7, .spares = was_primary ? 0U : 1U});
        if (was_primary) std::swap(story.last, story.second);
        const NodeNumber logger = story.log_writes(loss);
        story.destroy(story.last);
        if (logger_restarts) story.kill(logger);
        story.start(logger);
        story.regain({story.second}, loss);

        EXPECT_LT(story.own_outage(), 4);
        EXPECT_EQ(story.primary(0), story.second);
        story.finish();
      }
    }
  }
}

STORY(Logger, ADeposedPrimaryTakesBackItsDroppedWritesAndSplices) {
  Bereft story;
  std::swap(story.last, story.second);
  story.log_writes(Loss::kPartition);
  const replication::Stats deposed = story.process(story.second)->data().replica().stats();
  ASSERT_GT(deposed.applied, deposed.committed);
  story.destroy(story.last);
  story.regain({story.second}, Loss::kPartition);

  EXPECT_LT(story.own_outage(), 4);
  story.finish();
}

STORY(Logger, ARecoveryKeepsTheLogOfALoggerThatLostPower) {
  Bereft story;
  const NodeNumber logger = story.log_writes();
  story.destroy(story.last);
  story.cut_power(logger);
  story.regain({logger, story.second}, Loss::kPowerCut);
  story.run_for(story.plan.cluster.restart_wait + 5s);
  EXPECT_EQ(story.read(story.second, 0), Outcome::kRefused);

  EXPECT_THAT(story.answer("RECOVER", "{}")["shards"][0]["risk"].get<std::string>(),
              HasSubstr("nothing, unless the logger's disk was rolled back"));
  story.recover_with_no_loss();
  story.finish();
}

STORY(Logger, ACopyThatIsBeingDrainedSplicesBeforeARecovery) {
  Bereft story;
  story.kill(story.first);
  story.run_for(1s);
  story.process(story.second)
      ->request("DRAIN", fmt::format(R"({{"node": "{}"}})", story.machine(story.second).folder.id.hex()), {});
  story.log_writes(Loss::kPause);
  ASSERT_TRUE(story.process(story.second)->agent().map().self().draining);
  story.destroy(story.last);
  story.regain({story.second}, Loss::kPause);
  story.run_for(5s);

  EXPECT_EQ(story.process(story.second)->data().replica().stats().status.spliced.size(), 1);
  story.recover_with_no_loss();
  story.finish();
}

STORY(Logger, OneWhoseDiskHangsStillServesWhatItHadSynced) {
  Bereft story;
  const NodeNumber logger = story.log_writes();
  story.process(logger)->pause(Process::Part::kLog);
  story.run_for(5s);
  story.destroy(story.last);
  story.start(story.second);
  story.run_for(5s);

  story.recover_with_no_loss();
  story.process(logger)->resume(Process::Part::kLog);
  story.finish();
}

STORY(Logger, WithBothDisksLostARecoveryLosesOnlyTheWritesSinceTheSecondDeath) {
  Bereft story;
  story.lose_two();
  const std::size_t before = story.history.length(story.key_of(0));
  story.await_logger();
  story.run_for(2s);
  const std::size_t after = story.history.length(story.key_of(0));
  for (const NodeNumber node : {story.logger(), story.last}) story.destroy(node);
  story.start(story.second);
  story.run_for(story.plan.cluster.restart_wait + 5s);
  EXPECT_EQ(story.read(story.second, 0), Outcome::kRefused);

  EXPECT_THAT(story.answer("RECOVER", "{}")["shards"][0]["risk"].get<std::string>(),
              HasSubstr("every write since then is lost. Its logger"));
  EXPECT_TRUE(recover(story, story.primary(1)));
  const std::size_t kept = story.process(story.second)->data().lists().read(story.key_of(0)).length;
  EXPECT_LT(kept, after);
  story.clients.stop();
  story.run_for(1s);
  EXPECT_EQ(story.read(story.second, 0), Outcome::kDone);
  EXPECT_GE(story.history.length(story.key_of(0)), before);
  story.finish();
}

STORY(Logger, WithNoFullCopyLeftTheShardStaysDownUntilItsTailIsLaid) {
  Bereft story;
  const NodeNumber logger = story.log_writes();
  story.kill(story.last);
  story.run_for(1s);
  for (const NodeNumber node : {story.last, story.first, story.second}) story.destroy(node);
  story.regain(story.all(), Loss::kPowerCut);
  story.run_for(story.plan.cluster.restart_wait + 5s);

  for (const NodeNumber node : {logger, story.last}) EXPECT_EQ(story.read(node, 0), Outcome::kRefused);
  EXPECT_THAT(story.answer("RECOVER", "{}")["shards"][0]["risk"].get<std::string>(),
              HasSubstr("gives each key that was changed while it logged, whole. All other keys are lost"));
  story.begin_recovery();
  story.demand_logged_writes();
  EXPECT_TRUE(story.machine(logger).tail_set_aside.empty());
}

STORY(Logger, ALayingOutlastsARestartOfEitherNode) {
  for (const bool older_returns : {false, true}) {
    for (const bool of_logger : {false, true}) {
      for (const unsigned parts : {0, 1, 3}) {
        SCOPED_TRACE(fmt::format("{} {} {}", older_returns, of_logger, parts));
        Bereft story({.shards = 7, .spares = 1, .replication = {.frame_bytes = 64}});
        const NodeNumber logger = story.log_writes();
        story.lose_every_full_copy(older_returns);
        const unsigned long laid = probes().at("tail_laid");
        story.begin_recovery();
        story.run_until([&] { return probes().at("tail_laid") >= laid + parts; }, 5s, 10us);
        ASSERT_TRUE(story.record(0).laying);
        const NodeNumber node = of_logger ? logger : story.primary(0);
        story.kill(node);
        story.run_for(3s);
        story.start(node);
        story.run_for(5s);
        // One that was recovered with no data has had no snapshot yet, and so restarts with none.
        if (!older_returns && story.record(0).laying &&
            story.answer("STATUS")["shards"][0]["state"] == "down") {
          ASSERT_TRUE(recover(story, story.primary(1)));
        }
        story.demand_logged_writes();
      }
    }
  }
}

// Random plans seldom lose every full copy, and their operator comes only once the faults have ended.
STORY(Logger, LoggedWritesOutlastAnyRestartsBeforeAndDuringALaying) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Bereft story({.seed = seed, .shards = 7, .spares = 2, .replication = {.frame_bytes = 64U << seed % 3}});
    const auto restart = [&](NodeNumber node, Duration within) {
      story.run_for(story.stage.any_scale(100us, within));
      story.kill(node);
      story.run_for(story.stage.any_scale(1ms, 1s));
      story.start(node);
    };
    story.lose_two();
    story.await_logger();
    for (unsigned left = story.stage.random.below(4); left > 0; --left) {
      restart(story.stage.random.chance(0.7) ? story.last : story.logger(), 500ms);
      story.demand_writes();
      story.await_logger();
    }
    story.run_for(story.stage.any_scale(1ms, 1s));
    const NodeNumber logger = story.logger();
    story.lose_every_full_copy(true);
    story.begin_recovery();
    for (unsigned left = story.stage.random.below(3); left > 0; --left)
      restart(story.stage.pick(Nodes{logger, story.first}), 300ms);
    story.demand_logged_writes();
  }
}

STORY(Logger, AShardWaitsForTheTailThatItLaysUntilItsNodeIsForgotten) {
  Bereft story({.shards = 7, .spares = 1, .replication = {.frame_bytes = 64}});
  const NodeNumber logger = story.log_writes();
  story.lose_every_full_copy(true);
  story.begin_recovery();
  story.run_for(200ms);
  const std::string id = story.machine(logger).folder.id.hex();
  story.destroy(logger);
  story.run_for(10s);
  EXPECT_EQ(story.read(story.first, 0), Outcome::kRefused);
  EXPECT_THAT(story.answer("STATUS").dump(), HasSubstr("stop and forget it to do without"));

  story.history.accept_loss(story.record(0).slots, false);
  ASSERT_TRUE(ask(story, story.primary(1), "FORGET", fmt::format(R"({{"node": "{}"}})", id)).ok);
  story.demand_logged_writes();
}

STORY(Logger, ATailOfTheFourthLevelIsSavedAndNotLaid) {
  Bereft story({.shards = 7, .spares = 1, .level = kFourthProtocolLevel});
  const NodeNumber logger = story.log_writes();
  story.lose_every_full_copy(false);

  EXPECT_THAT(story.answer("RECOVER", R"({"all": true})")["shards"][0]["risk"].get<std::string>(),
              HasSubstr("its slots come back empty. Its logger"));
  EXPECT_TRUE(recover(story, story.primary(1)));
  story.finish();
  EXPECT_FALSE(story.machine(logger).tail_set_aside.empty());
}

STORY(Logger, SavesItsLogAndStopsAShardThatWentOnFromSnapshots) {
  Bereft story({.shards = 7,
                .spares = 1,
                .folders = Folders::kImages,
                .cluster = {.restart_wait = 2s, .restart_without_silent = true}});
  story.run_for(5s);
  for (const NodeNumber node : story.all()) story.back_up(node);
  const NodeNumber logger = story.log_writes();
  story.stage.overlook_violations();
  story.lose(story.all(), Loss::kPowerCut);
  for (const NodeNumber node : story.all_but({logger})) story.damage(node, World::Damage::kOlder);
  story.regain(story.all_but({logger}), Loss::kPowerCut);
  story.run_for(10s);
  story.start(logger);
  story.run_for(5s);
  EXPECT_THAT(ask(story, logger, "STATUS").text, HasSubstr("shard 0 is down: it went on from older folders"));
  EXPECT_TRUE(recover(story, logger));
  story.finish();
  EXPECT_FALSE(story.machine(logger).tail_set_aside.empty());
}

STORY(Logger, NeitherItNorTheLastReplicaIsForgottenWhileItsShardIsDown) {
  Bereft story;
  const NodeNumber logger = story.log_writes();
  story.lose({logger, story.last}, Loss::kKill);
  story.run_for(5s);
  for (const NodeNumber node : {logger, story.second}) {
    const std::string request = fmt::format(R"({{"node": "{}"}})", story.machine(node).folder.id.hex());
    EXPECT_THAT(ask(story, story.primary(1), "FORGET", request).text, HasSubstr("still needed by shard 0"));
  }
  story.finish();
}

STORY(Logger, ItsTailIsSplicedThoughThePrimaryHasBegunAnotherTenure) {
  Bereft story;
  story.log_writes();
  const Tenure tenure = story.record(0).tenure;
  story.kill(story.last);
  story.run_for(100ms);
  story.clients.stop();
  story.network.impair({story.last}, story.all(), {kLinkPackets});
  story.start(story.last);
  ASSERT_TRUE(story.run_until([&] { return story.record(0).tenure > tenure; }, 10s));
  story.destroy(story.last);
  story.network.mend_all();
  story.start(story.second);
  story.run_for(5s);

  story.recover_with_no_loss();
  story.finish();
}

STORY(Logger, ARecoveryThatKeepsThePrimaryKeepsTheAnchor) {
  Bereft story({.shards = 7, .spares = 2});
  const NodeNumber logger = story.log_writes();
  const std::optional<Offset> anchor = story.record(0).anchor;
  story.lose({logger, story.last}, Loss::kPowerCut);
  story.start(story.last);
  story.run_for(5s);
  ASSERT_TRUE(recover(story, story.primary(1)));
  story.demand_writes();
  EXPECT_EQ(story.record(0).anchor, anchor);

  story.destroy(story.last);
  story.start(story.second);
  story.demand_writes();
  story.finish();
}

STORY(Logger, ItsTailOutlastsARecoveryOfVotersWhoseRecordsAreLost) {
  Bereft story;
  story.run_for(8s);
  story.lose_two(Loss::kKill, 0s);
  story.await_logger();
  const NodeNumber logger = story.logger();
  story.run_for(300ms);
  const Offset committed = story.process(story.last)->data().replica().committed();
  story.lose(story.all(), Loss::kPowerCut);
  story.regain({logger, story.second}, Loss::kPowerCut);
  story.run_for(3s);
  ASSERT_FALSE(story.process(logger)->agent().map().record(ShardId(0))->logger);
  for (const char* what : {"the voters", "the shards"}) {
    ASSERT_TRUE(recover(story, logger)) << what;
    story.run_for(3s);
  }
  ASSERT_FALSE(story.record(0).revivals.empty());
  EXPECT_GE(story.record(0).revivals.back().kept.offset, committed);
}

STORY(Logger, ABorrowedOneKeepsItsTailWhenItsFormerShardDiesToo) {
  Bereft story({.shards = 7});
  const NodeNumber logger = story.log_writes();
  unsigned donor = 1;
  while (story.copies(donor).size() == 3) ++donor;
  story.cut_power(story.last);
  for (Socket* socket : story.process(logger)->data().sockets()) socket->reset(false);
  story.run_for(3s);
  for (const NodeNumber node : story.copies(donor)) story.destroy(node);
  story.run_for(3s);
  nlohmann::json request{{"shards", {donor}}, {"gone", unused_ids(story)}};
  request["confirm"] = nlohmann::json::parse(ask(story, logger, "RECOVER", request.dump()).text)["token"];
  story.history.accept_loss(story.record(donor).slots, false);
  ASSERT_TRUE(ask(story, logger, "RECOVER", request.dump()).ok);
  story.run_for(3s);
  EXPECT_EQ(story.primary(donor), logger);

  story.start(story.second);
  EXPECT_LT(story.own_outage(), 4);
  story.finish();
}

STORY(Logger, OneThatIsToldToStopStaysUntilAFullCopyIsInSync) {
  Bereft story({.shards = 7, .spares = 2});
  const NodeNumber logger = story.log_writes();
  story.process(logger)->stop(true);
  story.run_for(story.plan.cluster.timing.leave_limit + 5s);
  ASSERT_NE(story.process(logger), nullptr);
  EXPECT_EQ(story.write(story.last, 0), Outcome::kDone);

  story.network.copy_time = {};
  EXPECT_TRUE(story.run_until([&] { return story.process(logger) == nullptr; }, 5s));
  story.finish();
}

STORY(Logger, OneWhoseLinksAreResetGoesOnWithItsTail) {
  Bereft story({.shards = 7,
                .spares = 1,
                .replication = {.frame_bytes = 256, .backlog_bytes = 4000, .compact_after_bytes = 1000}});
  const NodeNumber logger = story.log_writes();
  story.run_for(20s);
  for (Socket* socket : story.process(logger)->data().sockets()) socket->reset(false);

  EXPECT_LT(story.own_outage(), 0.6);
  EXPECT_EQ(story.logger(), logger);
  story.finish();
}

}  // namespace

void a_logger_and_its_primary_part_and_an_old_copy_returns() {
  Plan plan{.shards = 7, .spares = 1};
  plan.replication.timing.link_patience = plan.replication.timing.last_resort = 1min;
  Bereft story(plan);
  story.log_writes();
  story.clients.stop();
  story.run_for(100ms);
  story.network.impair({story.last}, story.all(), {});
  story.start(story.second);
  story.await("take-over", story.second);
  story.run_for(1s);
  story.write(story.second, 0);
  story.read(story.last, 0);
  story.finish();
}

void an_old_copy_deposes_a_primary_that_still_reaches_its_logger() {
  Bereft story;
  const NodeNumber logger = story.log_writes();
  story.filter = [&](NodeNumber from, NodeNumber to, std::string_view) {
    return from != story.last && to != story.last;
  };
  story.network.impair({story.last}, {story.second}, {});
  story.set_disk(story.second, DiskTrouble::kNone, 200ms);
  story.start(story.second);
  story.await("take-over", story.second);
  story.set_disk(story.second, DiskTrouble::kNone, story.plan.sync_time);
  story.demand_writes();
  EXPECT_EQ(story.logger(), logger);
  story.finish();
}

void the_disk_of_a_logger_hangs() {
  Bereft story(with_memory_acks({.shards = 7, .spares = 1}));
  const NodeNumber logger = story.log_writes();
  story.process(logger)->pause(Process::Part::kLog);
  story.run_for(5s);
  EXPECT_FALSE(story.record(0).logger);
  story.process(logger)->resume(Process::Part::kLog);
  story.demand_writes();
  story.finish();
}

void a_second_logger_outlives_the_first_and_the_primary() {
  Bereft story({.shards = 7, .spares = 2});
  story.destroy(story.log_writes());
  story.await_logger();
  story.run_for(2s);
  story.destroy(story.last);
  story.start(story.second);
  story.demand_writes();
  story.finish();
}

void an_old_copy_returns_to_neither_primary_nor_logger() {
  Bereft story;
  story.lose({story.log_writes(), story.last}, Loss::kKill);
  story.start(story.second);
  story.run_for(5s);
  story.read(story.second, 0);
  story.finish();
}

void a_logged_primary_comes_back_from_before_its_logger() {
  Bereft story;
  story.lose_two();
  story.await_logger();
  story.back_up(story.last);
  story.run_for(2s);
  story.kill(story.logger());
  story.cut_power(story.last);
  story.damage(story.last, World::Damage::kOlder);
  story.start(story.last);
  story.run_for(story.plan.cluster.restart_wait + 5s);
  story.read(story.last, 0);
  story.finish();
}

void a_logger_returns_after_a_recovery() {
  Bereft story;
  const NodeNumber logger = story.log_writes();
  story.cut_power(logger);
  story.destroy(story.last);
  story.start(story.second);
  story.run_for(5s);
  EXPECT_THAT(story.answer("RECOVER", "{}").dump(), HasSubstr("first start that node"));
  EXPECT_TRUE(recover(story, story.primary(1)));
  story.run_for(3s);
  story.finish();
  if (story.machine(logger).tail_set_aside.empty()) throw Violation{"committed data is overwritten", ""};
}

void a_copy_that_left_long_ago_meets_a_logger() {
  Bereft story;
  story.log_writes();
  story.kill(story.last);
  story.start(story.first);
  story.run_for(5s);
  story.read(story.first, 0);
  story.finish();
}

void a_logger_comes_back_on_an_older_folder() {
  Bereft story;
  const NodeNumber logger = story.log_writes();
  story.back_up(logger);
  story.run_for(2s);
  story.kill(story.last);
  story.cut_power(logger);
  story.damage(logger, World::Damage::kOlder);
  story.regain({logger, story.second}, Loss::kPowerCut);
  story.run_for(5s);
  story.read(story.second, 0);
  story.finish();
}

void slots_are_on_their_way_to_a_shard_that_loses_two_copies() {
  Bereft story;
  Nodes sources;
  for (unsigned shard = 1; shard < story.plan.shards; ++shard) sources.push_back(story.primary(shard));
  const auto cut = story.network.impair(sources, {story.last}, {kLinkPackets});
  ask(story, story.last, "RESHARD", R"({"shards": 6, "confirm": true})");
  ASSERT_TRUE(story.run_until([&] { return story.record(0).incoming.has_value(); }, 20s));
  const SlotSet slots = story.record(0).slots;
  story.lose_two(Loss::kKill, 0s);
  story.await_logger();
  story.network.mend(cut);
  story.run_for(5s);
  if (story.record(0).slots != slots)
    throw Violation{"slots move to one full copy", words(story, story.record(0))};
  story.finish();
}

void only_a_logger_and_an_older_copy_are_left() {
  Bereft story;
  story.log_writes();
  story.lose_every_full_copy(true);
  story.begin_recovery();
  story.run_for(20ms);
  story.read(story.first, 0);
  story.demand_logged_writes();
}

void a_primary_is_lost_during_an_image() {
  MidImage story;
  story.lose_every_full_copy(true);
  story.begin_recovery();
  story.demand_logged_writes();
}

void a_primary_restarts_during_an_image() {
  for (const unsigned rounds : {0, 1, 2}) {
    MidImage story;
    // The log's commit mark lags by a round or two. Once it has passed the write, only marks name the key.
    for (unsigned left = rounds; left > 0; --left) {
      const replication::ShardCopy& replica = story.process(story.last)->data().replica();
      const Offset end = replica.end().offset;
      ASSERT_TRUE(story.run_until([&] { return replica.committed() > end; }, 1s, 10us));
    }
    story.kill(story.last);
    story.start(story.last);
    story.run_for(5s);
    story.await_logger();
    const std::size_t acknowledged = story.history.length(story.key_of(0));
    story.read(story.last, 0);
    const std::size_t shown = story.history.length(story.key_of(0));
    ASSERT_GT(shown, acknowledged);
    story.lose_every_full_copy(true);
    story.begin_recovery();
    story.demand_logged_writes();
    if (story.process(story.primary(0))->data().lists().read(story.key_of(0)).length < shown)
      throw Violation{"an acknowledged write was lost", "a repeat would have got its reply"};
  }
}

void a_recovered_primary_loses_power_as_it_lays_a_tail() {
  Bereft story;
  story.log_writes();
  story.lose_every_full_copy(true);
  story.begin_recovery();
  story.process(story.first)->pause(Process::Part::kLog);
  story.run_for(1s);
  story.cut_power(story.first);
  story.start(story.first);
  story.demand_logged_writes();
}

void a_logger_is_recovered_from_its_own_tail() {
  Bereft story({.shards = 7, .spares = 1, .replication = {.frame_bytes = 64}});
  const NodeNumber logger = story.log_writes();
  story.lose_every_full_copy(false);
  const unsigned long laid = probes().at("tail_laid");
  story.begin_recovery();
  ASSERT_EQ(story.primary(0), logger);
  story.run_until([&] { return probes().at("tail_laid") > laid; }, 5s, 10us);
  for (Socket* socket : story.process(logger)->data().sockets()) socket->reset(false);
  story.demand_logged_writes();
}

// The voters and the primary forget that it was ever named.
void only_a_logger_keeps_its_latest_folder() {
  Bereft story;
  story.lose_two();
  const auto cut = story.network.impair({story.last}, story.all(), {kLinkPackets});
  story.run_for(3s);
  for (const NodeNumber node : story.all()) story.back_up(node);
  story.network.mend(cut);
  story.await_logger();
  story.run_for(2s);
  const Nodes others = story.all_but({story.logger()});
  story.lose(story.all(), Loss::kPowerCut);
  for (const NodeNumber node : others) story.damage(node, World::Damage::kOlder);
  story.records.voters_may_forget();
  story.history.accept_loss(SlotSet::all() - story.record(0).slots, false);
  story.regain(story.all(), Loss::kPowerCut);
  story.network.impair({story.last, story.second}, story.all(), {kLinkPackets});  // So neither can splice.
  story.run_for(5s);
  story.network.mend_all();
  story.run_for(5s);
  story.read(story.last, 0);
}

}  // namespace quorate::sim
