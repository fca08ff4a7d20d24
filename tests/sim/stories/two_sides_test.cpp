#include "sim/stories/two_sides.h"

#include <nlohmann/json.hpp>

#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

using nlohmann::json;
using testing::HasSubstr;

constexpr Duration kADayIn2027 = 1'800'000'000s;

cluster::Answer confirm_recovery(Story& story, NodeNumber node, const std::vector<std::string>& gone) {
  json request{{"all", true}, {"gone", gone}};
  request["confirm"] = json::parse(ask(story, node, "RECOVER", request.dump()).text)["token"];
  return ask(story, node, "RECOVER", request.dump());
}

// The history is not judged in these stories, so each must find a second side by itself.
std::size_t primaries_of_one_shard(Story& story, const Nodes& nodes) {
  return std::ranges::count_if(nodes, [&](NodeNumber node) {
    Process* process = story.process(node);
    return process != nullptr && process->data().replica().leading() &&
           process->agent().map().self().shard == ShardId(0);
  });
}

void expect_one_side(Story& story) {
  if (primaries_of_one_shard(story, story.all()) > 1) throw Violation{kTwoSides, "shard 0 has two primaries"};
}

void stop_judging(Story& story) {
  story.clients.stop();
  story.run_for(1s);
  story.stage.overlook_violations();
}

// An operator falsely calls the other racks gone. Returns the rack that goes on, once it has barred
// `reached`.
Nodes recover_falsely(Story& story, const std::function<bool(NodeNumber)>& reached) {
  const Nodes kept = story.rack(story.machine(story.primary(0)).rack), away = story.all_but(kept);
  stop_judging(story);
  const auto cut = story.network.impair(kept, away, {});
  story.run_for(4s);
  if (!recover(story, kept[0], away)) throw Violation{"the recovery is refused", ""};
  story.run_for(4s);
  Nodes spared = away;
  std::erase_if(spared, reached);
  story.network.impair(kept, spared, {});
  story.network.mend(cut);
  story.run_for(10s);
  return kept;
}

void expect_every_shard_to_serve(Story& story, const Nodes& nodes) {
  for (unsigned shard = 0; shard < story.plan.shards; ++shard) {
    EXPECT_TRUE(std::ranges::any_of(nodes, [&](NodeNumber node) {
      return story.process(node)->data().replica().leading() && story.read(node, shard) == Outcome::kDone;
    })) << shard;
  }
  for (const NodeNumber node : nodes)
    EXPECT_THAT(ask(story, node, "STATUS").text, testing::Not(HasSubstr("without this node")));
}

STORY(TwoSides, AShardThatIsCutOffWholeIsRecoveredOnlyOnceEachHostIsNamed) {
  Story story({.shards = 5, .spares = 3, .racks = 5});
  const Nodes away = story.copies(0);
  const NodeNumber asked = story.primary(1);
  stop_judging(story);
  story.network.impair(away, story.all_but(away), {});
  story.run_for(8s);
  std::vector<std::string> hosts;
  for (const NodeNumber node : away) {
    const cluster::Answer answer = confirm_recovery(story, asked, hosts);
    hosts.push_back(fmt::format("H-{}", story.machine(node).host));
    EXPECT_FALSE(answer.ok);
    EXPECT_THAT(answer.text, HasSubstr(fmt::format("({}) on h{}", story.machine(node).address.text(),
                                                   story.machine(node).host)));
    story.run_for(2s);
    expect_one_side(story);
  }
  story.lose(away, Loss::kKill);
  EXPECT_TRUE(confirm_recovery(story, asked, hosts).ok);
  story.run_for(3s);
  EXPECT_EQ(primaries_of_one_shard(story, story.all()), 1);
}

// A scheduler that starts them gives them the addresses and labels of the nodes that it has given up.
STORY(TwoSides, EmptyReplacementsDoNotShowThatAShardIsGone) {
  Story story({.shards = 7, .racks = 7});
  const Nodes copies = story.copies(0);
  stop_judging(story);
  story.lose(copies, Loss::kKill);
  for (const NodeNumber node : copies) story.damage(node, World::Damage::kEmpty);
  story.regain(copies, Loss::kKill);
  story.run_for(8s);
  EXPECT_THAT(confirm_recovery(story, story.primary(1), {}).text, HasSubstr("second side"));
  EXPECT_TRUE(confirm_recovery(story, story.primary(1), unused_ids(story)).ok);
}

