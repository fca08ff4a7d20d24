// A drill from start to verdict.
#pragma once

#include "drill/scenario.h"

namespace quorate::drill {

struct Evidence {
  std::filesystem::path dir;  // New or empty. If not given, a temporary folder is made.
  bool keep = false;          // Even if every promise held.
};

// Both print a timeline and a verdict, and return true if every promise held.
bool run_scenario(const Scenario& scenario, DrillOptions options, const Evidence& evidence);

struct ObserveOptions {
  Address node;
  client::Access access;
  Duration outage_limit = kPromotionLimit;
  Duration clock_error = 0ms;
};

// Loads and checks a cluster that is already running, for the duration or until Ctrl-C. It causes no faults.
bool observe(const ObserveOptions& target, const DrillOptions& options, const Evidence& evidence);

}  // namespace quorate::drill
