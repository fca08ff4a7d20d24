// A client socket's receive buffer. It is locked against the kernel's own tuning, and grows only by what a
// pool has paid for. See journal/decisions/receive-buffers.md.
#pragma once

#include <cstdint>

#include "base/time.h"
#include "memory/receive_pool.h"

namespace quorate::net {

// Until it is opened, it does nothing but narrow().
class ReceiveBuffer {
 public:
  ReceiveBuffer() = default;
  ReceiveBuffer(const ReceiveBuffer&) = delete;
  ~ReceiveBuffer() { close(); }

  // The pool must outlast it. A socket whose buffer cannot be locked is left to the kernel.
  void open(int socket, memory::ReceivePool& pool);
  void close();

  // The buffer grows if the input comes about as fast as the window lets it.
  void note_input(int socket, std::size_t bytes) {
    if (bytes >= kLeastTellingRead && pool_ != nullptr) measure(socket, bytes);
  }
  // The peer may send only this much that is not read yet, until its input flows fast with no further call.
  void narrow(int socket, std::size_t bytes);

 private:
  static constexpr std::size_t kLeastTellingRead = 1 << 10;

  void measure(int socket, std::size_t bytes);
  void widen(int socket);
  void set_size(std::size_t bytes);

  memory::ReceivePool* pool_ = nullptr;
  std::uint32_t size_ = memory::kFirstReceiveBuffer;
  std::uint32_t narrowed_to_ = 0;  // Zero unless it is narrower than its size.
  Duration round_{};               // How long one window may take. Zero until that is needed.
  Instant counted_from_;
  std::size_t counted_ = 0;
};

}  // namespace quorate::net