STORY(TwoSides, ASilentCopyNeedsNoNameBesideAMateThatHasEnded) {
  Story story(with_memory_acks({.shards = 5, .racks = 5}));
  const Nodes copies = story.copies(0);
  stop_judging(story);
  story.lose(copies, Loss::kPowerCut);
  story.start(copies[2]);
  story.run_for(8s);
  EXPECT_TRUE(confirm_recovery(story, story.primary(1), {}).ok);
  story.run_for(3s);
  EXPECT_EQ(primaries_of_one_shard(story, {copies[2]}), 1);
}

STORY(TwoSides, AnOperatorGoesBackToTheSideThatWasLeftOut) {
  for (const bool restart : {false, true}) {
    Story story({.spares = 3, .racks = 3, .began = kADayIn2027});
    const Nodes kept = recover_falsely(story, [](NodeNumber) { return true; }), away = story.all_but(kept);
    const Epoch issued = story.process(kept[0])->agent().map().top_epoch();
    EXPECT_FALSE(confirm_recovery(story, away[0], {}).ok);
    story.lose(kept, Loss::kKill);
    if (restart) story.lose(away, Loss::kKill);
    for (const NodeNumber node : away) story.start(node);
    story.run_for(3s);
    ASSERT_TRUE(recover(story, away[0]));
    story.run_for(10s);
    expect_every_shard_to_serve(story, away);
    EXPECT_GT(story.process(away[0])->agent().map().epoch(ShardId(0)), issued);

    story.regain(kept, Loss::kKill);  // This word was false too.
    story.run_for(10s);
    expect_every_shard_to_serve(story, away);
    EXPECT_THAT(ask(story, kept[0], "STATUS").text, HasSubstr("without this node"));
  }
}

STORY(TwoSides, AnOperatorGoesBackToASideOfWhichOneNodeWasBarred) {
  Story story({.shards = 5, .spares = 3, .racks = 5, .began = kADayIn2027});
  const NodeNumber barred = story.candidate(0);
  const Nodes kept = recover_falsely(story, [&](NodeNumber node) { return node == barred; });
  const Nodes away = story.all_but(kept);
  ASSERT_THAT(ask(story, barred, "STATUS").text, HasSubstr("without this node"));
  const Epoch issued = story.process(kept[0])->agent().map().top_epoch();
  story.lose(kept, Loss::kKill);
  ASSERT_FALSE(recover(story, barred));  // Its first call brings it the present roll.
  ASSERT_FALSE(recover(story, barred));  // Its second bars the others.
  ASSERT_TRUE(recover(story, barred));
  story.run_for(10s);
  EXPECT_GT(story.process(barred)->agent().map().epoch(ShardId(0)), issued);
  story.regain(kept, Loss::kKill);
  story.run_for(10s);
  expect_every_shard_to_serve(story, away);
  EXPECT_THAT(ask(story, kept[0], "STATUS").text, HasSubstr("without this node"));
}

void restart_the_side_that_was_left_out(const cluster::Options& settings) {
  Story story({.shards = 5, .spares = 3, .racks = 5, .cluster = settings});
  const Nodes kept = recover_falsely(story, [](NodeNumber) { return true; }), away = story.all_but(kept);
  story.network.impair(kept, away, {});
  story.lose(away, Loss::kKill);
  for (const NodeNumber node : away) story.start(node);
  const auto leads = [&](NodeNumber node) { return story.process(node)->data().replica().leading(); };
  if (story.run_until([&] { return std::ranges::any_of(away, leads); }, settings.restart_wait + 10s))
    throw Violation{kTwoSides, "a barred node leads"};
  expect_one_side(story);
  for (const NodeNumber node : away)
    EXPECT_THAT(ask(story, node, "STATUS").text, HasSubstr("without this node"));
}

STORY(TwoSides, TheSideThatWasLeftOutStaysBarredAfterARestartOnTheDefaults) {
  restart_the_side_that_was_left_out({});
}

}  // namespace

