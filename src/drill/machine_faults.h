// Faults of one node's clock. The drill maps them from a file, and so does a small library that is
// preloaded into the node (preload.cc). The node itself has no test hooks.
#pragma once

#include <atomic>
#include <cstdint>

namespace quorate::drill {

inline constexpr const char* kMachineFaultsVariable = "DRILL_MACHINE_FAULTS";

struct MachineFaults {
  std::atomic<std::int64_t> clock_offset_ms;
};

}  // namespace quorate::drill
