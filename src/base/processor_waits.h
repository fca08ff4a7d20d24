// How long a thread has been ready to run while no processor was free, as the kernel counts it.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace quorate {

// Since the thread began. A thread that is stopped, blocked or computing does not wait.
struct ProcessorWaits {
  Duration total{};
  std::uint64_t count = 0;
};

}  // namespace quorate
