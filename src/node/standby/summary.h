// What a paired primary shows in INFO, metrics and its checkup.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"

namespace quorate::standby {

struct Summary {
  std::string_view role;
  std::optional<Duration> lag;  // None until the standby has a copy of each slot.
  std::string problem;
  bool unchecked = false;  // It is a source that waits for the other side's answer (B11).
};

}  // namespace quorate::standby
