#include "os/whole_file.h"

#include <fcntl.h>

#include <array>

#include "os/fd.h"

namespace quorate::os {

std::optional<std::string> read_file_if_present(const std::string& path) {
  const std::string doing = "reading " + path;
  const int fd = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (fd < 0 && errno == ENOENT) return std::nullopt;
  const Fd file(checked(fd, doing));
  std::string bytes;
  std::array<char, 16 << 10> block;
  while (const auto size = checked(::read(file.get(), block.data(), block.size()), doing))
    bytes.append(block.data(), size);
  return bytes;
}

}  // namespace quorate::os
