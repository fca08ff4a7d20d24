#include "gateway/server/doors.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

#include "commands/keys/digest.h"
#include "memory/receive_pool.h"
#include "os/log.h"
#include "os/socket.h"
#include "os/unix_socket.h"

namespace quorate::gateway {
namespace {

constexpr auto kClientKeepAlive = 120s;

// Any process may connect to an abstract socket or take its name, and gateways pass their clients' passwords.
bool is_trusted(const os::Fd& peer) {
  const uid_t user = os::peer_credentials(peer.get()).uid;
  return user == 0 || user == ::geteuid();
}

os::Fd duplicate(const os::Fd& fd) {
  return os::Fd(os::checked(::fcntl(fd.get(), F_DUPFD_CLOEXEC, 0), "copying a listening socket"));
}

bool listens_at(const os::Fd& socket, const std::optional<Address>& address) {
  return address &&
         os::Endpoint::local_of(socket.get()).address() == os::Endpoint::resolve(*address).address();
}

}  // namespace

// Containers may share a network and have different files at one path.
std::string Doors::meeting_name() const {
  if (settings_.address)
    return "quorate-gateway/" + os::Endpoint::resolve(*settings_.address).address().text();
  const std::filesystem::path path = std::filesystem::absolute(settings_.unix_socket);
  struct stat folder = {};
  ::stat(path.parent_path().c_str(), &folder);
  return "quorate-gateway/" +
         commands::sha1_hex(fmt::format("{} {} {}", folder.st_dev, folder.st_ino, path.filename().string()));
}

os::Fd Doors::meet_predecessor() const {
  os::Fd predecessor = os::connect_abstract(meeting_name());
  if (predecessor && !is_trusted(predecessor))
    throw std::runtime_error("the running gateway is another user's. Start this one as that user");
  return predecessor;
}

void Doors::open(std::vector<os::Fd> inherited, const Accept& on_client, const Accept& on_http,
                 const Accept& on_successor) {
  for (os::Fd& socket : inherited) {
    if (&socket == inherited.data()) {
      meeting_place_ = std::move(socket);
    } else if (os::Endpoint::local_of(socket.get()).family() == AF_UNIX) {
      if (os::unix_path_of(socket.get()) == settings_.unix_socket) unix_ = std::move(socket);
    } else if (listens_at(socket, settings_.address)) {
      tcp_ = std::move(socket);
    } else if (listens_at(socket, settings_.http_address)) {
      http_ = std::move(socket);
    }
  }
  if (settings_.address && !tcp_) {
    tcp_ = os::listen_tcp(os::Endpoint::resolve(*settings_.address));
    os::keep_alive(tcp_.get(), kClientKeepAlive);
    os::start_with_receive_buffers(tcp_.get(), memory::kFirstReceiveBuffer);
  }
  if (settings_.http_address && !http_)
    http_ = os::listen_tcp(os::Endpoint::resolve(*settings_.http_address));
  if (!settings_.unix_socket.empty() && !unix_) unix_ = os::listen_unix(settings_.unix_socket);
  for (const os::Fd* const socket : {&tcp_, &unix_}) {
    if (*socket)
      listeners_.emplace_back(loop_, duplicate(*socket), on_client,
                              socket == &tcp_ && settings_.tls_for_clients);
  }
  if (http_) listeners_.emplace_back(loop_, duplicate(http_), on_http);
  if (!meeting_place_) meeting_place_ = os::listen_abstract(meeting_name());
  if (!meeting_place_)
    return os::log_warning("No gateway can take over from this one: @{} is in use", meeting_name());
  listeners_.emplace_back(loop_, duplicate(meeting_place_), [on_successor](os::Fd successor) {
    if (is_trusted(successor)) on_successor(std::move(successor));
  });
}

std::vector<os::Fd> Doors::copies() const {
  std::vector<os::Fd> sockets;
  for (const os::Fd* const socket : {&meeting_place_, &tcp_, &unix_, &http_}) {
    if (*socket) sockets.push_back(duplicate(*socket));
  }
  return sockets;
}

void Doors::close(bool for_good) {
  if (unix_ && for_good) ::unlink(settings_.unix_socket.c_str());
  for (net::Listener& listener : listeners_) listener.admit_all();
  listeners_.clear();
  for (os::Fd* const socket : {&meeting_place_, &tcp_, &unix_, &http_}) *socket = {};
}

Instant Doors::tick(Instant now) {
  Instant due = kNever;
  for (net::Listener& listener : listeners_) due = std::min(due, listener.tick(now));
  return due;
}

}  // namespace quorate::gateway