void a_cut_off_rack_is_told_to_recover() {
  Story story({.shards = 1, .spares = 1, .racks = 3});
  const Nodes kept = story.rack(story.machine(story.candidate(0)).rack);
  stop_judging(story);
  story.network.impair(kept, story.all_but(kept), {});
  for (int step = 0; step < 2; ++step) {
    story.run_for(4s);
    recover(story, kept[0]);
  }
  story.run_for(4s);
  expect_one_side(story);
}

// The roll call shows that a copy has ended, so its silent primary can serve nothing. But before the chosen
// node holds its ballot, that primary reaches the voters for long enough to drop that copy.
void a_silent_primary_drops_a_copy_as_that_is_told_to_recover() {
  Story story(with_memory_acks({.shards = 5, .replicas = 1, .racks = 5}));
  const Nodes away = {story.primary(0)}, rest = story.all_but(away);
  const NodeNumber chosen = story.candidate(0);
  stop_judging(story);
  story.lose({chosen}, Loss::kPowerCut);
  const auto cut = story.network.impair(away, rest, {});
  story.start(chosen);
  story.run_for(8s);

  const auto late = story.network.impair({chosen}, rest, {Story::kinds<cluster::Revive>()});
  if (!confirm_recovery(story, story.primary(1), {}).ok) throw Violation{"the recovery is refused", ""};
  story.network.mend(cut);
  const auto unheard = story.network.impair(away, rest, {Story::kinds<cluster::News, cluster::Who>()});
  story.run_until([&] { return story.copies(0).size() == 1; }, 4s, 100us);
  story.network.impair(away, rest, {});
  story.network.mend(unheard);
  if (story.copies(0) != away) throw Violation{"the copy was not dropped", ""};
  story.network.mend(late);
  story.run_for(8s);
  expect_one_side(story);
}

void the_side_that_was_left_out_restarts_alone() {
  // By default that side would also wait for the silent rack, whether or not it remembered its bar.
  restart_the_side_that_was_left_out({.restart_wait = 1s, .restart_without_silent = true});
}

void a_side_is_recovered_twice_and_reboots_before_another_is_recovered() {
  Story story({.shards = 1, .began = kADayIn2027});
  const Nodes copies = story.copies(0);
  stop_judging(story);
  story.lose(copies, Loss::kKill);
  const auto serve_alone = [&](NodeNumber node) {
    story.start(node);
    for (int step = 0; step < 2; ++step) {
      story.run_for(3s);
      recover(story, node);
    }
    story.run_for(1s);
    if (!story.process(node)->data().replica().leading()) throw Violation{"a shard stays down", ""};
    return story.process(node)->agent().map().roll();
  };
  serve_alone(copies[0]);
  story.kill(copies[0]);
  story.damage(copies[0], World::Damage::kNoTable);
  serve_alone(copies[0]);
  for (int reboot = 0; reboot < 3; ++reboot) {
    const cluster::Roll before = story.process(copies[0])->agent().map().roll();
    story.cut_power(copies[0]);
    const cluster::Roll after = serve_alone(copies[0]);
    if (after.cold_floor() <= before.ballot_number)
      throw Violation{"a cold renewal passes for a warm one", ""};
  }
  const Epoch issued = story.process(copies[0])->agent().map().epoch(ShardId(0));
  story.kill(copies[0]);
  serve_alone(copies[1]);
  const Epoch later = story.process(copies[1])->agent().map().epoch(ShardId(0));
  if (later <= issued) throw Violation{kEpochFalls, fmt::format("{} after {}", later.value, issued.value)};
}

