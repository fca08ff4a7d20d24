// What a gateway answers to HTTP on its client port: /metrics, /slow, /live and /ready. Only /slow
// needs a login, so no other page may name a user or a client.
#pragma once

#include <string>

#include "gateway/gateway.h"
#include "gateway/server/slow_log.h"
#include "gateway/server/sockets.h"
#include "net/http.h"

namespace quorate::gateway {

// What the pages describe.
struct Site {
  Gateway& gateway;
  const Options& options;
  unsigned io_threads;
  const SlowLog& slow_log;
  const memory::Budget& budget;
  std::string own_name;  // That the gateway announces, if any.
};

net::http::Response report_readiness(const Site& site);
net::http::Response report_metrics(const Site& site);

Sockets::HttpAnswer serve_http(const net::http::Request& request, const Site& site);

}  // namespace quorate::gateway
