// SEEDS=FIRST-LAST chooses the seeds of KeepEveryRule, and with one seed it prints a trace.
#include <gtest/gtest.h>

#include "sim/gateway/scenarios.h"
#include "sim/hooks.h"

namespace quorate::sim::gateways {
namespace {

Result run_seed(std::uint64_t seed, Detail detail = Detail::kSilent) {
  Result result = run_trial(seed, detail);
  if (result.violation) return result;
  const Result more = run_scenarios(seed, detail);
  return {more.violation, result.fingerprint + more.fingerprint, result.operations + more.operations};
}

TEST(Gateways, KeepEveryRule) {
  unsigned long first = 1;
  unsigned long last = 400;
  const char* const chosen = std::getenv("SEEDS");
  if (chosen != nullptr && std::sscanf(chosen, "%lu-%lu", &first, &last) == 1) last = first;
  std::size_t operations = 0;
  std::uint64_t fingerprint = 0;
  for (unsigned long seed = first; seed <= last; ++seed) {
    const Result result = run_seed(seed, first == last ? Detail::kCommands : Detail::kSilent);
    operations += result.operations;
    fingerprint += result.fingerprint;
    if (result.violation)
      ADD_FAILURE() << "SEEDS=" << seed << ": " << result.violation->kind << ": " << result.violation->detail;
  }
  // A change that is meant to alter no behaviour must leave this line as it is.
  fmt::print("{} operations, fingerprint {:016x}\n", operations, fingerprint);
  for (const auto& [probe, visits] : probes())
    EXPECT_TRUE(visits > 0 || chosen != nullptr) << "never reached: " << probe;
}

TEST(Gateways, ReplayExactly) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed)
    EXPECT_EQ(run_seed(seed).fingerprint, run_seed(seed).fingerprint);
}

class GatewayRule : public ::testing::TestWithParam<std::string> {};

TEST_P(GatewayRule, IsCaughtWhenBroken) {
  constexpr std::uint64_t kSeeds = 2000;
  switches()[GetParam()] = true;
  std::optional<Violation> found;
  std::uint64_t seed = 0;
  while (!(found && found->of_safety) && seed < kSeeds) found = run_seed(++seed).violation;
  switches()[GetParam()] = false;
  ASSERT_TRUE(found && found->of_safety);
  fmt::print("{}: seed {}: {}\n", GetParam(), seed, found->kind);
}

std::vector<std::string> switch_names() {
  std::vector<std::string> names;
  for (const auto& [name, setting] : switches()) names.push_back(name);
  return names;
}

INSTANTIATE_TEST_SUITE_P(Safety, GatewayRule, ::testing::ValuesIn(switch_names()),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace quorate::sim::gateways
