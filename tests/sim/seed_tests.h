// The tests of a simulator whose trials each take a seed and a Detail, and give their violation, operations
// and fingerprint.
#pragma once

#include <gtest/gtest.h>

#include "sim/hooks.h"
#include "sim/stage.h"

namespace quorate::sim {

// The variable SEEDS chooses other seeds than 1 to `last`.
inline std::pair<unsigned long, unsigned long> chosen_seeds(unsigned long last) {
  unsigned long first = 1;
  const char* const chosen = std::getenv("SEEDS");
  if (chosen != nullptr && std::sscanf(chosen, "%lu-%lu", &first, &last) == 1) last = first;
  return {first, last};
}

void expect_no_violation(const auto& run_trial, unsigned long seeds) {
  const auto [first, last] = chosen_seeds(seeds);
  std::size_t operations = 0;
  std::uint64_t fingerprint = 0;
  for (unsigned long seed = first; seed <= last; ++seed) {
    const auto result = run_trial(seed, first == last ? Detail::kCommands : Detail::kSilent);
    operations += result.operations;
    fingerprint += result.fingerprint;
    if (result.violation)
      ADD_FAILURE() << "SEEDS=" << seed << ": " << result.violation->kind << ": " << result.violation->detail;
  }
  // A change that is meant to alter no behaviour must leave this line as it is.
  fmt::print("{} operations, fingerprint {:016x}\n", operations, fingerprint);
}

void expect_every_rule_kept(const auto& run_trial, unsigned long seeds) {
  expect_no_violation(run_trial, seeds);
  for (const auto& [probe, visits] : probes())
    EXPECT_TRUE(visits > 0 || std::getenv("SEEDS") != nullptr) << "never reached: " << probe;
}

void expect_exact_replay(const auto& run_trial) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed)
    EXPECT_EQ(run_trial(seed, Detail::kSilent).fingerprint, run_trial(seed, Detail::kSilent).fingerprint);
}

void expect_caught(const auto& run_trial, const std::string& rule, std::uint64_t seeds) {
  switches()[rule] = true;
  std::optional<Violation> found;
  std::uint64_t seed = 0;
  while (!(found && found->of_safety) && seed < seeds) found = run_trial(++seed, Detail::kSilent).violation;
  switches()[rule] = false;
  ASSERT_TRUE(found && found->of_safety);
  fmt::print("{}: seed {}: {}\n", rule, seed, found->kind);
}

inline std::vector<std::string> switch_names() {
  std::vector<std::string> names;
  for (const auto& [name, setting] : switches()) names.push_back(name);
  return names;
}

}  // namespace quorate::sim
