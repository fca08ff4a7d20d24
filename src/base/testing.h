// Hooks that exist only in the simulator's build, which defines QUORATE_TESTING and both functions.
//   QUORATE_PROBE("name")      counts a visit to a rare path.
//   QUORATE_BROKEN("S1_read")  is true when that safety rule is broken on purpose, to test the checks.
#pragma once

#ifdef QUORATE_TESTING

namespace quorate::testing {
// Each call site registers once and keeps the reference.
unsigned long& probe_counter(const char* name);
const bool& broken_switch(const char* name);
}  // namespace quorate::testing

#define QUORATE_PROBE(name)                                                \
  ([] {                                                                    \
    static unsigned long& count = ::quorate::testing::probe_counter(name); \
    ++count;                                                               \
  }())
#define QUORATE_BROKEN(name)                                         \
  ([] {                                                              \
    static const bool& on = ::quorate::testing::broken_switch(name); \
    return on;                                                       \
  }())

#else

#define QUORATE_PROBE(name) void()
#define QUORATE_BROKEN(name) false

#endif
