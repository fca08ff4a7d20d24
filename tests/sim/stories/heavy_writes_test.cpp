// Work that must end, beside writers who would outrun it.
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

Plan with_wide_links(unsigned shards) {
  Plan plan{.shards = shards, .link_window = 128 << 10};
  plan.replication = {.frame_bytes = 64 << 10, .backlog_bytes = 4 << 20, .compact_after_bytes = 1 << 20};
  plan.storage.ring_bytes = 1 << 20;
  plan.storage.segment_bytes = 1 << 20;
  return plan;
}

// Each sends its next write as soon as the last is answered.
class Writers {
 public:
  Writers(Story& story, unsigned shard, int count = 8)
      : story_(story), slot_(story.key_of(shard)), node_(story.primary(shard)), count_(count) {
    story.clients.stop();
  }

  bool write_until(const std::function<bool()>& done, Duration limit) {
    const auto write = [&] {
      for (; *busy_ < count_; ++*busy_) {
        story_.process(node_)->submit(
            {.slot = slot_, .write = true, .padding = 32 << 10, .reply = [busy = busy_](Outcome) {
               --*busy;
             }});
      }
      return done();
    };
    return story_.run_until(write, limit, 500us);
  }

 private:
  Story& story_;
  Slot slot_;
  NodeNumber node_;
  int count_;
  std::shared_ptr<int> busy_ = std::make_shared<int>();
};

// It carries one window for each trip, which is less than the writers send.
constexpr Impairment kNarrow{.packets = kLinkPackets, .loss = 0, .least_delay = 4ms};
constexpr Impairment kVeryNarrow{.packets = kLinkPackets, .loss = 0, .least_delay = 40ms};

STORY(HeavyWrites, ACopyOnANarrowerLinkComesBack) {
  Story story(with_wide_links(1));
  const NodeNumber away = story.candidate(0);
  Writers writers(story, 0);
  story.kill(away);
  writers.write_until([] { return false; }, 500ms);
  ASSERT_EQ(story.copies(0).size(), 2);
  story.network.impair({story.primary(0)}, {away}, kNarrow);
  story.start(away);
  EXPECT_TRUE(writers.write_until([&] { return story.copies(0).size() == 3; }, 3s));
  story.heal();
}

// The delay stands for the queue that the burst builds on the primary's link.
bool keeps_its_primary_through_a_burst(Duration length) {
  Story story(with_wide_links(1));
  story.run_for(3s);
  const NodeNumber busy = story.primary(0);
  Writers writers(story, 0);
  story.network.impair({busy}, story.all_but({busy}), {.loss = 0, .least_delay = 20ms}, true);
  const bool replaced = writers.write_until([&] { return story.primary(0) != busy; }, length);
  story.heal();
  return !replaced;
}

STORY(HeavyWrites, ADelayThatComesWithThemCostsNoPrimary) {
  EXPECT_TRUE(keeps_its_primary_through_a_burst(5s));
}

STORY(OpenBugs, ALoadThatFillsItsLinkForMinutesCostsNoPrimary) {
  expect_failure(keeps_its_primary_through_a_burst(120s), "the primary stays");
}

STORY(HeavyWrites, AReplicaThatGetsLessOfTheLinkInABurstStays) {
  Story story(with_wide_links(1));
  story.run_for(3s);
  story.network.impair({story.primary(0)}, {story.candidate(0)},
                       {.packets = kLinkPackets, .loss = 0, .least_delay = 20ms}, true);
  EXPECT_FALSE(Writers(story, 0).write_until([&] { return story.events("evict") > 0; }, 5s));
  story.heal();
}

STORY(HeavyWrites, OneHugeValueDoesNotCloseTheGate) {
  Story story(with_wide_links(1));
  const NodeNumber primary = story.primary(0);
  story.network.impair({primary}, story.all_but({primary}), kNarrow);
  story.process(primary)->submit({.slot = story.key_of(0), .write = true, .padding = 8 << 20});
  story.run_for(30ms);
  const Offset before = story.process(primary)->data().replica().end().offset;
  story.process(primary)->submit({.slot = story.key_of(0), .write = true});
  story.run_for(10ms);
  EXPECT_GT(story.process(primary)->data().replica().end().offset.value, before.value);
  story.heal();
}

