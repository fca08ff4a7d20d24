// Sockets: name resolution, listening, connecting and datagrams. All are non-blocking and close on exec.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "os/fd.h"

namespace quorate::os {

// A numeric IPv4 or IPv6 address with a port.
class Endpoint {
 public:
  Endpoint() = default;
  Endpoint(const sockaddr* address, socklen_t size);

  // Never blocks. Empty unless the host is a numeric address.
  static std::optional<Endpoint> numeric(const Address& address);
  // May block on the name service. Prefers IPv4. Throws std::runtime_error if the name is unknown.
  static Endpoint resolve(const Address& address) { return resolve_all(address).front(); }
  static std::vector<Endpoint> resolve_all(const Address& address);
  static Endpoint local_of(int socket);
  static Endpoint peer_of(int socket);

  const sockaddr* get() const { return &storage_.any; }
  socklen_t size() const { return family() == AF_INET ? sizeof storage_.v4 : sizeof storage_.v6; }
  int family() const { return storage_.any.sa_family; }
  Address address() const;
  bool loopback() const;
  bool wildcard() const;

 private:
  union {
    sockaddr_in6 v6;
    sockaddr_in v4;
    sockaddr any;
  } storage_{};
};

// These two throw std::system_error, naming the endpoint.
Fd listen_tcp(const Endpoint& endpoint);
Fd bind_udp(const Endpoint& endpoint);
// Anyone who can reach the path may connect. It replaces a socket on which nothing listens, and no other
// file.
Fd listen_unix(const std::string& path);

// Takes one waiting connection, or returns no descriptor and leaves errno set.
Fd accept_tcp(int listener);

// Starts to connect: the socket turns writable when that ends, and socket_error tells how.
// On an immediate failure it returns no descriptor and leaves errno set.
Fd start_connect(const Endpoint& endpoint);
int socket_error(int socket);
// The input that waits in the kernel.
std::size_t unread_bytes(int socket);

// Tries a name's addresses in turn, each for a share of `timeout`. Throws std::runtime_error, naming the
// address.
Fd connect_tcp(const Address& address, Duration timeout);

// Waits for poll(2) `events`, an error or a hang-up. Returns false if the time runs out first.
bool wait_for(int fd, short events, Duration timeout);

void set_option(int socket, int level, int name, int value);
// Breaks the connection once its peer has been gone for about twice `after`. Accepted sockets inherit it.
void keep_alive(int socket, std::chrono::seconds after);
// Breaks the connection once its peer has taken nothing for `limit`, of two seconds or more, whether or not
// there was anything to send. Otherwise TCP tries ever more seldom, and is slow to see that a path is back.
void give_up_after(int socket, std::chrono::seconds limit);

// Limits how much the peer may send that is not read yet. A smaller buffer would instead drop packets that
// the peer was already allowed to send.
void limit_window(int socket, int bytes);
// The listener's connections begin with a receive buffer of this size. Linux before 5.14 could not enlarge it
// again, so there this does nothing.
void start_with_receive_buffers(int listener, std::size_t bytes);
// Keeps the kernel from enlarging the buffer by itself. False on Linux before 5.14.
bool lock_receive_buffer(int socket);
// For one that is locked. The result may differ from `bytes`, and is within net.ipv4.tcp_rmem.
void enlarge_receive_buffer(int socket, std::size_t bytes);
std::size_t receive_buffer_bytes(int socket);
// Lets TCP send a lost packet again after a few milliseconds, in place of 200. Linux before 6.15 ignores it.
void retransmit_soon(int socket);
// Whether it is still connecting, or has had to send again and has had no acknowledgement for this long.
bool is_unacknowledged(int socket, std::chrono::milliseconds silence);

// Raises this process's limit on descriptors as far as it may, and returns it.
std::size_t raise_descriptor_limit();

}  // namespace quorate::os
