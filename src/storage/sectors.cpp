#include "storage/sectors.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <fstream>

#include "storage/pages.h"

namespace quorate::storage {

std::size_t physical_sector_of(const os::Fd& file) {
  // A file system may take O_DIRECT and still write whole pages of its cache. It then gives no alignment.
  struct statx facts {};
  ::statx(file.get(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &facts);
  if (facts.stx_dio_offset_align == 0) return kPageBytes;
  for (const char* disk : {".", ".."}) {  // A partition has no queue of its own.
    // This is the physical sector, or more for an array of disks.
    std::ifstream text(fmt::format("/sys/dev/block/{}:{}/{}/queue/minimum_io_size", facts.stx_dev_major,
                                   facts.stx_dev_minor, disk));
    if (std::uint32_t least = 0; text >> least && least != 0) {
      const std::size_t bytes = std::max({least, facts.stx_dio_offset_align, facts.stx_dio_mem_align});
      return std::min(std::bit_ceil(bytes), kPageBytes);
    }
  }
  return kPageBytes;
}

}  // namespace quorate::storage
