// Nodes that come back with something other than what they left with.
#include <csignal>

#include "drill/scenario.h"

namespace quorate::drill {
namespace {

void restart_at_once(Drill& drill) {
  for (const Folder folder : {Folder::kSame, Folder::kEmpty, Folder::kOlder, Folder::kCorrupt}) {
    const std::size_t primary = drill.any_shard().primary();
    drill.fleet.back_up({primary});
    drill.hold(300ms);
    drill.fleet.kill({primary});
    drill.fleet.start({primary}, folder);
    drill.expect_writes();
    drill.heal();
  }
}

// The empty replica's disk is slow, so that its first sync lasts. The good replica sleeps through the crash.
void empty_replica(Drill& drill) {
  const View::Shard shard = drill.any_shard();
  const std::size_t empty = shard.in_sync.at(1);
  const Nodes good = shard.replicas() - Nodes{empty};
  drill.fleet.kill({empty});
  drill.expect_writes();
  drill.fleet.slow_disks({empty}, 300ms);
  drill.fleet.start({empty}, Folder::kEmpty);
  drill.expect("recovery", "a catch-up to begin", kHealingLimit, [&]() -> std::optional<std::string> {
    for (const tools::Json& entry : drill.inspector.status(shard.primary(), "shards")) {
      if (entry.at("shard") == shard.number && !entry.at("joining").empty()) return std::nullopt;
    }
    return "no node is joining";
  });
  drill.fleet.pause(good);
  drill.fleet.kill({shard.primary()});
  drill.expect_refusal(shard.slots, 4s);
  drill.fleet.resume(good);
  drill.expect_reads(shard.slots);
  drill.heal();
}

void cold_start(Drill& drill) {
  for (const int signal : {SIGKILL, SIGINT}) {
    drill.fleet.stop(drill.fleet.all(), signal);
    drill.heal();
    drill.hold(500ms);
  }
}

// A small roll needs every seat's folder for a cold start. While the primaries crowd into one rack, both
// replicas of a shard may have seats.
Nodes unseated_replica_of_each(Drill& drill) {
  Nodes chosen;
  drill.expect("recovery", "the primaries to spread over the racks", kHealingLimit,
               [&]() -> std::optional<std::string> {
                 drill.heal();
                 chosen.clear();
                 for (const View::Shard& shard : drill.view().shards) {
                   const Nodes unseated = shard.replicas() - drill.view().seats;
                   if (unseated.empty()) {
                     drill.hold(1s);
                     return fmt::format("every replica of shard {} has a seat", shard.number);
                   }
                   chosen.insert(drill.any_of(unseated));
                 }
                 return std::nullopt;
               });
  return chosen;
}

void cold_start_with_bad_folders(Drill& drill, int signal) {
  for (const Folder folder : {Folder::kOlder, Folder::kCorrupt, Folder::kEmpty}) {
    const Nodes spoiled = unseated_replica_of_each(drill);
    drill.fleet.stop(drill.fleet.all(), signal);
    drill.fleet.start(spoiled, folder);
    drill.heal();
    drill.hold(500ms);
  }
}

}  // namespace

Scenarios restart_scenarios() {
  return {
      {"quick-restart", "restart a primary at once with the same, an empty, an older and a corrupt folder",
       restart_at_once},
      {"empty-replica", "kill a primary during a new replica's first sync, while the good replica sleeps",
       empty_replica, Scenario::kDisks},
      {"cold-start", "kill every node and start them again, then the same with a clean stop", cold_start},
      {"cold-start-damaged", "kill every node, and spoil the folder of one replica of each shard",
       [](Drill& drill) { cold_start_with_bad_folders(drill, SIGKILL); }},
      {"clean-stop-damaged", "the same after a clean stop of every node",
       [](Drill& drill) { cold_start_with_bad_folders(drill, SIGINT); }},
  };
}

}  // namespace quorate::drill