STORY(HeavyWrites, APrimaryThatFallsSickUnderThemIsStillReplaced) {
  Story story(with_wide_links(1));
  const NodeNumber sick = story.primary(0);
  Writers writers(story, 0, 1);
  writers.write_until([] { return false; }, 3s);
  story.network.impair({sick}, story.all_but({sick}), {.loss = 0, .least_delay = 20ms}, true);
  EXPECT_TRUE(writers.write_until([&] { return story.primary(0) != sick; }, 2s));
  story.heal();
}

STORY(OpenBugs, ACopyOnACrawlingLinkComesBackUnderHeavyWrites) {
  Story story(with_wide_links(1));
  const NodeNumber away = story.candidate(0);
  Writers writers(story, 0, 1);
  story.kill(away);
  writers.write_until([] { return false; }, 500ms);
  story.network.impair({story.primary(0)}, {away},
                       {.packets = kLinkPackets, .loss = 0, .least_delay = 150ms});
  story.start(away);
  expect_failure(writers.write_until([&] { return story.copies(0).size() == 3; }, 10s), "the copy returns");
  story.heal();
}

STORY(HeavyWrites, ACopyOnAVeryNarrowLinkComesBack) {
  Story story(with_wide_links(1));
  const NodeNumber away = story.candidate(0);
  Writers writers(story, 0);
  story.kill(away);
  writers.write_until([] { return false; }, 500ms);
  ASSERT_EQ(story.copies(0).size(), 2);
  story.network.impair({story.primary(0)}, {away}, kVeryNarrow);
  story.start(away);
  EXPECT_TRUE(writers.write_until([&] { return story.copies(0).size() == 3; }, 5s));
  story.heal();
}

void move_beside_writers(Story& story, const Impairment& link, Duration limit) {
  const Slot slot = story.key_of(1);
  Writers writers(story, 1);
  story.network.impair(story.copies(1), story.copies(0), link);
  // The move cannot begin before the writers are at work.
  const Network::ImpairmentId cut = story.network.impair(story.copies(1), story.copies(0), {kLinkPackets});
  ASSERT_TRUE(ask(story, story.primary(0), "RESHARD", R"({"shards": 1, "confirm": true})").ok);
  writers.write_until([] { return false; }, 50ms);
  story.network.mend(cut);
  EXPECT_TRUE(writers.write_until([&] { return story.record(0).slots.contains(slot); }, limit));
  story.heal();
}

STORY(HeavyWrites, ARangeMovesOverANarrowerLink) {
  Story story(with_wide_links(2));
  move_beside_writers(story, kNarrow, 3s);
}

STORY(HeavyWrites, ARangeMovesOverAVeryNarrowLink) {
  Story story(with_wide_links(2));
  move_beside_writers(story, kVeryNarrow, 5s);
}

STORY(HeavyWrites, ACrowdDoesNotFillSmallDisks) {
  constexpr std::uint64_t kCapacity = 2 << 20;
  Story story(with_wide_links(1));
  for (const NodeNumber node : story.all()) {
    story.kill(node);
    story.set_disk_size(node, kCapacity);
  }
  story.heal();
  const auto is_full = [&](NodeNumber node) {
    return story.machine(node).folder.volume.bytes() > kCapacity ||
           story.process(node)->data().replica().stats().shortage == replication::Shortage::kDisk;
  };
  const auto written = [&] {
    return story.process(story.primary(0))->data().replica().stats().committed.value;
  };
  const auto done = [&] { return !story.nodes(is_full).empty() || written() > 10 * kCapacity; };
  EXPECT_TRUE(Writers(story, 0, 60).write_until(done, 20s));
  EXPECT_THAT(story.nodes(is_full), testing::IsEmpty());
  story.heal();
}

}  // namespace
}  // namespace quorate::sim