namespace {

// One shard and a spare, whose roll is lost and recovered. All four nodes then run again.
Nodes recover_and_refill(Story& story) {
  const NodeNumber kept = story.primary(0);
  const Nodes lost = story.all_but({kept});
  stop_judging(story);
  story.lose(lost, Loss::kPowerCut);
  for (int step = 0; step < 2; ++step) {
    story.run_for(3s);
    recover(story, kept);
  }
  for (const NodeNumber node : lost) {
    story.damage(node, World::Damage::kEmpty);
    story.add_seed(node, kept);
    story.start(node);
  }
  story.run_for(40s);
  return story.copies(0);
}

void reboot(Story& story, const Nodes& nodes, Duration wall_error) {
  story.lose(story.all(), Loss::kPowerCut);
  for (const NodeNumber node : nodes) {
    story.set_wall_error(node, wall_error);
    story.start(node);
  }
  story.run_for(10s);
}

// The epochs of every shard begin at the roll's number.
std::uint64_t top_number(Story& story, NodeNumber node) {
  return story.process(node)->agent().map().top_ballot_number();
}

bool is_seated(Story& story, NodeNumber node) { return story.process(node)->agent().stats().seated; }

void demand_rise(std::uint64_t before, std::uint64_t after) {
  if (after <= before) throw Violation{kEpochFalls, fmt::format("number {} after {}", after, before)};
}

Plan one_shard_and_a_spare(bool without_silent = false) {
  return {.shards = 1,
          .spares = 1,
          .racks = 4,
          .folders = Folders::kImages,
          .cluster = {.restart_wait = 2s, .restart_without_silent = without_silent},
          .began = kADayIn2027};
}

}  // namespace

void a_recovered_cluster_restarts_with_fast_clocks_and_is_recovered_again(bool without_silent) {
  Story story(one_shard_and_a_spare(without_silent));
  const Nodes copies = recover_and_refill(story);
  const NodeNumber spare = story.all_but(copies).front();
  std::uint64_t issued = 0;
  for (const Duration error : {Duration(100s), Duration(48h), Duration()}) {
    reboot(story, copies, error);
    issued = std::max(issued, top_number(story, copies[0]));
    EXPECT_EQ(is_seated(story, copies[0]), without_silent || error < 1h);
  }
  reboot(story, {spare}, {});
  EXPECT_TRUE(recover(story, spare));
  demand_rise(issued, top_number(story, spare));
}

STORY(Recovery, FastClocksLowerNoLaterEpochThoughTheClusterRestartsWithoutItsSilentNodes) {
  a_recovered_cluster_restarts_with_fast_clocks_and_is_recovered_again(true);
}

// The folders have forgotten a renewal that was far beyond the time which they can prove.
void snapshots_from_just_after_a_recovery_are_put_back_much_later() {
  Story story(one_shard_and_a_spare());
  const Nodes copies = recover_and_refill(story);
  for (const NodeNumber node : copies) story.back_up(node);
  story.run_for(600s);
  reboot(story, story.all(), {});
  const std::uint64_t issued = top_number(story, copies[0]);
  story.lose(story.all(), Loss::kPowerCut);
  for (const NodeNumber node : copies) story.damage(node, World::Damage::kOlder);
  reboot(story, copies, {});
  if (!is_seated(story, copies[0])) {
    EXPECT_TRUE(recover(story, copies[0]));
  }
  demand_rise(issued, top_number(story, copies[0]));
}

STORY(Recovery, ARecoveredClusterNeedsNoOperatorAfterALongStop) {
  Story story(one_shard_and_a_spare());
  const Nodes copies = recover_and_refill(story);
  story.run_for(600s);
  // With a silent node, the stop may be three times as long as the cluster has run. With none, it has no
  // limit.
  for (const auto& [stop, nodes] :
       {std::pair(Duration(1200s), copies), std::pair(Duration(24h * 400), story.all())}) {
    story.lose(story.all(), Loss::kPowerCut);
    reboot(story, nodes, stop);
    EXPECT_TRUE(is_seated(story, copies[0]));
  }
  EXPECT_EQ(story.read(story.primary(0), 0), Outcome::kDone);
}

// They could as well be the first nodes of a new cluster, which has yet to be created.
void empty_every_seed(bool moved) {
  Story story({.shards = 5});
  for (unsigned shard = 0; shard < 5; ++shard) {
    if (story.primary(shard) < 3) ask(story, std::ranges::max(story.copies(shard)), "FAILOVER");
  }
  story.run_for(31s);  // No node is seeking its seeds any more.
  for (const NodeNumber seed : {0, 1, 2}) {
    story.kill(seed);
    story.damage(seed, World::Damage::kEmpty);
    if (moved) story.change_address(seed);
  }
  for (const NodeNumber seed : {0, 1, 2}) story.start(seed);
  story.run_for(10s);
  if (!lead_seeds_back(story)) throw Violation{"a stranger is taken in", ""};
  story.heal();
}

}  // namespace quorate::sim
