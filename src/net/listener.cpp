#include "net/listener.h"

#include <cstring>

#include "os/clock.h"
#include "os/log.h"
#include "os/socket.h"

namespace quorate::net {
namespace {

constexpr int kAcceptsPerTurn = 16;
constexpr Duration kRest = 250ms;

}  // namespace

Listener::Listener(Loop& loop, os::Fd socket, std::function<void(os::Fd)> on_accept)
    : watch_(loop, std::move(socket), [this](std::uint32_t) { accept_some(); }),
      on_accept_(std::move(on_accept)) {}

Instant Listener::tick(Instant now) {
  if (now >= resume_at_) {
    resume_at_ = kNever;
    watch_.pause(false);
  }
  return resume_at_;
}

void Listener::accept_some() {
  for (int i = 0; i < kAcceptsPerTurn; ++i) {
    os::Fd socket = os::accept_tcp(watch_.fd());
    if (socket) {
      on_accept_(std::move(socket));
      continue;
    }
    if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
      os::log_warning("Cannot accept a connection: {}", std::strerror(errno));
      resume_at_ = os::now() + kRest;
      watch_.pause(true);
    }
    return;
  }
}

}  // namespace quorate::net
