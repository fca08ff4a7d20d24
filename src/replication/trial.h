// Variables for timing other ways to form batches.
#pragma once

#include <cstdlib>

namespace quorate::replication {

inline unsigned trial(const char* name, unsigned otherwise) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::strtoul(value, nullptr, 10) : otherwise;
}

// A round lingers if this many commands came while the last was in flight.
inline const unsigned kTrialCrowd = trial("TRIAL_CROWD", ~0U);
inline const unsigned kTrialGap = trial("TRIAL_GAP", 0);      // Microseconds added to the gap.
inline const unsigned kTrialApply = trial("TRIAL_APPLY", 4);  // The part of a step that a replica gathers.

}  // namespace quorate::replication
