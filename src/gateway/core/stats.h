// What a gateway counts. Totals are since it started.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace quorate::gateway {

struct Stats {
  std::uint64_t connections = 0;
  std::uint64_t rejected = 0;
  std::uint64_t clients_closed_for_memory = 0;
  std::uint64_t clients_passed_on = 0;  // To the gateway that has replaced this one.
  std::uint64_t commands = 0;
  std::uint64_t resends = 0;
  std::uint64_t delayed = 0;  // Requests that met a refusal or a broken link, and were answered all the same.
  Duration delay{};           // What that cost them in all.
  std::uint64_t refused = 0;
  std::uint64_t in_doubt = 0;
  std::uint64_t abandoned = 0;  // Given up because their client had closed its connection.
  std::uint64_t shed = 0;       // Because the gateway itself was overloaded.
  std::uint64_t links_lost = 0;
  std::uint64_t map_fetches = 0;
  std::uint64_t map_pushes = 0;
};

}  // namespace quorate::gateway
