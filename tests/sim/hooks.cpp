#include "sim/hooks.h"

#include "base/check.h"
#include "base/testing.h"
#include "sim/stage.h"

namespace quorate {

std::map<std::string, unsigned long>& sim::probes() {
  static std::map<std::string, unsigned long> counts{
#include "PROBE.inc"
  };
  return counts;
}

std::map<std::string, bool>& sim::switches() {
  static std::map<std::string, bool> settings{
#include "BROKEN.inc"
  };
  return settings;
}

unsigned long& testing::probe_counter(const char* name) { return sim::probes()[name]; }

const bool& testing::broken_switch(const char* name) { return sim::switches()[name]; }

void check_failed(const char* condition, const char* file, int line) {
  throw sim::Violation{fmt::format("broken invariant {}", condition), fmt::format("{}:{}", file, line)};
}

}  // namespace quorate
