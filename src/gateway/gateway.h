// The gateway's core. It has no socket, thread or clock of its own, so the simulator runs it as the server
// does.
#pragma once

#include "gateway/clients/clients.h"
#include "gateway/core/detours.h"
#include "gateway/core/running_clock.h"

namespace quorate::gateway {

// For one thread. The host and the table must outlive it.
class Gateway {
 public:
  Gateway(Host& host, Options options, const commands::Table& table);

  // The host passes the socket's events to the result.
  SocketUser& accept(Socket& socket, Endpoints endpoints) {
    return clients_.add(socket, std::move(endpoints));
  }
  // Call it after every batch of events, and at the time that it returns.
  Instant turn();
  // Answers all that clients have sent, and closes them.
  void drain() { clients_.drain(); }
  // For its own login.
  void use_password(std::string password) { directory_.use_password(std::move(password)); }

  // It has a map, or can get one as soon as a client logs in.
  bool ready() const { return (map_.known() && directory_.in_touch()) || directory_.locked_out(); }
  const std::string& id() const { return dialler_.gateway_id; }
  const Stats& stats() const { return stats_; }
  const ShardMap& map() const { return map_; }
  const Clients& clients() const { return clients_; }
  Clients& clients() { return clients_; }
  Forwarder& forwarder() { return forwarder_; }
  std::size_t detours() const { return dialler_.detours.size(); }
  std::size_t links() const { return dialler_.open_links.size(); }
  std::size_t logins_being_checked() const { return logins_.being_checked(); }
  std::size_t waiting_requests() const { return forwarder_.waiting(); }

 private:
  void follow_recovery();

  const Options options_;
  RunningClock clock_;
  Stats stats_;
  Random random_;
  Dialler dialler_;
  ShardMap map_;
  Directory directory_;
  Detours detours_{dialler_, map_, directory_};
  Logins logins_;
  Forwarder forwarder_;
  Clients clients_;
};

}  // namespace quorate::gateway
