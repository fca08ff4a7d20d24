#include "net/medium.h"

#include <cerrno>

#include "net/stream.h"

namespace quorate::net {

bool Medium::is_reading(const Stream& stream) {
  return stream.is_open() && !stream.paused_ && !stream.input_ended_;
}

void Medium::deliver(Stream& stream, std::string_view bytes) { stream.received(bytes); }

void Medium::reset(Stream& stream) { stream.read_failed(ECONNRESET); }

void Medium::flush(Stream& stream) {
  const std::string_view bytes = stream.begin_write();
  if (bytes.empty()) return;
  stream.medium_->write(bytes);
  stream.end_write(bytes.size(), std::ssize(bytes));
}

}  // namespace quorate::net
