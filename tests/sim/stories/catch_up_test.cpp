// Copies that come back behind, and the disk space that a copy takes.
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

STORY(CatchUp, ACopyGainsOnWritersThatSaturateTheShard) {
  Plan plan{.shards = 1, .sync_time = 20ms};
  plan.replication.unconfirmed_bytes = 100;
  plan.replication.frame_bytes = 64;
  Story story(plan);
  const NodeNumber primary = story.primary(0);
  const NodeNumber away = story.candidate(0);
  const auto write_until = [&](const std::function<bool()>& done, Duration limit) {
    const auto write = [&] {
      story.process(primary)->submit({story.key_of(0), true});
      return done();
    };
    return story.run_until(write, limit, 2ms);
  };
  story.kill(away);
  write_until([] { return false; }, 2s);
  ASSERT_EQ(story.copies(0).size(), 2);

  story.start(away);
  EXPECT_TRUE(write_until([&] { return story.copies(0).size() == 3; }, 5s));
  story.heal();
}

}  // namespace
}  // namespace quorate::sim
