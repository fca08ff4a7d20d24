// A blocking RESP client for one node. One thread at a time may use it.
#pragma once

#include <string>
#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "client/stream.h"
#include "resp/reply.h"

namespace quorate::client {

using Command = std::vector<std::string>;

// The node answered, but not with what was asked for.
struct RefusedError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Appends the request that logs in, if one is needed, and returns how many replies that earns.
unsigned append_login(std::string& out, const Access& access);

// Every method throws ConnectionError, naming the node, when the connection fails or a step takes too long.
class Client {
 public:
  // Connects and logs in; a wrong password is a RefusedError. Nothing else has been sent when this throws.
  Client(const Address& address, const Access& access, Duration timeout);

  // An error from the node is returned like any other reply.
  resp::Reply call(const Command& command);
  // The same, but an error from the node is thrown as a RefusedError.
  resp::Reply demand(const Command& command);

  // For pipelines: queue() only buffers, flush() sends, and receive() flushes and then waits for one reply.
  void queue(const Command& command) { resp::append_request(output_, command); }
  void flush();
  resp::Reply receive();

  void set_timeout(Duration timeout) { timeout_ = timeout; }
  const Address& address() const { return address_; }

 private:
  void await(Instant deadline);
  [[noreturn]] void fail(const std::exception& cause) const;

  Address address_;
  Duration timeout_;
  Stream stream_;
  std::string output_;
  std::string input_;
  std::size_t consumed_ = 0;
};

// Parses HOST:PORT as typed by a user, or throws std::invalid_argument.
Address parse_address(const std::string& text);

}  // namespace quorate::client
