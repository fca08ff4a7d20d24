// Waiting for a cluster to come round.
#pragma once

#include <thread>

#include "client/client.h"
#include "os/clock.h"
#include "os/interrupt.h"

namespace quorate::client {

// Repeats `attempt` while it throws ConnectionError or RefusedError. After the deadline, or Ctrl-C,
// the error escapes.
template <typename Attempt>
auto retry_until(Instant deadline, Attempt attempt, Duration pause = 20ms) {
  for (;; std::this_thread::sleep_for(pause)) {
    try {
      return attempt();
    } catch (const ConnectionError&) {
      if (os::now() >= deadline || os::interrupted()) throw;
    } catch (const RefusedError&) {
      if (os::now() >= deadline || os::interrupted()) throw;
    }
  }
}

}  // namespace quorate::client
