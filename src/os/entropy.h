// Unpredictable values from the kernel, for ids and seeds.
#pragma once

#include <unistd.h>

#include <cstdint>

#include "os/fd.h"

namespace quorate::os {

template <typename Plain = std::uint64_t>
Plain entropy() {
  Plain value;
  checked(::getentropy(&value, sizeof value), "reading random bytes");
  return value;
}

}  // namespace quorate::os
