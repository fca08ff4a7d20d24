// Owns the client connections, and keeps them within their limits of number, memory and idle time.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "node/clients/connection.h"
#include "node/settings/settings.h"
#include "node/stats.h"

namespace quorate::node {

class Clients {
 public:
  using ById = absl::flat_hash_map<std::uint64_t, std::unique_ptr<Connection>>;

  Clients(commands::Executor& executor, const Settings& settings, Stats& stats);

  std::size_t limit() const;
  void add(std::unique_ptr<Connection> client, Instant now);
  const ById& all() const { return open_; }

  // Closes the socket at once. The connection lasts until a later tick, so this is safe inside the executor.
  void drop(Connection& client);
  // Ends its watches, waits and subscriptions. Not from inside the executor.
  void end_session(Connection& client);

  // Notes how much memory the client holds, with `extra` about to be added, and drops the largest clients if
  // the total is over its limit. That may be this one, but never `spared`.
  void count(Connection& client, std::size_t extra, const Connection* spared = nullptr) {
    const std::size_t bytes = memory_of(client) + extra;
    counted_bytes_ += bytes - std::exchange(client.counted_bytes, bytes);
    if (counted_bytes_ > settings_.client_memory) shed(spared);
  }
  std::size_t counted_bytes() const { return counted_bytes_; }
  static std::size_t memory_of(const Connection& client) {
    const bool plain = !client.transaction && !client.subscriptions && !client.blocked;
    return client.buffer_bytes() + (plain ? 0 : client.held_bytes());
  }

  // Call it every turn. It frees the dropped connections that nothing refers to, and closes idle ones.
  void tick(Instant now);

 private:
  std::size_t recount();
  void shed(const Connection* spared);
  void close_idle(Instant now);

  commands::Executor& executor_;
  const Settings& settings_;
  Stats& stats_;
  std::size_t descriptors_;
  std::uint64_t last_id_ = 0;
  ById open_;
  std::vector<std::unique_ptr<Connection>> dropped_;
  std::size_t counted_bytes_ = 0;  // Too high for clients whose output has left since they were counted.
  Instant next_idle_check_{};
  Instant next_stranger_check_{};
  Instant quiet_until_{};  // Limits the log of clients closed for memory.
};

}  // namespace quorate::node
