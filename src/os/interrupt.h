// Lets a tool finish tidily on Ctrl-C.
#pragma once

#include <atomic>
#include <csignal>

namespace quorate::os {

inline std::atomic<bool> interrupt_seen = false;

// From now on SIGINT, SIGTERM and SIGHUP only make interrupted() true.
inline void catch_interrupts() {
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) std::signal(signal, [](int) { interrupt_seen = true; });
}

inline bool interrupted() { return interrupt_seen.load(std::memory_order_relaxed); }

}  // namespace quorate::os
