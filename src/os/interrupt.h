// Lets a tool finish tidily on Ctrl-C.
#pragma once

#include <atomic>
#include <csignal>

namespace quorate::os {

inline std::atomic<int> interrupt_seen = 0;  // The signal's number.

// From now on SIGINT, SIGTERM and SIGHUP only make interrupted() true. Under nohup, SIGHUP stays ignored.
inline void catch_interrupts() {
  const auto note = [](int number) { interrupt_seen = number; };
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, note);
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) std::signal(SIGHUP, note);
}

inline bool interrupted() { return interrupt_seen.load(std::memory_order_relaxed) != 0; }
// The last signal since the previous call, or 0.
inline int take_interrupt() { return interrupt_seen.exchange(0); }

}  // namespace quorate::os
