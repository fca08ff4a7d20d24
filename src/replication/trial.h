// Switches between designs that are being measured against each other.
#pragma once

#include <cstdlib>

namespace quorate::replication {

inline unsigned trial(const char* name, unsigned usual) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::atoi(value) : usual;
}

inline const unsigned kTrialInFlight = trial("TRIAL_IN_FLIGHT", 0);  // The most rounds in flight.
inline const unsigned kTrialGap =
    trial("TRIAL_GAP", 0);  // Microseconds between rounds while one is in flight.
inline const unsigned kTrialLinger = trial("TRIAL_LINGER", 0);  // Microseconds between any two rounds.
inline const unsigned kTrialLease = trial("TRIAL_LEASE", 0);    // Reads need no round of their own.
inline const unsigned kTrialWrite = trial("TRIAL_WRITE", 0);    // A write call in place of the ring.

}  // namespace quorate::replication
