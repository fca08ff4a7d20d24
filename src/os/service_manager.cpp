#include "os/service_manager.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cstddef>
#include <cstdlib>

namespace quorate::os {

ServiceManager::ServiceManager() {
  const char* const path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  path_ = path;
  if (path_.starts_with('@')) path_.front() = '\0';
  socket_ = Fd(::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const char* const limit = std::getenv("WATCHDOG_USEC");
  feed_every_ = Duration(limit == nullptr ? 0 : std::strtoll(limit, nullptr, 10)) / 4;
  if (feed_every_ > 0us) next_feed_ = {};
}

void ServiceManager::notify(std::string_view state) const {
  if (!socket_) return;
  sockaddr_un address{AF_UNIX};
  const std::size_t size = path_.copy(address.sun_path, sizeof address.sun_path);
  ::sendto(socket_.get(), state.data(), state.size(), MSG_NOSIGNAL,
           reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + size);
}

Instant ServiceManager::tick(Instant now) {
  if (now >= next_feed_) {
    notify("WATCHDOG=1");
    next_feed_ = now + feed_every_;
  }
  return next_feed_;
}

}  // namespace quorate::os
