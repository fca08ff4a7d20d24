// Third failures, while a shard has one full copy and takes writes through a logger.
#include "drill/ballast.h"
#include "drill/scenario.h"

namespace quorate::drill {
namespace {

// A full copy then takes over 20 s, and begins anew after each fault.
constexpr std::size_t kFillerValueBytes = 64 << 10;
constexpr std::size_t kFillerValues = 320;
constexpr std::size_t kCappedBytesPerSecond = 1 << 20;

// Returns the shard as it then is. A busy machine may change its primary meanwhile.
View::Shard fill_any_shard(Drill& drill) {
  const SlotSet slots = drill.any_shard().slots;
  std::vector<client::Command> writes;
  for (unsigned number = 0; writes.size() < kFillerValues; ++number) {
    const std::string key = fmt::format("filler:{}", number);
    if (!slots.contains(key_slot(key))) continue;
    std::string value(kFillerValueBytes, '\0');
    std::ranges::generate(value, [&] { return static_cast<char>(drill.random()); });
    writes.push_back({"SET", key, std::move(value)});
  }
  drill.expect("recovery", "the shard to be filled", kHealingLimit, [&]() -> std::optional<std::string> {
    try {
      // One at a time, since all at once would swamp the network's relay.
      for (const client::SlotMap map = drill.slot_map(); !writes.empty(); writes.pop_back())
        pipeline(map, drill.fleet.access(), {writes.back()});
    } catch (const client::RefusedError& error) {
      return error.what();
    }
    return std::nullopt;
  });
  drill.heal();
  return *std::ranges::find(drill.view().shards, slots, &View::Shard::slots);
}

// Returns the logger's node.
std::size_t await_logger(Drill& drill, const View::Shard& shard) {
  std::optional<std::size_t> logger;
  drill.expect("recovery", "a logger", kPromotionLimit, [&]() -> std::optional<std::string> {
    const View view = drill.inspector.view(shard.primary()).value_or(View());
    for (const View::Shard& each : view.shards) {
      if (each.number == shard.number) logger = each.logger;
    }
    return logger ? std::nullopt : std::optional<std::string>("the record names none");
  });
  drill.expect_writes();
  drill.hold(1s);
  return *logger;
}

void third_failures(Drill& drill) {
  const View::Shard shard = fill_any_shard(drill);
  const Nodes primary{shard.primary()};
  // This comes first, or the full copy could end while the power is being cut.
  drill.fleet.damage({.from = shard.members(),
                      .to = drill.fleet.all() - shard.members(),
                      .streams_only = true,
                      .bytes_per_second = kCappedBytesPerSecond},
                     shard.members());
  drill.fleet.cut_power(shard.replicas());
  await_logger(drill, shard);

  for (const Nodes& victims : {primary, drill.fleet.awake()}) {
    drill.fleet.cut_power(victims);
    drill.fleet.start(victims);
    drill.expect_writes();
    await_logger(drill, shard);
  }

  drill.fleet.cut_power(primary);
  drill.fleet.start(shard.replicas());
  drill.expect_writes();
  drill.fleet.start(primary, Folder::kEmpty);
  drill.heal();
}

}  // namespace

Scenarios logger_scenarios() {
  return {{"logger-power-cuts",
           "while a shard rests on a logger, cut its primary's power, then everyone's, then lose the primary",
           third_failures,
           Scenario::kRoot,
           5,
           1,
           {"restart-wait=1s", "restart-without-silent=yes"}}};
}

}  // namespace quorate::drill
