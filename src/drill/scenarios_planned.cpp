// Work that an operator asks for.
#include <csignal>

#include "drill/scenario.h"
#include "os/clock.h"

namespace quorate::drill {
namespace {

void expect_no_doubt(Drill& drill, Instant from) {
  drill.expect_none("writes in doubt", from, [](const check::Operation& operation) {
    const std::string& reply = operation.replies.at(0);
    return reply.starts_with('-') && is_kind_of(resp::reason_of(reply), resp::Reason::kInDoubt);
  });
  drill.timeline.note("no write was in doubt; the longest pause was {:.3f} s",
                      check::seconds(drill.worst_outage(from)));
}

void hand_overs(Drill& drill) {
  const Instant from = os::now();
  for (int round = 0; round < 6; ++round) {
    const std::size_t heir = drill.any_of(drill.any_shard().replicas());
    if (!hand_over(drill, heir))
      drill.timeline.add({"planned work", "a hand-over failed in a healthy cluster"});
    drill.hold(200ms);
    drill.heal();
  }
  expect_no_doubt(drill, from);
}

void rolling_restart(Drill& drill) {
  const Instant from = os::now();
  for (const std::size_t node : drill.fleet.all()) {
    drill.fleet.stop({node}, SIGTERM);
    drill.heal();
  }
  expect_no_doubt(drill, from);
}

void expect_shards(Drill& drill, std::size_t shards) {
  drill.heal();
  if (drill.view().shards.size() == shards) return;
  drill.timeline.add(
      {"recovery", fmt::format("asked for {} shards, and got {}", shards, drill.view().shards.size())});
  throw Stopped();
}

std::size_t most_shards(Drill& drill) {
  return drill.fleet.plan().nodes() / (drill.fleet.plan().replicas + 1);
}

void reshard(Drill& drill) {
  const Instant from = os::now();
  for (const std::size_t shards : {most_shards(drill), drill.view().shards.size()}) {
    start_reshard(drill, shards);
    expect_shards(drill, shards);
  }
  expect_no_doubt(drill, from);
}

// The request's connection is idle from the moment it is answered, so there is no command left to kill.
void reshard_under_faults(Drill& drill) {
  const std::size_t fewest = drill.view().shards.size();
  for (unsigned round = 0; round < 8; ++round) {
    const std::size_t shards = round % 2 == 0 ? most_shards(drill) : fewest;
    const std::optional<tools::Json> plan = start_reshard(drill, shards);
    if (!plan) return expect_shards(drill, shards);
    drill.await_event(drill.fleet.all(), "move", 5s);
    drill.hold(drill.random.between(0ms, drill.random.chance(0.5) ? 5ms : 100ms));

    const tools::Json& side = plan->at("moves").at(0).at(round / 2 % 2 == 0 ? "from" : "to");
    for (const View::Shard& shard : drill.inspector.view(0).value_or(drill.view()).shards) {
      if (shard.number != side) continue;
      round < 4 ? drill.fleet.kill({shard.primary()}) : drill.fleet.pause({shard.primary()});
    }
    drill.expect_writes();
    expect_shards(drill, shards);
  }
}

}  // namespace

bool hand_over(Drill& drill, std::size_t replica) {
  drill.timeline.note("ask {} to take over", drill.fleet.names({replica}));
  drill.fleet.touch({replica});
  return drill.inspector.ask(replica, "FAILOVER").has_value();
}

std::optional<tools::Json> start_reshard(Drill& drill, std::size_t shards) {
  if (drill.fleet.awake().empty()) return std::nullopt;
  drill.timeline.note("reshard to {} shards", shards);
  drill.fleet.touch(drill.fleet.all());
  return drill.inspector.ask(drill.any_of(drill.fleet.awake()), "RESHARD",
                             {{"shards", shards}, {"confirm", true}});
}

Scenarios planned_scenarios() {
  return {
      {"hand-over", "hand shards over to their replicas", hand_overs},
      {"rolling-restart", "stop each node in turn with SIGTERM, and start it again", rolling_restart},
      {"reshard", "form shards from the spares, then empty them again", reshard, Scenario::kProcesses, 3, 9},
      {"reshard-faults", "kill and pause the source and the target while slots move", reshard_under_faults,
       Scenario::kProcesses, 3, 3},
  };
}

}  // namespace quorate::drill
