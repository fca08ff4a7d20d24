// No copy comes to serve a slot with other users than its primary has.
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

void change_users(Story& story, const Nodes& nodes) {
  for (const NodeNumber node : nodes) story.process(node)->data().set_users(1);
  story.run_for(500ms);
}

STORY(Users, APrimaryAnswersForItsSlotsOnceEveryCopyHasItsUsers) {
  Story story({});
  const Nodes copies = story.copies(0);
  const replication::ShardCopy& primary = story.process(copies[0])->data().replica();
  change_users(story, {copies[0], copies[1]});
  EXPECT_TRUE(primary.slots_with_own_users().empty());
  change_users(story, {copies[2]});
  EXPECT_EQ(primary.slots_with_own_users(), story.record(0).slots);
}

STORY(Users, ACopyThatMissedAChangeIsNotAdmitted) {
  Story story({});
  const NodeNumber away = story.candidate(0);
  story.lose({away}, Loss::kPartition);
  story.await("evict");
  change_users(story, story.all_but({away}));
  story.regain({away}, Loss::kPartition);
  story.run_for(10s);  // Long past its probation, so that only its users keep it out.
  EXPECT_EQ(story.copies(0).size(), 2);
  change_users(story, {away});
  EXPECT_TRUE(story.run_until([&] { return story.copies(0).size() == 3; }, 2s));
}

STORY(Users, AShardOfSparesThatMissedAChangeGetsNoSlots) {
  Story story({.shards = 3, .spares = 3});
  for (unsigned shard = 0; shard < 3; ++shard) change_users(story, story.copies(shard));
  ask(story, 0, "RESHARD", R"({"shards": 4, "confirm": true})");
  story.run_for(3s);
  EXPECT_TRUE(story.record(3).slots.empty());
  change_users(story, story.all());
  EXPECT_TRUE(story.run_until([&] { return !story.record(3).slots.empty(); }, 20s));
}

}  // namespace
}  // namespace quorate::sim
