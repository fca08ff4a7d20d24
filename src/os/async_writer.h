// Lets a thread that must not block write to a file that is open for direct I/O, one write at a time.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace quorate::os {

class AsyncWriter {
 public:
  // Whether this system allows the rest.
  virtual bool writes_files() const = 0;
  // Starts a write that ends only when its bytes are durable. They must not change until then.
  virtual void begin_file_write(int fd, std::uint64_t at, std::string_view bytes) = 0;
  // How many bytes it wrote, or a negative error number. None while it is under way.
  virtual std::optional<int> file_write_result() = 0;
  // Blocks until it has ended.
  virtual void await_file_write() = 0;

 protected:
  ~AsyncWriter() = default;
};

}  // namespace quorate::os
