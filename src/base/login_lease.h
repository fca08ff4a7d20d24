// What nodes and `quorate user` agree on, so that a revocation also holds at a node that has not heard of it.
#pragma once

#include "base/time.h"

namespace quorate {

// A node trusts its users for this long after it began to compare them with other nodes'. So a change that
// some node has missed is complete only this long after the others took it.
inline constexpr Duration kLoginLease = 2s;

}  // namespace quorate
