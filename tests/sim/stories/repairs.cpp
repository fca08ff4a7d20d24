#include "sim/stories/repairs.h"

namespace quorate::sim {

NodeNumber depose_after_unconfirmed_writes(Story& story, std::size_t padding) {
  const NodeNumber deposed = story.primary(0);
  story.clients.stop();
  story.run_for(100ms);
  story.network.impair({deposed}, story.all_but({deposed}), {}, true);
  for (int i = 0; i < 2; ++i)
    story.process(deposed)->submit({.slot = story.key_of(0), .write = true, .padding = padding});
  story.await("take-over");
  story.run_for(1s);
  return deposed;
}

void a_deposed_primary_is_compacting_its_tail() {
  Plan plan;
  plan.replication.compact_after_bytes = 20'000;
  Story story(plan);
  const NodeNumber deposed = depose_after_unconfirmed_writes(story, 20'000);
  story.network.mend_all();
  story.run_until([&] { return story.copies(0).size() == 3; }, 10s);
  // Its commit mark now passes the old tail's end.
  story.clients.call(story.primary(0), {.slot = story.key_of(0), .write = true, .padding = 41'000});
  story.clients.call(story.primary(0), {.slot = story.key_of(0), .write = true});
  story.run_until([&] { return story.machine(deposed).folder.volume.names().contains("snapshot"); }, 1s,
                  100us);
  story.kill(deposed);
  story.heal();
}

void keys_turn_dirty_while_a_repair_asks_for_them() {
  Story story({.keys_per_shard = 60, .command_gap = 2ms, .latency = 2ms});
  const NodeNumber deposed = depose_after_unconfirmed_writes(story);
  story.network.mend_all();
  story.await("rebuilding", deposed);
  for (int i = 0; i < 20; ++i) {
    story.process(story.primary(0))->submit({story.key_of(0), true});
    story.run_for(500us);
  }
  story.heal();
}

}  // namespace quorate::sim
