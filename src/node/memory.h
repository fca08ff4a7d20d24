// The process's memory: how much it may have, how much it has, and what becomes of it in a crash.
#pragma once

#include <cstdint>

#include "os/fd.h"

namespace quorate::node {

// The least of the machine's memory, the control groups' limits and the process's own.
std::uint64_t memory_allowed();
std::uint64_t resident_memory();

// Once the main thread's heap has passed a few tens of megabytes, it grows in transparent huge pages. Most
// look-ups then spare a walk of the page tables, and a node never forks, so nothing has to be copied.
void grow_heap_in_huge_pages();

// Linux frees a killed process's memory before it closes its sockets, so for a large node the refusals that
// start a failover would come seconds late. This starts a second, idle process in the same address space. It
// outlives the node by a moment, and the freeing falls to it. It ends when the returned descriptor closes.
os::Fd start_heap_keeper();

}  // namespace quorate::node
