// How a loop moves its streams' bytes.
#pragma once

#include <cstdint>

namespace quorate::net {

enum class Io : std::uint8_t {
  kAuto,  // io_uring, if the system allows it.
  kEpoll,
  kUring,
};

}  // namespace quorate::net
