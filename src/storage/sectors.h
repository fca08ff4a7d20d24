// How much of a disk a write can harm.
#pragma once

#include <cstddef>

#include "os/fd.h"

namespace quorate::storage {

// The least that can be written to the file without its neighbours being written again, by the kernel or by
// the disk. It is a page unless both say that it is less.
std::size_t physical_sector_of(const os::Fd& file);

}  // namespace quorate::storage
