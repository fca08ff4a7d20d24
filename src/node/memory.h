// The process's memory: how much it has, and what becomes of it in a crash.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "os/fd.h"

namespace quorate::node {

std::uint64_t resident_memory();

// Linux frees a killed process's memory before it closes its sockets, so for a large node the refusals that
// start a failover would come seconds late. This starts a second, idle process in the same address space. It
// outlives the node by a moment, and the freeing falls to it. It ends when the returned descriptor closes.
// It first removes `socket_holders`, mappings that keep sockets open. Call it once.
os::Fd start_heap_keeper(const std::array<std::span<std::byte>, 2>& socket_holders);

}  // namespace quorate::node
