#include "gateway/gateway.h"

#include <fmt/core.h>

namespace quorate::gateway {

Gateway::Gateway(Host& host, Options options, const commands::Table& table)
    : options_(std::move(options)),
      clock_(host),
      random_(options_.seed),
      dialler_(clock_, options_, stats_, fmt::format("{:016x}", random_())),
      map_(random_()),
      directory_(dialler_, map_, random_()),
      logins_(dialler_, map_, directory_, table),
      forwarder_(dialler_, map_, directory_),
      clients_({table, dialler_, map_, directory_, logins_, forwarder_, dialler_.scripts}) {
  dialler_.real_time = [&host] { return host.now(); };
}

void Gateway::follow_recovery() {
  dialler_.host.warn("The cluster has been recovered under a new id, which this gateway now follows");
  while (!dialler_.open_links.empty()) dialler_.open_links.begin()->second->fail("the cluster has a new id");
  map_.doubt();
  clients_.close_subscribers();  // The new cluster may have been publishing for long.
}

// The forwarder goes first, since its answers let clients go on, and again after them, for what they have
// sent.
Instant Gateway::turn() {
  dialler_.retired.clear();
  if (std::exchange(dialler_.recovered, false)) follow_recovery();
  const Instant now = dialler_.host.now();
  detours_.turn(now);
  forwarder_.turn(now);
  const Instant clients_due = clients_.turn(now);
  const Instant due = std::min({clients_due, logins_.turn(now), forwarder_.turn(now), directory_.turn(now)});
  const Instant caches_due = clients_.caches().turn(now);
  return (clients_.has_work() ? now : std::min(due, caches_due)) + clock_.stalled();
}

}  // namespace quorate::gateway
