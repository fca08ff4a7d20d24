#include "os/service_manager.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <cerrno>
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

void ServiceManager::notify(std::string_view state) {
  if (!socket_) return;
  waiting_.emplace_back(state);
  send_waiting();
}

void ServiceManager::send_waiting() {
  for (; !waiting_.empty(); waiting_.pop_front()) {
    sockaddr_un address{AF_UNIX};
    const std::size_t size = path_.copy(address.sun_path, sizeof address.sun_path);
    const std::string& state = waiting_.front();
    const ssize_t sent =
        ::sendto(socket_.get(), state.data(), state.size(), MSG_NOSIGNAL,
                 reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + size);
    if (sent < 0 && errno == EAGAIN) return;
  }
}

Instant ServiceManager::tick(Instant now) {
  send_waiting();
  if (now >= next_feed_) {
    if (waiting_.empty()) notify("WATCHDOG=1");
    next_feed_ = now + feed_every_;
  }
  return waiting_.empty() ? next_feed_ : std::min(next_feed_, now + 100ms);
}

}  // namespace quorate::os
