// What a node's earlier runs have noted of the cluster's time, in microseconds since 1970.
#pragma once

#include <cstdint>
#include <optional>

namespace quorate::cluster {

struct SavedTime {
  std::optional<std::int64_t> passed_us;  // The last time that other hosts had confirmed.
  std::optional<std::int64_t> now_us;     // That, and the uptime since, unless the machine has rebooted.
  bool own_clock = false;  // An operator has trusted this host's clock, when the cluster had no other host.
};

}  // namespace quorate::cluster
