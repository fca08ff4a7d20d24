// What the gateway's core needs from the world. The server gives it real sockets and a real clock, and the
// simulator its own.
#pragma once

#include <string_view>

#include "base/address.h"
#include "base/time.h"
#include "gateway/core/joined_reply.h"
#include "gateway/core/slow_request.h"
#include "os/peer_end.h"
#include "resp/buffer.h"
#include "resp/errors.h"

namespace quorate::gateway {

// Never called from inside a method of Socket or Host, except that offer_input() calls on_input().
class SocketUser {
 public:
  // Returns how many bytes it has consumed; the rest is offered again, with whatever follows.
  virtual std::size_t on_input(std::string_view bytes) = 0;
  // on_input() is about to be called, after that of other sockets. It may only prefetch.
  virtual void on_preview() const {}
  // Input has changed the socket's hidden_bytes(), and nothing else.
  virtual void on_hidden_input() {}
  // The peer will send no more, but may still read.
  virtual void on_end_of_input() = 0;
  // As net::Stream has it.
  virtual bool on_reset() { return false; }
  // The socket is gone.
  virtual void on_broken(std::string_view why) = 0;

 protected:
  ~SocketUser() = default;
};

// The host owns it. It must not be used after drop(), finish() or on_broken(), and no callback follows those.
class Socket {
 public:
  // What a read or a write touches lies within this much of the start of the host's object.
  static constexpr std::size_t kHotBytes = 192;

  // Append to output(), and then call flush().
  virtual resp::Buffer& output() = 0;
  virtual void flush() = 0;
  virtual void send_joined(JoinedReply reply) {
    reply.take(output());
    flush();
  }
  virtual std::size_t unsent_bytes() const = 0;
  // The peer's machine has not taken the connection yet, or has long acknowledged nothing that was sent.
  virtual bool is_unacknowledged() const = 0;
  // It asks this machine, so it knows before on_end_of_input() or on_broken() is called.
  virtual os::PeerEnd peer_end() const = 0;
  // Makes the host give the core a turn after each write, for a user that waits for unsent_bytes() to fall.
  virtual void turn_when_written() = 0;

  // Input that on_input() has not consumed.
  virtual std::size_t backlog_bytes() const = 0;
  // The memory that TLS holds for unfinished records and handshakes, and the sent part of a JoinedReply.
  virtual std::size_t hidden_bytes() const { return 0; }
  // Places in the input, which count the socket's own bytes. For on_input(): where it stands once that much
  // is consumed.
  virtual std::uint64_t position_after(std::size_t consumed) = 0;
  // The end of what has reached this machine.
  virtual std::uint64_t arrived() const = 0;
  virtual void offer_input() = 0;
  virtual void pause_input(bool paused) = 0;
  virtual int descriptor() const { return -1; }
  virtual void limit_input_buffer(int /*bytes*/) {}  // The kernel's.

  // Whether another gateway could go on with it, and whether it is paused with no input on its way.
  virtual bool can_be_passed() const = 0;
  virtual bool is_still() const = 0;

  virtual void finish() = 0;  // Closes it once the output has gone.
  virtual void drop() = 0;    // Closes it now.

 protected:
  ~Socket() = default;
};

class Host {
 public:
  virtual Instant now() = 0;
  virtual Duration stalled() const { return {}; }  // How much time now() has left out.
  // Output may be queued at once. A failure comes later, as on_broken().
  virtual Socket& dial(const Address& node, SocketUser& user) = 0;
  virtual std::uint64_t entropy() = 0;  // No one can guess it from earlier ones.
  virtual void warn(std::string_view line) = 0;
  virtual void note_slow(const SlowRequest& /*request*/) {}

 protected:
  ~Host() = default;
};

}  // namespace quorate::gateway
