// What carries a Stream's bytes in place of a socket and its Loop, as the simulator's network does.
#pragma once

#include <cstddef>
#include <string_view>

namespace quorate::net {

class Stream;

// It must outlive the stream's use of it. None of its virtual functions may call back into the stream.
class Medium {
 public:
  // The stream has released output, or has begun to read again. Call flush() and deliver() in a later step.
  virtual void wake() = 0;
  virtual void write(std::string_view bytes) = 0;
  virtual void end_output() = 0;
  // The stream has closed, and uses it no more.
  virtual void close() = 0;
  // Both speak of what has reached this machine, and has not been delivered.
  virtual std::size_t unread() const = 0;
  virtual bool peer_has_closed() const = 0;

 protected:
  ~Medium() = default;

  static bool is_reading(const Stream& stream);
  static void deliver(Stream& stream, std::string_view bytes);  // With no bytes, the end of the input.
  static void reset(Stream& stream);
  static void flush(Stream& stream);
};

}  // namespace quorate::net
