// Measures how well shards judge health, with default settings: how soon they route around each kind of sick
// machine, and what noise or a lack of processor time costs them.
#pragma once

#include <string>

#include "sim/stage.h"

namespace quorate::sim {

struct Scorecard {
  std::string rows;  // A regular expression, which is searched for in each row's name.
  std::uint64_t first_seed = 1;
  unsigned seeds = 9;
  Detail detail = Detail::kSilent;
};

// Throws the first Violation.
void print_scorecard(const Scorecard& wanted);

}  // namespace quorate::sim
