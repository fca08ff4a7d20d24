// Ports for a cluster that does not care where it listens.
#pragma once

#include <cstdint>
#include <vector>

#include "os/fd.h"

namespace quorate::tools {

// Consecutive ports that were free on loopback, along with their bus ports. While this object lives no other
// reservation on the machine overlaps them, even when a killed node leaves its port free for a while.
class PortReservation {
 public:
  explicit PortReservation(unsigned count);  // Throws std::runtime_error if there is no room.
  std::uint16_t first() const { return first_; }

 private:
  bool claim_block(unsigned first);

  std::uint16_t first_ = 0;
  std::vector<os::Fd> claims_;
};

}  // namespace quorate::tools
