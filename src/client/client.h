// A blocking RESP client for one node. One thread at a time may use it.
#pragma once

#include <stdexcept>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "client/access.h"
#include "os/fd.h"
#include "resp/errors.h"
#include "resp/reply.h"

namespace quorate::client {

using Command = std::vector<std::string>;

struct Error : std::runtime_error {
  explicit Error(const std::string& what, bool lasting = false) : runtime_error(what), lasting(lasting) {}

  bool lasting;  // A password, right or certificate is wrong, so trying again is of no use.
};

// The connection failed, closed, timed out or did not speak RESP. It cannot be used again.
struct ConnectionError : Error {
  using Error::Error;
};

// The node answered, but not with what was asked for.
struct RefusedError : Error {
  using Error::Error;
  RefusedError(resp::Reason why, const std::string& what, bool lasting) : Error(what, lasting), reason(why) {}

  resp::Reason reason = resp::Reason::kOther;  // If the answer was an error.
};

// Appends the request that logs in, if one is needed, and returns how many replies that earns.
unsigned append_login(std::string& out, const Access& access);

// Throws ConnectionError, naming the node.
os::Fd connect(const Address& address, Duration timeout);

// Every method throws ConnectionError, naming the node, when the connection fails or a step takes too long.
class Client {
 public:
  // Connects, logs in and greets; a wrong password is a RefusedError. Nothing else has been sent when this
  // throws.
  Client(const Address& address, const Access& access, Duration timeout);

  // An error from the node is returned like any other reply.
  resp::Reply call(const Command& command);
  // The same, but an error from the node is thrown as a RefusedError. A node that is cut off is given the
  // proof that it asks for, by the cluster secret or by the key in its folder.
  resp::Reply demand(const Command& command);

  // For pipelines: queue() only buffers, flush() sends, and receive() flushes and then waits for one reply.
  void queue(const Command& command) { resp::append_request(output_, command); }
  void flush();
  resp::Reply receive();

  // For bytes that are not replies. The view lasts until the next call of any other method.
  std::string_view unread() const { return input_.view().substr(consumed_); }
  void consume(std::size_t size) { consumed_ += size; }
  bool has_input(Duration wait) const;  // Whether read_more() would not have to wait.
  void read_more();

  void set_timeout(Duration timeout) { timeout_ = timeout; }
  const Address& address() const { return address_; }

 private:
  void log_in(const Access& access);
  void prove_operator();
  void write(std::string_view bytes, Instant deadline);
  void read_some(Instant deadline);
  void await(short events, Instant deadline) const;
  [[noreturn]] void fail(std::string_view cause, bool lasting = false) const;
  [[noreturn]] void refuse(const std::string& error) const;

  Address address_;
  std::string variable_prefix_;
  ClusterSecret cluster_secret_;
  Duration timeout_;
  os::Fd socket_;
  std::unique_ptr<net::TlsSession> tls_;
  std::string output_;
  resp::Buffer input_;
  std::size_t consumed_ = 0;
  bool heard_ = false;
};

// Parses HOST:PORT as typed by a user, or throws std::invalid_argument.
Address parse_address(const std::string& text);

}  // namespace quorate::client
