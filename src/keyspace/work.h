// Counts the work that changes take beyond the size of their effects, and that loading a log would repeat. A
// unit takes about as long as loading a byte of ordinary effects. The count belongs to the thread, as
// memory's does.
#pragma once

#include <cstdint>

namespace quorate::keyspace {

inline constinit thread_local std::uint64_t hidden_work = 0;

// Counts the bytes of names that descriptions of values have spelled out, and that are shared in memory.
inline constinit thread_local std::uint64_t repeated_bytes = 0;

}  // namespace quorate::keyspace
