// Third failures, while a shard has one full copy and takes writes through a logger.
#include "drill/ballast.h"
#include "drill/scenario.h"

namespace quorate::drill {
namespace {

// A full copy then takes about a minute, and begins anew after each fault.
constexpr std::size_t kFillerValueBytes = 64 << 10;
constexpr std::size_t kFillerValues = 1000;
constexpr std::size_t kCappedBytesPerSecond = 1 << 20;
constexpr std::size_t kSlowBytesPerSecond = 25'000'000;

// The values come in one burst, which must cost the shard neither a write nor its primary.
View::Shard fill_any_shard(Drill& drill) {
  const View::Shard before = drill.any_shard();
  const SlotSet& slots = before.slots;
  std::vector<client::Command> writes;
  for (unsigned number = 0; writes.size() < kFillerValues; ++number) {
    const std::string key = fmt::format("filler:{}", number);
    if (!slots.contains(key_slot(key))) continue;
    std::string value(kFillerValueBytes, '\0');
    std::ranges::generate(value, [&] { return static_cast<char>(drill.random()); });
    writes.push_back({"SET", key, std::move(value)});
  }
  pipeline(drill.slot_map(), drill.fleet.access(), writes);
  drill.heal();
  const View::Shard after = *std::ranges::find(drill.view().shards, slots, &View::Shard::slots);
  drill.expect("recovery", "the filled shard to have kept its primary", 0s,
               [&]() -> std::optional<std::string> {
                 return after.primary() == before.primary() ? std::nullopt
                                                            : std::optional<std::string>("it has another");
               });
  return after;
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

// All machines have the same link, so another primary would do no better.
void slow_network_burst(Drill& drill) {
  for (const std::size_t node : drill.fleet.all()) {
    const Nodes one{node};
    drill.fleet.damage({.from = one, .to = drill.fleet.all() - one, .bytes_per_second = kSlowBytesPerSecond},
                       one);
  }
  drill.hold(2s);
  fill_any_shard(drill);
}

}  // namespace

Scenarios logger_scenarios() {
  return {
      {"logger-power-cuts",
       "while a shard rests on a logger, cut its primary's power, then everyone's, then lose the primary",
       third_failures,
       Scenario::kRoot,
       5,
       1,
       {"restart-wait=1s", "restart-without-silent=yes"}},
      {"write-burst", "send one shard a burst of large writes over a slow network; it must keep its primary",
       slow_network_burst, Scenario::kRoot}};
}

}  // namespace quorate::drill
