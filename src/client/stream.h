// A non-blocking connection to a node, plain or with TLS.
#pragma once

#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>

#include "client/access.h"
#include "os/fd.h"

struct ssl_st;

namespace quorate::client {

// The connection failed, closed, timed out or did not speak RESP. It cannot be used again.
struct ConnectionError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class Stream {
 public:
  // With TLS, the node's certificate must name `host`. The handshake happens inside the first writes.
  Stream(os::Fd socket, const std::string& host, const Access& access);

  // Each returns the bytes moved, or zero if the socket must first report awaited(). They throw
  // ConnectionError.
  std::size_t write(std::string_view bytes);
  std::size_t read(char* buffer, std::size_t size);  // Give it at least 16 KiB, the size of a TLS record.

  short awaited() const { return awaited_; }  // POLLIN or POLLOUT.
  int fd() const { return socket_.get(); }

 private:
  std::size_t plain_outcome(ssize_t result, short event);
  std::size_t tls_outcome(int result);

  os::Fd socket_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> tls_;
  short awaited_ = 0;
};

}  // namespace quorate::client
