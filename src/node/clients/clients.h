// Owns the client connections, and keeps them within their limits of number, memory and idle time.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "base/connection_quota.h"
#include "memory/client_room.h"
#include "memory/receive_pool.h"
#include "node/clients/connection.h"
#include "node/settings/settings.h"
#include "node/stats.h"
#include "resp/errors.h"

namespace quorate::node {

class Clients {
 public:
  using ById = absl::flat_hash_map<std::uint64_t, std::unique_ptr<Connection>>;

  Clients(commands::Executor& executor, const Settings& settings, Stats& stats);

  std::size_t limit() const;
  // Whether add() may follow. Past the limit, this closes the connection that has been on trial longest.
  bool make_room();
  void add(std::unique_ptr<Connection> client, Instant now);
  // For a client past the limit. It gets an ordinary place if one is free or another user must give one up,
  // and a reserved one for an operator's command that it has the right to run. A reserved place serves no
  // keys.
  bool may_run(Connection& client, const commands::Prepared* request);
  bool admit_to_reserve(Connection& client);  // For one on trial. False if none is left.
  const ById& all() const { return open_; }

  // Closes the socket at once. The connection lasts until a later tick, so this is safe inside the executor.
  void drop(Connection& client);
  void drop_subscribers();
  // Ends its watches, waits and subscriptions. Not from inside the executor.
  void end_session(Connection& client);

  // Notes how much memory the client holds, with `extra` about to be added, and drops the largest clients if
  // the total is over its limit. That may be this one, but never `spared`.
  void count(Connection& client, std::size_t extra, const Connection* spared = nullptr) {
    const std::size_t bytes = memory_of(client) + extra;
    counted_bytes_ += bytes - std::exchange(client.counted_bytes, bytes);
    if (counted_bytes_ > memory_for_buffers()) shed(spared);
    keep_to_budget(spared);
  }
  void keep_to_budget(const Connection* spared = nullptr) {
    if (room_.is_overdrawn(counted_bytes_)) shed_for_budget(spared);
  }
  memory::ClientRoom& room() { return room_; }
  memory::ReceivePool& receive_pool() { return receive_pool_; }
  std::size_t counted_bytes() const { return counted_bytes_; }
  static std::size_t memory_of(const Connection& client) {
    const bool plain = !client.transaction && !client.subscriptions && !client.blocked && !client.tracking;
    return client.buffer_bytes() + (plain ? 0 : client.held_bytes());
  }

  // Call it every turn. It frees the dropped connections that nothing refers to, and closes idle ones.
  // Returns when it is next due.
  Instant tick(Instant now);

 private:
  // TLS sessions may take half of client-memory, and buffers have what they leave.
  std::size_t most_tls_sessions() const {
    return settings_.client_memory / 2 / memory::ClientRoom::kBytesPerTlsSession;
  }
  std::size_t memory_for_buffers() const {
    const std::size_t sessions =
        settings_.tls_for_clients() ? std::min(open_.size(), most_tls_sessions()) : 0;
    return settings_.client_memory - sessions * memory::ClientRoom::kBytesPerTlsSession;
  }
  bool is_below_limit() const {
    return open_.size() - past_limit_.size() < std::min(limit(), room_.most_connections());
  }
  bool may_run_past_limit(Connection& client, const commands::Prepared* request);
  std::size_t reserve_size() const;
  std::optional<ConnectionQuota::Use> use_of(std::uint64_t id) const;
  Connection* longest_on_trial() const;
  void end_trial(Connection& client);
  Instant end_long_trials(Instant now);
  std::size_t recount();
  void shed(const Connection* spared);
  void shed_for_budget(const Connection* spared);
  void close_idle(Instant now);
  void shed_stalled();
  void close_for_memory(Connection& client, std::string_view why);

  commands::Executor& executor_;
  const Settings& settings_;
  Stats& stats_;
  std::size_t descriptors_;
  std::uint64_t last_id_ = 0;
  memory::ReceivePool receive_pool_;
  ById open_;
  std::vector<Connection*> past_limit_;  // Those with no ordinary place, oldest first.
  std::vector<std::unique_ptr<Connection>> dropped_;
  std::size_t counted_bytes_ = 0;  // Too high for clients whose output has left since they were counted.
  memory::ClientRoom room_;
  Instant next_idle_check_{};
  Instant next_stranger_check_{};
  ConnectionQuota quota_;
  Instant quiet_until_{};  // Limits the log of clients closed for memory.
};

}  // namespace quorate::node
