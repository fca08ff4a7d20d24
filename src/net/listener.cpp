#include "net/listener.h"

#include <cstring>
#include <utility>

#include "os/clock.h"
#include "os/log.h"
#include "os/peer_end.h"
#include "os/socket.h"

namespace quorate::net {
namespace {

constexpr int kAcceptsPerTurn = 16;
constexpr int kHandshakesPerTurn = 2;
constexpr Duration kRest = 250ms;

bool has_left(const os::Fd& client) { return os::peer_end(client.get()) != os::PeerEnd::kOpen; }

}  // namespace

Listener::Listener(Loop& loop, os::Fd socket, std::function<void(os::Fd)> on_accept, bool for_tls)
    : loop_(loop),
      watch_(loop, std::move(socket), [this](std::uint32_t) { accept_some(); }),
      on_accept_(std::move(on_accept)),
      waiting_descriptors_(for_tls ? os::raise_descriptor_limit() / 5 * 4 : 0) {}

Instant Listener::tick(Instant now) {
  if (now >= resume_at_) {
    resume_at_ = kNever;
    watch_.pause(false);
  }
  admit_some();
  return !waiting_.empty() && loop_.can_shake_hands() ? now : resume_at_;
}

void Listener::admit_some() {
  for (int i = 0; i < kHandshakesPerTurn && !waiting_.empty() && loop_.can_shake_hands(); ++i) {
    os::Fd socket = std::move(waiting_.back());
    waiting_.pop_back();
    if (!has_left(socket)) on_accept_(std::move(socket));
  }
}

void Listener::admit_all() {
  for (os::Fd& socket : std::exchange(waiting_, {})) on_accept_(std::move(socket));
}

void Listener::accept_some() {
  for (int i = 0; i < kAcceptsPerTurn; ++i) {
    os::Fd socket = os::accept_tcp(watch_.fd());
    if (socket) {
      if (!waiting_.empty() && has_left(waiting_.front())) waiting_.pop_front();
      std::cmp_less(socket.get(), waiting_descriptors_) ? waiting_.push_back(std::move(socket))
                                                        : on_accept_(std::move(socket));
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
