// The simulator's side of base/testing.h and base/check.h. A failed QUORATE_CHECK throws a Violation.
#pragma once

#include <map>
#include <string>

namespace quorate::sim {

// Every QUORATE_PROBE in the sources, with its visits.
std::map<std::string, unsigned long>& probes();
// Every QUORATE_BROKEN in the sources, with its setting.
std::map<std::string, bool>& switches();

}  // namespace quorate::sim
