// What serving counts, since the process started.
#pragma once

#include <cstdint>

#include "base/histogram.h"

namespace quorate::serving {

struct Stats {
  std::uint64_t requests_held = 0;  // Waited, unexecuted, for their slot to be served.
  std::uint64_t redirects = 0;
  std::uint64_t refusals = 0;
  std::uint64_t in_doubt = 0;
  Histogram confirmation_wait;  // From a command's end until its reply may leave.
};

}  // namespace quorate::serving
