// The loss of one rack in seven, in large clusters. Run the largest with --gtest_also_run_disabled_tests.
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

// Watches the bytes that each node sends in any one second.
class BusMeter {
 public:
  explicit BusMeter(Story& story) : story_(story) { sample(); }

  std::uint64_t peak() const { return peak_; }

 private:
  static constexpr std::size_t kSamplesPerSecond = 10;

  void sample() {
    auto& totals = samples_.emplace_back();
    for (const NodeNumber node : story_.all()) {
      totals.push_back(story_.bus_bytes_sent(node));
      peak_ = std::max(peak_, totals[node] - samples_.front()[node]);
    }
    if (samples_.size() > kSamplesPerSecond) samples_.pop_front();
    story_.stage.after(100ms, [this] { sample(); });
  }

  Story& story_;
  std::deque<std::vector<std::uint64_t>> samples_;
  std::uint64_t peak_ = 0;
};

// Returns the busiest node's bytes in its busiest second.
std::uint64_t lose_a_rack(unsigned nodes, bool silently) {
  Story story({.shards = nodes / 3, .racks = 7, .keys_per_shard = 1, .command_gap = 20ms});
  story.run_for(2s);
  const Nodes rack = story.rack(0);
  const auto primaries = std::ranges::count_if(story.records.newest(), [&](const auto& shard) {
    return std::ranges::count(rack, story.primary(shard.first.value)) > 0;
  });
  const BusMeter meter(story);
  for (const NodeNumber node : rack)
    silently ? story.process(node)->pause(Process::Part::kAll) : story.kill(node);
  const double outage = story.outage();
  story.run_for(3s);

  fmt::print("{} nodes, {}: outage {:.3f} s, peak bus {} KB/s\n", nodes, silently ? "silent" : "killed",
             outage, meter.peak() / 1000);
  EXPECT_LT(outage, silently ? 1.5 : 0.5);
  EXPECT_EQ(story.events("take-over"), primaries);
  EXPECT_EQ(story.events("renewal"), 1);
  return meter.peak();
}

STORY(RackLoss, At540NodesNoBusPassesOneMegabyteASecond) {
  for (const bool silently : {false, true}) EXPECT_LT(lose_a_rack(540, silently), 1'000'000);
}

STORY(RackLoss, DISABLED_At1500Nodes) {
  for (const bool silently : {false, true}) lose_a_rack(1500, silently);
}

}  // namespace
}  // namespace quorate::sim
