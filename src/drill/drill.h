// A cluster under load, and the words in which a scenario says what it expects. An expectation that fails
// records a violation and throws Stopped, which ends the scenario; the history is checked all the same.
#pragma once

#include <functional>

#include "drill/fleet.h"
#include "drill/inspector.h"
#include "drill/load.h"

namespace quorate::drill {

inline constexpr Duration kPromotionLimit = 10s;
inline constexpr Duration kHealthyStallLimit = 3s;  // For a shard that no fault has touched.
inline constexpr Duration kHealingLimit = 60s;

struct Stopped {};

struct DrillOptions {
  std::uint64_t seed = 0;
  FleetOptions fleet;
  LoadOptions load;
  unsigned ballast = 20000;
  Duration duration = 60s;            // Of a scenario with no end of its own.
  std::vector<std::string> faults;    // What the random scenario may draw. Empty for all.
  std::vector<std::string> ailments;  // What the scenarios of sick machines inflict. Empty for all.
  Duration calm = 4s;    // Before each of those. The nodes take about as long to learn what is usual.
  unsigned overlap = 3;  // The most faults that it has at once.
};

class Drill {
 public:
  Drill(const DrillOptions& options, Timeline& timeline);

  const DrillOptions& options;
  Timeline& timeline;
  Random random;
  Fleet fleet;
  Inspector inspector;

  const View& view() const { return view_; }  // As of when the cluster was last found healthy.
  const View::Shard& any_shard() { return view_.shards.at(random.below(view_.shards.size())); }
  std::size_t any_of(const Nodes& nodes);
  // The node that last answered a client for this shard.
  std::size_t serving(const View::Shard& shard);
  client::SlotMap slot_map();
  const ClientContext& clients() const { return load_->context(); }

  void hold(Duration duration);
  // Returns a node of `nodes` that logs such an event from now on, if one does within `patience`.
  std::optional<std::size_t> await_event(const Nodes& nodes, const std::string& kind, Duration patience);
  // Waits until `obstacle` returns nothing.
  void expect(const std::string& promise, const std::string& what, Duration limit,
              const std::function<std::optional<std::string>()>& obstacle);

  // Every slot outside `except` takes a write, sent from now on, within kPromotionLimit.
  void expect_writes(const SlotSet& except = {});
  void expect_reads(const SlotSet& slots);
  // The slots of the shards that serve nothing within `patience`. That is no violation by itself.
  SlotSet unserved(Duration patience);
  // No request for these slots succeeds for that long.
  void expect_refusal(const SlotSet& slots, Duration duration);
  // No request sent since `from` is `wrong`.
  void expect_none(const std::string& what, Instant from, bool (*wrong)(const check::Operation&));
  // Repairs every fault. The cluster must return to full strength, and the shards that no fault has touched
  // must have kept serving.
  void heal();
  // Checks only the latter, for a scenario that ends with these slots lost for good.
  void give_up(const SlotSet& slots);
  Duration worst_outage(Instant from, const SlotSet& slots = SlotSet::all());

  // Ends the history here, with its closing reads, before a step that is allowed to lose writes.
  void stop_load();
  // Stops the load, reads everything back and compares the copies.
  check::History finish();

 private:
  void check_untouched_shards();

  std::optional<Load> load_;
  std::optional<check::History> history_;
  View view_;
  Instant healthy_at_;
  SlotSet lost_;
};

}  // namespace quorate::drill
