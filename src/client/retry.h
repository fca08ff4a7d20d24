// Waiting for a cluster to come round.
#pragma once

#include <thread>

#include "client/client.h"
#include "os/clock.h"
#include "os/interrupt.h"

namespace quorate::client {

// Repeats `attempt` while it throws ConnectionError or RefusedError. A lasting error escapes at once,
// and any other after the deadline or Ctrl-C.
template <typename Attempt>
auto retry_until(Instant deadline, Attempt attempt, Duration pause = 20ms) {
  for (;; std::this_thread::sleep_for(pause)) {
    try {
      return attempt();
    } catch (const Error& error) {
      if (error.lasting || os::now() >= deadline || os::interrupted()) throw;
    }
  }
}

}  // namespace quorate::client
