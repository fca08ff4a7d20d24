// The named stories that a drill can play. Each starts on a healthy cluster under load.
#pragma once

#include "drill/drill.h"

namespace quorate::drill {

struct Scenario {
  // kDisks has power cuts too.
  enum Needs {
    kProcesses = 0,
    kNetwork = 1,
    kClocks = 2,
    kDisks = 4,
    kSecondRegion = 8,
    kRoot = kNetwork | kDisks
  };

  const char* name;
  const char* summary;
  void (*play)(Drill&);
  int needs = kProcesses;
  unsigned shards = 3;  // Defaults that the user may change.
  unsigned spares = 0;
  std::vector<std::string> settings;
};

using Scenarios = std::vector<Scenario>;

Scenarios crash_scenarios();
Scenarios restart_scenarios();
Scenarios logger_scenarios();
Scenarios network_scenarios();
Scenarios machine_scenarios();
Scenarios sick_scenarios();
Scenarios planned_scenarios();
Scenarios disaster_scenarios();
Scenarios region_scenarios();

// Draws its faults from the seed. What it needs depends on the faults that it may draw.
Scenario random_scenario(const std::vector<std::string>& faults);
std::vector<std::string> random_fault_names();
std::vector<std::string> ailment_names();

// Asks a replica to take over from its live primary. True if it did.
bool hand_over(Drill& drill, std::size_t replica);
// Starts a change in the number of shards. Returns the plan, unless it is refused.
std::optional<tools::Json> start_reshard(Drill& drill, std::size_t shards);

}  // namespace quorate::drill
