#include "node/bus/port_prober.h"

#include <sys/epoll.h>

namespace quorate::node {
namespace {

constexpr Duration kPatience = 1s;

}  // namespace

struct PortProber::Knock final : net::Watcher {
  Knock(net::Loop& loop, os::Fd socket, Instant deadline)
      : loop(loop), socket(std::move(socket)), deadline(deadline) {
    loop.watch(this->socket.get(), EPOLLOUT, *this);
  }
  ~Knock() { loop.forget(socket.get()); }

  void on_ready(std::uint32_t /*events*/) override { outcome = os::socket_error(socket.get()); }

  net::Loop& loop;
  os::Fd socket;
  Instant deadline;
  std::optional<int> outcome;
};

PortProber::PortProber(net::Loop& loop, net::Resolver& resolver,
                       std::function<void(const Address&)> on_refused)
    : loop_(loop), resolver_(resolver), on_refused_(std::move(on_refused)) {}

PortProber::~PortProber() = default;

void PortProber::knock(const Address& node, Instant now) {
  if (knocks_.contains(node)) return;  // Starting again would discard an answer that is on its way.
  const auto endpoint = resolver_.find(node.bus(), now);
  os::Fd socket = endpoint ? os::start_connect(*endpoint) : os::Fd();
  if (!socket) return;
  const linger reset{1, 0};  // Leaves nothing in TIME_WAIT.
  ::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
  knocks_[node] = std::make_unique<Knock>(loop_, std::move(socket), now + kPatience);
}

void PortProber::collect(Instant now) {
  std::erase_if(knocks_, [&](const auto& entry) {
    const auto& [node, knock] = entry;
    if (knock->outcome == ECONNREFUSED) on_refused_(node);
    return knock->outcome || now >= knock->deadline;
  });
}

}  // namespace quorate::node
