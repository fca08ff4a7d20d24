// Machines that are up but unwell: disks, clocks and a busy or stuck data thread.
#include "drill/ballast.h"
#include "drill/scenario.h"
#include "os/clock.h"

namespace quorate::drill {
namespace {

using Obstacle = std::optional<std::string>;

void bad_disks(Drill& drill) {
  drill.fleet.slow_disks(drill.fleet.all(), 500ms);
  drill.hold(1s);
  drill.fleet.kill(drill.fleet.rack_of(drill.any_shard().primary()));
  drill.expect_writes();
  drill.heal();

  // The voter's disk is full or broken when it is asked to vote.
  for (const auto spoil : {&Fleet::fill_disks, &Fleet::break_disks}) {
    const std::size_t voter = drill.view().shards.at(0).primary();
    (drill.fleet.*spoil)({voter});
    drill.fleet.kill({drill.view().shards.at(1).primary()});
    drill.expect_writes();
    drill.expect("recovery", "a report of that disk", kPromotionLimit, [&]() -> Obstacle {
      for (const tools::Json& problem : drill.inspector.status(voter, "problems")) {
        if (problem.at("kind") == "disk") return std::nullopt;
      }
      return "STATUS shows no disk problem";
    });
    drill.hold(kHealthyStallLimit);
    drill.heal();
  }
}

void clock_steps(Drill& drill) {
  for (const Duration step : {Duration(1h), Duration(-1h)}) {
    const View::Shard shard = drill.any_shard();
    const std::size_t failures = drill.inspector.count("fail");
    drill.fleet.step_clocks({shard.primary()}, step);
    drill.fleet.step_clocks(shard.replicas(), -step);
    drill.hold(2s);
    drill.expect_writes();
    if (drill.inspector.count("fail") != failures)
      drill.timeline.add({"no false FAIL", "a clock step caused a FAIL"});
    drill.fleet.pause({shard.primary()});
    drill.expect_writes();
    drill.heal();
  }
}

void slow_commands(Drill& drill) {
  constexpr unsigned kItems = 1'000'000;
  constexpr unsigned kBatch = 1000;
  const auto run = [&](const std::vector<client::Command>& commands) {
    pipeline(drill.slot_map(), drill.fleet.access(), commands);
  };
  const auto write_keys = [&](std::int64_t deadline_micros) {
    std::vector<client::Command> keys;
    const std::string deadline = std::to_string(deadline_micros / 1000);
    for (unsigned i = 0; i < kItems; ++i)
      keys.push_back({"SET", fmt::format("{{big}}{}", i), "value", "PXAT", deadline});
    run(keys);
  };
  const auto alarms = [&] { return drill.inspector.count("fail") + drill.inspector.count("take-over"); };
  const std::size_t earlier_alarms = alarms();

  drill.timeline.note("write a million keys that expire together, and a hash of a million fields");
  const std::int64_t deadline = os::unix_micros() + Duration(8s).count();
  write_keys(deadline);
  std::vector<client::Command> fields;
  for (unsigned i = 0; i < kItems; ++i) {
    if (i % kBatch == 0) fields.push_back({"HSET", "{big}hash"});
    fields.back().insert(fields.back().end(), {std::to_string(i), "value"});
  }
  run(fields);
  drill.timeline.note("delete the hash");
  run({{"DEL", "{big}hash"}});
  drill.hold(drill.timeline.from_unix_micros(deadline) - os::now());
  drill.timeline.note("the keys expire");
  drill.hold(2s);
  drill.heal();

  drill.stop_load();
  drill.timeline.note("write a million keys again, and flush every shard");
  write_keys(deadline + Duration(1h).count());
  for (const client::SlotMap::Range& range : drill.slot_map().ranges) {
    client::Client(range.primary, drill.fleet.access(), kHealingLimit).demand({"FLUSHALL", "SYNC"});
  }
  write_ballast(drill.slot_map(), drill.fleet.access(), drill.options.ballast);
  drill.hold(1s);
  drill.inspector.collect_events(drill.fleet.all());
  if (alarms() != earlier_alarms)
    drill.timeline.add({"no false FAIL", "a slow command caused a FAIL or a take-over"});
}

void restart_after_power_cut(Drill& drill) {
  drill.fleet.start(drill.fleet.all());
  drill.expect_writes();
  drill.expect("synced writes", "no damage to what was synced", 0s, [&]() -> Obstacle {
    for (const std::size_t node : drill.fleet.all()) {
      for (const tools::Json& problem : drill.inspector.status(node, "problems")) {
        if (problem.at("kind") == "damaged") return problem.at("text");
      }
    }
    return std::nullopt;
  });
  drill.heal();
  drill.hold(500ms);
}

void power_cuts(Drill& drill) {
  for (const bool rings_survive : {false, true, false}) {
    drill.fleet.cut_power(drill.fleet.all(), rings_survive);
    restart_after_power_cut(drill);
  }
}

// The large values share the log's blocks with the requests that are checked.
void busy_power_cuts(Drill& drill) {
  for (const std::size_t bytes : {300'000, 100'000, 1'000'000}) {
    std::vector<client::Command> writes;
    for (const client::SlotMap::Range& range : drill.slot_map().ranges) {
      unsigned number = 0;
      const SlotSet slots(range.slots.first, range.slots.last);
      while (!slots.contains(key_slot(fmt::format("large:{}", number)))) ++number;
      writes.push_back({"SET", fmt::format("large:{}", number), std::string(bytes, 'x')});
    }
    std::atomic<std::size_t> written = 0;
    std::jthread writer([&, address = drill.fleet.addresses()[0]](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        try {
          client::Client node(address, drill.fleet.access(), 5s);
          pipeline(client::SlotMap::fetch(node), drill.fleet.access(), writes);
          written += bytes;
        } catch (const std::runtime_error&) {
          std::this_thread::sleep_for(10ms);
        }
      }
    });
    drill.expect("recovery", "the logs to be recycled", kHealingLimit,
                 [&]() -> Obstacle { return written > 16 << 20 ? Obstacle() : "too little is written"; });
    drill.fleet.cut_power(drill.fleet.all());
    writer = {};
    restart_after_power_cut(drill);
  }
}

void hang(Drill& drill) {
  drill.fleet.hang(drill.any_shard().primary());
  drill.expect_writes();
  drill.hold(1s);
  drill.heal();
}

}  // namespace

Scenarios machine_scenarios() {
  return {
      {"bad-disks",
       "lose a rack while flushes take 500 ms, then a primary while a voter's disk is full or broken",
       bad_disks, Scenario::kDisks, 6},
      {"clock-steps", "step clocks by an hour each way, and fail over between them", clock_steps,
       Scenario::kClocks},
      {"power-cut", "cut the power to every machine", power_cuts, Scenario::kDisks},
      {"busy-power-cut",
       "the same amid large writes, while the logs go over their old files",
       busy_power_cuts,
       Scenario::kDisks,
       3,
       0,
       {"compact-after=2mb"}},
      {"slow-commands", "delete a huge hash, expire a million keys at once, and flush as many",
       slow_commands},
      {"hang", "stop a primary's data thread, and leave its other threads running", hang},
  };
}

}  // namespace quorate::drill
