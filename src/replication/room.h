// Whether a shard's copies can take more data.
#pragma once

#include <cstdint>

namespace quorate::replication {

// Whether a copy's disk has space for its next snapshot, without which nothing could free it again.
enum class Room : std::uint8_t {
  kEnough,
  kSoon,  // Not now, but a snapshot that is under way will make some, if writes wait for it.
  kNone,
};

// Why a shard refuses commands that add data, whatever its maxmemory.
enum class Shortage : std::uint8_t {
  kNone,
  kDisk,    // No copy has room for another snapshot.
  kMemory,  // The machine of some copy is about to run out, and would kill a process.
};

}  // namespace quorate::replication
