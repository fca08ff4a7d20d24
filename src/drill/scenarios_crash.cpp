// Processes that die or freeze.
#include "drill/scenario.h"
#include "os/clock.h"

namespace quorate::drill {
namespace {

void kill_primary(Drill& drill) {
  drill.fleet.kill({drill.any_shard().primary()});
  drill.expect_writes();
  drill.heal();
  drill.fleet.kill({drill.any_of(drill.any_shard().replicas())});
  drill.expect_writes();
  drill.heal();
}

// The stale clients have requests waiting at the old primary when it wakes.
void pause_primary(Drill& drill) {
  const Instant wake = os::now() + 20s;
  drill.fleet.pause({drill.any_shard().primary()});
  drill.expect_writes();
  drill.hold(wake - os::now());
  drill.heal();
}

// A rack that can be lost. Primaries are spread again after failovers, so one must turn up.
Nodes any_rack(Drill& drill) {
  const Nodes rack = drill.fleet.rack_of(drill.any_of(drill.fleet.all()));
  drill.expect("recovery", "the primaries to spread over the racks", kHealingLimit,
               [&]() -> std::optional<std::string> {
                 const std::optional<View> view = drill.inspector.view(0);
                 if (view && view->survives(rack)) return std::nullopt;
                 return "the cluster would not survive losing " + drill.fleet.names(rack);
               });
  drill.heal();
  return rack;
}

void lose_rack(Drill& drill) {
  drill.fleet.kill(any_rack(drill));
  drill.expect_writes();
  drill.heal();
  drill.fleet.pause(any_rack(drill));
  drill.expect_writes();
  drill.heal();
}

void kill_many_primaries(Drill& drill) {
  const std::size_t shards = drill.view().shards.size();
  for (const std::size_t count : {std::size_t{1}, (shards + 5) / 7, (shards - 1) / 2}) {
    Nodes victims;
    while (victims.size() < count) victims.insert(drill.any_shard().primary());
    drill.fleet.kill(victims);
    drill.expect_writes();
    drill.heal();
  }
}

// The network is slowed so that each step of the ballot lasts long enough to be hit.
void kill_the_winner(Drill& drill) {
  constexpr Duration kOneWay = 15ms;
  for (int step = 0; step <= 5; ++step) {
    const View::Shard shard = drill.any_shard();
    drill.fleet.damage(
        {.from = drill.fleet.all(), .to = drill.fleet.all(), .datagrams_only = true, .delay = kOneWay}, {});
    drill.fleet.kill({shard.primary()});
    const std::optional<std::size_t> winner = drill.await_event(shard.replicas(), "stand", kPromotionLimit);
    drill.hold(step * kOneWay);
    drill.fleet.kill({winner.value_or(shard.in_sync.at(1))});
    drill.expect_reads(shard.slots);
    drill.heal();
  }
}

void destroy_shard(Drill& drill) {
  const View::Shard shard = drill.any_shard();
  drill.fleet.kill(shard.members());
  drill.expect_writes(shard.slots);
  drill.expect_refusal(shard.slots, kHealthyStallLimit + 1s);
  // A client can start only from a map with no holes and no dead nodes.
  drill.expect("healthy shards", "a map that new clients can use", 1s, [&]() -> std::optional<std::string> {
    const client::SlotMap map = drill.slot_map();
    if (!map.complete()) return "CLUSTER SLOTS has holes";
    for (const std::size_t dead : shard.members()) {
      if (std::ranges::count(map.ranges, drill.fleet.addresses()[dead], &client::SlotMap::Range::primary) >
          0) {
        return "CLUSTER SLOTS lists a dead node";
      }
    }
    return std::nullopt;
  });
  drill.fleet.start(shard.members(), Folder::kEmpty);
  drill.expect_refusal(shard.slots, 5s);
  drill.expect_writes(shard.slots);
  drill.give_up(shard.slots);
}

}  // namespace

Scenarios crash_scenarios() {
  return {
      {"calm", "no faults, for the duration",
       [](Drill& drill) {
         drill.hold(drill.options.duration);
         drill.heal();
       }},
      {"kill", "kill a primary, then a replica", kill_primary},
      {"pause", "pause a primary for 20 s, and wake it into stale clients", pause_primary},
      {"rack-loss", "kill a rack, then pause one", lose_rack, Scenario::kProcesses, 6},
      {"many-primaries", "kill one primary, then a seventh of them, then just under half",
       kill_many_primaries, Scenario::kProcesses, 13},
      {"winner-dies", "kill a primary, then its heir at each step of the take-over", kill_the_winner,
       Scenario::kNetwork, 5},
      {"dead-shard", "destroy every copy of a shard, and bring its nodes back empty", destroy_shard},
  };
}

}  // namespace quorate::drill
