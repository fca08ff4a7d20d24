#include "memory/client_room.h"

#include <algorithm>

#include "memory/receive_pool.h"

namespace quorate::memory {
namespace {

// Measured by bench/memory's idle flood.
constexpr std::size_t kBytesPerConnection = kKernelBytesPerSocket + (1 << 10);
constexpr std::size_t kEnoughToLogIn = 16 << 10;

}  // namespace

std::size_t ClientRoom::bytes_per_connection(bool tls) {
  return kBytesPerConnection + kFirstReceiveBuffer + (tls ? kBytesPerTlsSession : 0);
}

void ClientRoom::draw_on(Budget& budget, bool tls, const Count& buffers, const Count& connections) {
  meter_ = &budget.meter();
  budget.add({.name = "clients",
              .held = [&budget, buffers] { return buffers() + budget.reading().in_sockets; },
              .allow =
                  [this, &budget](std::size_t bytes) {
                    allowance_ = bytes;
                    in_sockets_ = budget.reading().in_sockets;
                  },
              .rank = Rank::kClients});
  const std::size_t each = bytes_per_connection(tls);
  budget.add({.name = "connections",
              .held = [connections, each] { return connections() * each; },
              .allow = [this, each](std::size_t bytes) { most_connections_ = bytes / each; },
              .for_input = [connections] { return connections() * kFirstReceiveBuffer; }});
}

std::vector<std::uint64_t> ClientRoom::choose(std::vector<Holder> holders) {
  std::size_t held = in_sockets_ = 0;
  for (Holder& holder : holders) {
    in_sockets_ += meter_->in_socket(holder.socket);
    held += holder.bytes += meter_->in_socket(holder.socket);
  }
  const auto rank = [](const Holder& holder) {
    return std::pair(holder.stranger && holder.bytes > kEnoughToLogIn, holder.bytes);
  };
  std::vector<std::uint64_t> chosen;
  if (held <= allowance_) return chosen;
  for (std::ranges::make_heap(holders, {}, rank); held > allowance_ / 10 * 9; holders.pop_back()) {
    std::ranges::pop_heap(holders, {}, rank);
    held -= holders.back().bytes;
    in_sockets_ -= meter_->in_socket(holders.back().socket);
    chosen.push_back(holders.back().id);
  }
  return chosen;
}

void ClientRoom::abandon(int socket) const {
  if (meter_ != nullptr) meter_->abandon(socket);
}

}  // namespace quorate::memory
