// What a primary's eviction policy asks of it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "replication/control.h"

namespace quorate::replication {

struct Verdicts {
  struct Eviction {
    CopyId copy;
    std::string reason;
    std::optional<Symptom> early;  // As in Evict, and so is the next.
    bool if_host_is_slow = false;
  };
  std::vector<Eviction> evictions;  // Each is repeated while its reason lasts.
  bool abdicate = false;
  std::optional<Symptom> symptom;  // Of trouble with the primary itself.
  Duration bar{};                  // As in Sluggish.
  std::vector<CopyId> nudges;      // Ask these for a sign of life.
  std::vector<Quiet> quiet;
  std::vector<Heard> heard;
};

}  // namespace quorate::replication
