// CLUSTER SLOT-STATS.
#include "node/commands/families.h"

namespace quorate::node {
namespace {

using namespace commands;  // NOLINT(google-build-using-namespace)

const FamilyParts::SlotStats& slot_stats_parts(const Call& call) { return families_of(call).slot_stats; }

struct Metric {
  std::string_view name;
  std::uint64_t (*of)(const Call& call, Slot slot);
};

constexpr Metric kMetrics[] = {
    {"key-count", [](const Call& call, Slot slot) { return call.db.count(slot); }},
    {"commands",
     [](const Call& call, Slot slot) { return slot_stats_parts(call).stats.slot_commands[slot]; }},
};

void write_slots(Call& call, std::span<const Slot> slots) {
  call.reply.array(slots.size());
  for (const Slot slot : slots) {
    call.reply.array(2);
    call.reply.integer(slot);
    call.reply.map(std::size(kMetrics));
    for (const Metric& metric : kMetrics) {
      call.reply.bulk(metric.name);
      call.reply.integer(static_cast<std::int64_t>(metric.of(call, slot)));
    }
  }
}

std::vector<Slot> listed(const SlotSet& slots) {
  std::vector<Slot> list;
  slots.for_each([&](Slot slot) { list.push_back(slot); });
  return list;
}

void in_range(Call& call) {
  constexpr std::string_view kInvalid = "ERR Invalid or out of range slot";
  const auto first = call.integer_between(3, 0, kSlotCount - 1, kInvalid);
  const auto last = first ? call.integer_between(4, *first, kSlotCount - 1, kInvalid) : std::nullopt;
  if (last) write_slots(call, listed(call.db.served() & SlotSet(*first, *last)));
}

void in_order(Call& call) {
  const Metric* metric =
      std::ranges::find_if(kMetrics, [&](const Metric& known) { return call.is(3, known.name); });
  if (metric == std::end(kMetrics))
    return call.fail("ERR Unrecognized sort metric for ORDERBY. Use key-count or commands");
  std::optional<std::int64_t> limit = 16;
  bool ascending = false;
  for (std::size_t i = 4; i < call.size(); ++i) {
    if (call.is(i, "asc") || call.is(i, "desc")) {
      ascending = call.is(i, "asc");
    } else if (!call.is(i, "limit") || ++i == call.size()) {
      return call.fail(kSyntaxError);
    } else if (!(limit =
                     call.integer_between(i, 1, kSlotCount, "ERR Limit has to lie in between 1 and 16384"))) {
      return;
    }
  }
  std::vector<Slot> slots = listed(call.db.served());
  const auto end = slots.begin() + std::min(*limit, std::ssize(slots));
  std::ranges::partial_sort(slots, end, {}, [&](Slot slot) {
    return std::pair(ascending ? metric->of(call, slot) : ~metric->of(call, slot), slot);
  });
  write_slots(call, {slots.begin(), end});
}

void slot_stats(Call& call) {
  if (call.is(2, "orderby")) return in_order(call);
  call.is(2, "slotsrange") && call.size() == 5 ? in_range(call) : call.fail(kSyntaxError);
}

constexpr Command kSlotStatsCommands[] = {
    {"cluster|slot-stats", -4, 0, Group::kCluster, kNoKeys, slot_stats,
     "SLOTSRANGE first last | ORDERBY metric [LIMIT count] [ASC | DESC]",
     "Counts each slot's keys (`key-count`), and the `commands` that it has had on this node."},
};

}  // namespace

Family slot_stats_commands() { return kSlotStatsCommands; }

}  // namespace quorate::node
