#include "os/socket.h"

#include <arpa/inet.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <stdexcept>

#include "os/clock.h"

namespace quorate::os {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kListenBacklog = 65535;
constexpr int kUnlocked = 0;
constexpr int kReceiveBufferLocked = 2;  // SOCK_RCVBUF_LOCK, which the C library's headers lack.

bool set_buffer_locks(int socket, int locks) {
  return ::setsockopt(socket, SOL_SOCKET, SO_BUF_LOCK, &locks, sizeof locks) == 0;
}

Endpoint endpoint_from(int (*query)(int, sockaddr*, socklen_t*), int socket) {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;
  if (query(socket, reinterpret_cast<sockaddr*>(&storage), &size) < 0) return {};
  return {reinterpret_cast<sockaddr*>(&storage), size};
}

}  // namespace

Endpoint::Endpoint(const sockaddr* address, socklen_t size) {
  std::memcpy(&storage_, address, std::min<std::size_t>(size, sizeof storage_));
  // A dual-stack socket shows IPv4 peers in IPv6's form. Each peer gets one spelling.
  if (family() != AF_INET6 || !IN6_IS_ADDR_V4MAPPED(&storage_.v6.sin6_addr)) return;
  sockaddr_in plain{AF_INET, storage_.v6.sin6_port};
  plain.sin_addr.s_addr = storage_.v6.sin6_addr.s6_addr32[3];
  storage_ = {};
  storage_.v4 = plain;
}

std::optional<Endpoint> Endpoint::numeric(const Address& address) {
  Endpoint endpoint;
  auto& storage = endpoint.storage_;
  if (::inet_pton(AF_INET, address.host.c_str(), &storage.v4.sin_addr) == 1) {
    storage.v4.sin_family = AF_INET;
    storage.v4.sin_port = htons(address.port);
  } else if (::inet_pton(AF_INET6, address.host.c_str(), &storage.v6.sin6_addr) == 1) {
    storage.v6.sin6_family = AF_INET6;
    storage.v6.sin6_port = htons(address.port);
  } else {
    return std::nullopt;
  }
  return endpoint;
}

std::vector<Endpoint> Endpoint::resolve_all(const Address& address) {
  if (const auto endpoint = numeric(address)) return {*endpoint};
  addrinfo hints{};
  hints.ai_socktype = SOCK_STREAM;
  addrinfo* found = nullptr;
  const int error = ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found);
  if (error != 0) throw std::runtime_error("cannot resolve " + address.host + ": " + ::gai_strerror(error));
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> owner(found, ::freeaddrinfo);
  std::vector<Endpoint> all;
  for (; found != nullptr; found = found->ai_next) all.emplace_back(found->ai_addr, found->ai_addrlen);
  std::ranges::stable_partition(all, [](const Endpoint& endpoint) { return endpoint.family() == AF_INET; });
  return all;
}

Endpoint Endpoint::local_of(int socket) { return endpoint_from(::getsockname, socket); }

Endpoint Endpoint::peer_of(int socket) { return endpoint_from(::getpeername, socket); }

Address Endpoint::address() const {
  char host[INET6_ADDRSTRLEN] = "";
  const bool v4 = family() == AF_INET;
  ::inet_ntop(family(), v4 ? static_cast<const void*>(&storage_.v4.sin_addr) : &storage_.v6.sin6_addr, host,
              sizeof host);
  return {host, ntohs(v4 ? storage_.v4.sin_port : storage_.v6.sin6_port)};
}

bool Endpoint::loopback() const {
  return family() == AF_INET ? ntohl(storage_.v4.sin_addr.s_addr) >> 24 == IN_LOOPBACKNET
                             : IN6_IS_ADDR_LOOPBACK(&storage_.v6.sin6_addr);
}

bool Endpoint::wildcard() const {
  return family() == AF_INET ? storage_.v4.sin_addr.s_addr == INADDR_ANY
                             : IN6_IS_ADDR_UNSPECIFIED(&storage_.v6.sin6_addr);
}

Fd listen_tcp(const Endpoint& endpoint) {
  const std::string doing = "listening on " + endpoint.address().text();
  Fd socket(checked(::socket(endpoint.family(), SOCK_STREAM | kSocketFlags, 0), doing));
  set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);  // Accepted sockets inherit it.
  checked(::bind(socket.get(), endpoint.get(), endpoint.size()), doing);
  checked(::listen(socket.get(), kListenBacklog), doing);
  return socket;
}

Fd listen_unix(const std::string& path) {
  const std::string doing = "listening on " + path;
  sockaddr_un address{AF_UNIX};
  if (path.size() >= sizeof address.sun_path)
    throw std::system_error(ENAMETOOLONG, std::generic_category(), doing);
  path.copy(address.sun_path, path.size());
  const auto* const name = reinterpret_cast<const sockaddr*>(&address);
  if (struct stat file = {}; ::lstat(path.c_str(), &file) == 0 && S_ISSOCK(file.st_mode)) {
    const Fd probe(checked(::socket(AF_UNIX, SOCK_STREAM | kSocketFlags, 0), doing));
    if (::connect(probe.get(), name, sizeof address) < 0 && errno == ECONNREFUSED) ::unlink(path.c_str());
  }
  Fd socket(checked(::socket(AF_UNIX, SOCK_STREAM | kSocketFlags, 0), doing));
  checked(::bind(socket.get(), name, sizeof address), doing);
  checked(::chmod(path.c_str(), 0666), doing);
  checked(::listen(socket.get(), kListenBacklog), doing);
  return socket;
}

