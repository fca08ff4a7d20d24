// Notices when the machine that runs the drill is itself too slow, so that the verdict can say so. It syncs a
// small file a few times a second on a thread of its own, which catches a starved processor and a jammed
// disk.
#pragma once

#include <filesystem>
#include <thread>

#include "check/promises.h"

namespace quorate::drill {

class StallMeter {
 public:
  explicit StallMeter(const std::filesystem::path& dir);

  // Stops measuring.
  check::Outage longest();

 private:
  check::Outage longest_;  // The thread's.
  std::jthread thread_;
};

}  // namespace quorate::drill
