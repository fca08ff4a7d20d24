// Clients' two parts of a Budget: their buffers, here and in the kernel, and the connections themselves.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "memory/budget.h"

namespace quorate::memory {

// It sets no limit until it draws on a budget, and must not move after that.
class ClientRoom {
 public:
  struct Holder {
    std::uint64_t id;
    int socket;
    std::size_t bytes;  // In the process.
    bool stranger;      // It has not logged in.
  };
  using Count = std::function<std::size_t()>;

  static constexpr std::size_t kBytesPerTlsSession = 20 << 10;  // An idle one, as bench/memory measures it.
  static std::size_t bytes_per_connection(bool tls);            // An idle one, with its first receive buffer.

  // `buffers` gives the bytes that all clients hold in the process.
  void draw_on(Budget& budget, bool tls, const Count& buffers, const Count& connections);

  std::size_t most_connections() const { return most_connections_; }
  std::size_t allowance() const { return allowance_; }
  std::size_t in_sockets() const { return in_sockets_; }
  bool is_overdrawn(std::size_t buffers) const { return buffers + in_sockets_ > allowance_; }
  // Of all clients, those that must be closed now. It goes a tenth below the allowance, so that the next pass
  // over all clients is some way off.
  std::vector<std::uint64_t> choose(std::vector<Holder> holders);
  // For the socket of a client that is about to be closed for holding too much.
  void abandon(int socket) const;

 private:
  Meter* meter_ = nullptr;
  std::size_t allowance_ = Budget::kUnlimited;
  std::size_t in_sockets_ = 0;
  std::size_t most_connections_ = SIZE_MAX;
};

}  // namespace quorate::memory
