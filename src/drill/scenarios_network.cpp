// Nodes that are alive but cannot all talk. Clients reach every node throughout.
#include "drill/scenario.h"

namespace quorate::drill {
namespace {

void survive_and_heal(Drill& drill) {
  drill.hold(100ms);  // Packets that were already on their way may still confirm a write.
  drill.expect_writes();
  drill.hold(1s);
  drill.heal();
}

void partition(Drill& drill) {
  drill.fleet.isolate(drill.fleet.rack_of(drill.any_shard().primary()));
  survive_and_heal(drill);
  drill.fleet.isolate({drill.any_shard().primary()});
  survive_and_heal(drill);
}

void one_way(Drill& drill) {
  drill.fleet.mute({drill.any_shard().primary()});
  survive_and_heal(drill);
  drill.fleet.deafen({drill.any_shard().primary()});
  survive_and_heal(drill);

  const View::Shard shard = drill.any_shard();
  drill.fleet.deafen({shard.in_sync.at(1)});
  drill.fleet.kill({shard.primary()});
  drill.expect_reads(shard.slots);
  drill.heal();
}

void partial(Drill& drill) {
  const View::Shard first = drill.any_shard();
  drill.fleet.cut({first.primary()}, {first.in_sync.at(1)});
  survive_and_heal(drill);
  const View::Shard second = drill.any_shard();
  drill.fleet.cut({second.primary()}, second.replicas());
  survive_and_heal(drill);
}

void flaky(Drill& drill) {
  const Nodes all = drill.fleet.all();
  drill.fleet.damage({.from = all, .to = all, .loss = 0.02, .duplication = 0.1, .delay = 1ms, .jitter = 5ms},
                     all);
  drill.hold(3s);
  drill.fleet.kill({drill.any_shard().primary()});
  survive_and_heal(drill);
}

// The replicas hear nothing on the bus while their primary is declared FAIL.
void missed_fail(Drill& drill) {
  const View::Shard shard = drill.any_shard();
  drill.fleet.deafen(shard.replicas(), /*datagrams_only=*/true);
  drill.fleet.kill({shard.primary()});
  drill.hold(2s);
  drill.fleet.repair_network();
  survive_and_heal(drill);
}

// One replica misses the record that drops the other, and the FAIL does not reach all voters at first.
void stale_candidate(Drill& drill) {
  const View::Shard shard = drill.any_shard();
  const Nodes candidate = {shard.in_sync.at(1)};
  drill.fleet.deafen(candidate, /*datagrams_only=*/true);
  drill.fleet.kill(shard.replicas() - candidate);
  drill.await_event({shard.primary()}, "evict", 300ms);
  drill.fleet.kill({shard.primary()});
  drill.fleet.repair_network();
  const Nodes late = {drill.any_of(drill.view().seats - shard.members())};
  drill.fleet.damage(
      {.from = drill.fleet.all() - candidate, .to = late, .datagrams_only = true, .delay = 300ms}, {});
  drill.expect_reads(shard.slots);
  drill.heal();
}

// The minority holds a replica of every shard, and is asked to promote them.
void minority(Drill& drill) {
  const Nodes site = drill.fleet.rack_of(drill.any_shard().primary());
  drill.fleet.isolate(site);
  drill.hold(100ms);
  for (const View::Shard& shard : drill.view().shards) {
    for (const std::size_t replica : shard.replicas() & site) {
      if (!hand_over(drill, replica)) continue;
      drill.timeline.add({"majorities", drill.fleet.names({replica}) + " was promoted in the minority"});
    }
  }
  survive_and_heal(drill);
}

// Every rack is alone, so nothing may be decided, and no shard can confirm anything.
void no_majority(Drill& drill) {
  const std::size_t decisions = drill.inspector.decisions();
  for (Nodes rest = drill.fleet.all(); !rest.empty();) {
    const Nodes rack = drill.fleet.rack_of(*rest.begin());
    rest = rest - rack;
    if (!rest.empty()) drill.fleet.cut(rack, rest);
  }
  drill.fleet.touch(drill.fleet.all());
  drill.hold(100ms);
  drill.expect_refusal(SlotSet::all(), 7s);
  if (drill.inspector.decisions() != decisions) {
    drill.timeline.add({"majorities", "a decision was made while no side had a majority"});
  }
  drill.heal();
}

// Clients re-send each charge until it is answered, whatever befalls its primary.
void retries(Drill& drill) {
  drill.fleet.kill({drill.any_shard().primary()});
  survive_and_heal(drill);
  drill.fleet.pause({drill.any_shard().primary()});
  survive_and_heal(drill);
  // The replicas get the charges, but the primary never learns that they did.
  drill.fleet.deafen({drill.any_shard().primary()});
  survive_and_heal(drill);
  if (drill.clients().resent_charges == 0) drill.timeline.add({"one charge", "no charge was sent twice"});
}

}  // namespace

Scenarios network_scenarios() {
  constexpr int kNeeds = Scenario::kNetwork;
  return {
      {"partition", "cut off a rack, then a primary", partition, kNeeds},
      {"one-way", "make a primary mute, then one deaf, then the heir of a dead one deaf", one_way, kNeeds},
      {"partial", "cut a primary off from one replica, then from all, but not from the voters", partial,
       kNeeds},
      {"flaky-network", "kill a primary while packets are lost, repeated and delayed", flaky, kNeeds},
      {"missed-fail", "hide the news of a primary's death from its replicas", missed_fail, kNeeds},
      {"stale-candidate", "hide a record from a replica, then kill its primary", stale_candidate, kNeeds},
      {"minority", "ask for promotions on the small side of a split", minority, kNeeds},
      {"no-majority", "cut every rack off from the others", no_majority, kNeeds},
      {"retries", "count the charges made with ONCE through a crash, a pause and a partition", retries,
       kNeeds},
  };
}

}  // namespace quorate::drill