Fd bind_udp(const Endpoint& endpoint) {
  const std::string doing = "binding UDP " + endpoint.address().text();
  Fd socket(checked(::socket(endpoint.family(), SOCK_DGRAM | kSocketFlags, 0), doing));
  checked(::bind(socket.get(), endpoint.get(), endpoint.size()), doing);
  return socket;
}

Fd accept_tcp(int listener) { return Fd(::accept4(listener, nullptr, nullptr, kSocketFlags)); }

Fd start_connect(const Endpoint& endpoint) {
  Fd socket(::socket(endpoint.family(), SOCK_STREAM | kSocketFlags, 0));
  if (!socket) return socket;
  set_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  // Lets a node listen on a port that this connection, once closed, still holds in TIME_WAIT.
  set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (::connect(socket.get(), endpoint.get(), endpoint.size()) == 0 || errno == EINPROGRESS) return socket;
  const int error = errno;
  ::close(socket.release());
  errno = error;
  return socket;
}

std::size_t unread_bytes(int socket) {
  int bytes = 0;
  ::ioctl(socket, FIONREAD, &bytes);
  return bytes;
}

int socket_error(int socket) {
  int error = 0;
  socklen_t size = sizeof error;
  return ::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size) < 0 ? errno : error;
}

Fd connect_tcp(const Address& address, Duration timeout) {
  constexpr std::ptrdiff_t kMostShares = 4;
  const std::vector<Endpoint> endpoints = Endpoint::resolve_all(address);
  const Instant deadline = now() + timeout;
  std::ptrdiff_t left = std::ssize(endpoints);
  int first_error = 0;
  for (const Endpoint& endpoint : endpoints) {
    const Duration share = (deadline - now()) / std::min(left--, kMostShares);
    Fd socket = start_connect(endpoint);
    int error = errno;
    if (socket) error = wait_for(socket.get(), POLLOUT, share) ? socket_error(socket.get()) : ETIMEDOUT;
    if (error == 0) return socket;
    if (first_error == 0) first_error = error;
  }
  throw std::system_error(first_error, std::generic_category(), "connecting to " + address.text());
}

bool wait_for(int fd, short events, Duration timeout) {
  pollfd watched{fd, events, 0};
  const auto millis = std::chrono::ceil<std::chrono::milliseconds>(std::max(timeout, Duration::zero()));
  int ready = 0;
  do {
    ready = ::poll(&watched, 1, static_cast<int>(millis.count()));
  } while (ready < 0 && errno == EINTR);
  return ready > 0;
}

void set_option(int socket, int level, int name, int value) {
  ::setsockopt(socket, level, name, &value, sizeof value);
}

void limit_window(int socket, int bytes) { set_option(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP, bytes); }

// A locked listener would offer no window scale, and so no connection's window could ever pass 64 KiB.
void start_with_receive_buffers(int listener, std::size_t bytes) {
  if (!set_buffer_locks(listener, kUnlocked)) return;
  set_option(listener, SOL_SOCKET, SO_RCVBUF,
             static_cast<int>(bytes / 2));  // The kernel doubles and locks it.
  set_buffer_locks(listener, kUnlocked);
}

bool lock_receive_buffer(int socket) { return set_buffer_locks(socket, kReceiveBufferLocked); }

// SO_RCVBUF stops at net.core.rmem_max, which is often 208 KiB. But the kernel makes an unlocked buffer large
// enough for its low-water mark, which takes about twice the mark.
void enlarge_receive_buffer(int socket, std::size_t bytes) {
  set_buffer_locks(socket, kUnlocked);
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(std::min<std::size_t>(bytes / 2, INT32_MAX)));
  lock_receive_buffer(socket);
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, 1);
}

std::size_t receive_buffer_bytes(int socket) {
  int bytes = 0;
  socklen_t size = sizeof bytes;
  ::getsockopt(socket, SOL_SOCKET, SO_RCVBUF, &bytes, &size);
  return bytes;
}

void keep_alive(int socket, std::chrono::seconds after) {
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(after.count()));
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, static_cast<int>(after.count() / 3));
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 3);
}

void give_up_after(int socket, std::chrono::seconds limit) {
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(to_millis(limit)));
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(limit.count() / 2));
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
}

void retransmit_soon(int socket) {
  constexpr int kTcpRtoMinMicros = 45;  // TCP_RTO_MIN_US, which Debian 12's headers lack.
  set_option(socket, IPPROTO_TCP, kTcpRtoMinMicros, 5000);
}

bool is_unacknowledged(int socket, std::chrono::milliseconds silence) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         (info.tcpi_state == TCP_SYN_SENT ||
          (info.tcpi_retransmits > 0 && info.tcpi_last_ack_recv >= silence.count()));
}

std::size_t raise_descriptor_limit() {
  rlimit limit{};
  checked(::getrlimit(RLIMIT_NOFILE, &limit), "reading the descriptor limit");
  limit.rlim_cur = limit.rlim_max;
  checked(::setrlimit(RLIMIT_NOFILE, &limit), "raising the descriptor limit");
  return limit.rlim_cur;
}

}  // namespace quorate::os
