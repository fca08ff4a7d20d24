#include "drill/drill.h"

#include <algorithm>

#include "client/retry.h"
#include "drill/ballast.h"

namespace quorate::drill {
namespace {

using Obstacle = std::optional<std::string>;
using check::seconds;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kSettlingLimit = 15s;

}  // namespace

Drill::Drill(const DrillOptions& options, Timeline& timeline)
    : options(options),
      timeline(timeline),
      random(options.seed),
      fleet(options.fleet, random(), timeline),
      inspector(fleet.addresses(), fleet.access(), timeline, options.fleet.plan.dir) {
  client::retry_until(os::now() + kSettlingLimit,
                      [&] { write_ballast(slot_map(), fleet.access(), options.ballast); });
  LoadOptions load = options.load;
  load.gateway = fleet.gateway();
  load_.emplace(slot_map(), fleet.addresses(), fleet.access(), load, random(), timeline);
}

std::size_t Drill::any_of(const Nodes& nodes) {
  if (nodes.empty()) throw std::runtime_error("it needs a larger cluster");
  return *std::next(nodes.begin(), static_cast<std::ptrdiff_t>(random.below(nodes.size())));
}

std::size_t Drill::serving(const View::Shard& shard) {
  const std::vector<Address> addresses = fleet.addresses();
  for (const Lane& lane : load_->lanes()) {
    if (shard.slots.contains(lane.slot()))
      return std::ranges::find(addresses, lane.primary()) - addresses.begin();
  }
  return shard.primary();
}

client::SlotMap Drill::slot_map() {
  client::Client client(fleet.addresses().at(*fleet.awake().begin()), fleet.access(), 5s);
  return client::SlotMap::fetch(client);
}

void Drill::hold(Duration duration) {
  const Instant end = os::now() + duration;
  do {
    std::this_thread::sleep_until(std::min(end, os::now() + kPollInterval));
    if (!fleet.check_alive() || os::interrupted()) throw Stopped();
  } while (os::now() < end);
}

std::optional<std::size_t> Drill::await_event(const Nodes& nodes, const std::string& kind,
                                              Duration patience) {
  const tools::Json since = {{"since_us", os::unix_micros()}};
  for (const Instant deadline = os::now() + patience; os::now() < deadline; hold(500us)) {
    for (const std::size_t node : nodes) {
      for (const tools::Json& event : inspector.ask(node, "EVENTS", since).value_or(tools::Json::array())) {
        if (event.at("kind") == kind) return node;
      }
    }
  }
  return std::nullopt;
}

void Drill::expect(const std::string& promise, const std::string& what, Duration limit,
                   const std::function<Obstacle()>& obstacle) {
  const Instant deadline = os::now() + limit;
  Obstacle found;
  while ((found = obstacle()) && os::now() < deadline) hold(kPollInterval);
  inspector.collect_events(fleet.awake());
  if (!found) return;
  timeline.add({promise, fmt::format("expected {} within {} s, but {}", what, seconds(limit), *found)});
  throw Stopped();
}

void Drill::expect_writes(const SlotSet& except) {
  const Instant from = os::now();
  expect("promotion", "writes to resume", kPromotionLimit, [&]() -> Obstacle {
    for (const Lane& lane : load_->lanes()) {
      if (!except.contains(lane.slot()) && lane.last_write() < from)
        return fmt::format("slot {} takes none", lane.slot());
    }
    return std::nullopt;
  });
  timeline.note("{} takes writes; the longest outage was {:.3f} s",
                except.empty() ? "every shard" : "every other shard",
                seconds(worst_outage(std::max(healthy_at_, from - 100ms), SlotSet::all() - except)));
}

void Drill::expect_reads(const SlotSet& slots) {
  const Instant from = os::now();
  expect("promotion", "reads to resume", kPromotionLimit, [&]() -> Obstacle {
    for (const Lane& lane : load_->lanes()) {
      if (slots.contains(lane.slot()) && lane.last_success() < from)
        return fmt::format("slot {} serves none", lane.slot());
    }
    return std::nullopt;
  });
  timeline.note("slots {} are served", slots.text());
}

SlotSet Drill::unserved(Duration patience) {
  const Instant from = os::now();
  SlotSet slots;
  do {
    hold(kPollInterval);
    slots = {};
    for (const View::Shard& shard : view_.shards) {
      const auto silent = [&](const Lane& lane) {
        return shard.slots.contains(lane.slot()) && lane.last_success() < from;
      };
      if (std::ranges::any_of(load_->lanes(), silent)) slots = slots | shard.slots;
    }
  } while (!slots.empty() && os::now() < from + patience);
  inspector.collect_events(fleet.awake());
  return slots;
}

void Drill::expect_refusal(const SlotSet& slots, Duration duration) {
  const Instant from = os::now();
  hold(duration);
  inspector.collect_events(fleet.awake());
  for (const Lane& lane : load_->lanes()) {
    if (!slots.contains(lane.slot()) || lane.last_success() < from) continue;
    timeline.add({"refusal", fmt::format("{} served slot {}, which no node may serve", lane.primary().port,
                                         lane.slot())});
    throw Stopped();
  }
  timeline.note("slots {} were not served for {} s", slots.text(), seconds(duration));
}

void Drill::expect_none(const std::string& what, Instant from, bool (*wrong)(const check::Operation&)) {
  for (const Lane& lane : load_->lanes()) {
    const std::vector<check::Operation> found = lane.find(from, wrong);
    if (found.empty()) continue;
    timeline.add({"planned work",
                  fmt::format("slot {} had {} {}", lane.slot(), found.size(), what),
                  {describe(found[0], timeline.origin())}});
    throw Stopped();
  }
}

Duration Drill::worst_outage(Instant from, const SlotSet& slots) {
  Duration worst = 0ms;
  for (const Lane& lane : load_->lanes()) {
    if (slots.contains(lane.slot())) worst = std::max(worst, lane.longest_outage(from, os::now()).length());
  }
  return worst;
}

void Drill::check_untouched_shards() {
  const Nodes touched = fleet.take_touched();
  for (const View::Shard& shard : view_.shards) {
    if (!(shard.members() & touched).empty()) continue;
    const Duration outage = worst_outage(healthy_at_, shard.slots);
    if (outage <= kHealthyStallLimit) continue;
    timeline.add({"healthy shards", fmt::format("shard {} had no fault, yet took no write for {:.3f} s",
                                                shard.number, seconds(outage))});
  }
}

void Drill::heal() {
  fleet.repair();
  const Instant from = os::now();
  std::optional<View> view;
  expect("recovery", "full strength", kHealingLimit, [&]() -> Obstacle {
    fleet.remove_damaged_files();
    if (Obstacle weakness = inspector.weakness(fleet.all())) return weakness;
    for (const Lane& lane : load_->lanes()) {
      if (lane.last_write() < from) return fmt::format("slot {} takes no writes", lane.slot());
    }
    view = inspector.view(0);
    const auto full = [&](const View::Shard& shard) {
      return shard.members().size() > fleet.plan().replicas;
    };
    return view && std::ranges::all_of(view->shards, full) ? Obstacle() : "a shard is short of copies";
  });
  if (!view_.shards.empty()) timeline.note("at full strength after {:.3f} s", seconds(os::now() - from));
  check_untouched_shards();
  view_ = *view;
  healthy_at_ = os::now();
}

void Drill::give_up(const SlotSet& slots) {
  lost_ = slots;
  if (!history_) check_untouched_shards();
}

void Drill::stop_load() {
  if (!history_) history_ = load_->finish(lost_);
}

check::History Drill::finish() {
  if (!timeline.violations().empty()) inspector.save_statuses(fleet.awake());
  fleet.repair();
  stop_load();
  try {
    const Obstacle wrong = client::retry_until(os::now() + kSettlingLimit, [&] {
      return check_ballast(slot_map(), fleet.access(), options.ballast, lost_);
    });
    if (wrong) timeline.add({"acknowledged writes", *wrong});
  } catch (const std::runtime_error& error) {
    timeline.add(
        {"acknowledged writes", fmt::format("not every key can be read at the end: {}", error.what())});
  }
  try {
    expect("equal copies", "the copies to agree", kSettlingLimit, [&]() -> Obstacle {
      const std::optional<View> view = inspector.view(*fleet.awake().begin());
      if (!view) return "there is no status";
      for (const View::Shard& shard : view->shards) {
        if (!(shard.slots & lost_).empty()) continue;
        if (Obstacle difference = inspector.difference(shard)) return difference;
      }
      return std::nullopt;
    });
  } catch (const Stopped&) {  // NOLINT(bugprone-empty-catch): it is in the timeline.
  }
  fleet.check_alive();
  return std::move(*history_);
}

}  // namespace quorate::drill
