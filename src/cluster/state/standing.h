// How far a node's folder is believed to hold all that the node ever saved in it (F1 to F4).
#pragma once

#include <cstdint>

namespace quorate::cluster {

enum class Standing : std::uint8_t {
  kUnsealed,  // Nothing shows either way, as in a folder of 0.2.1. Only S13, S14 and R1 to R5 judge it.
  kUnjudged,  // Too few nodes have said which of its beats they have. It counts for nothing yet.
  kDoubted,   // Its files are copies, or it is behind one of its own beats.
  kSound,     // Its seal matches, and no node that has answered has a later beat.
  kTrusted,   // The same, and the wait for the other nodes is over.
};

constexpr bool is_sound(Standing standing) { return standing >= Standing::kSound; }
constexpr bool is_suspect(Standing standing) {
  return standing == Standing::kUnjudged || standing == Standing::kDoubted;
}

}  // namespace quorate::cluster
