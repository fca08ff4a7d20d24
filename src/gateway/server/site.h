// What a gateway answers to HTTP on its client port: /metrics, /slow, /live and /ready.
#pragma once

#include <optional>
#include <string>

#include "gateway/gateway.h"
#include "gateway/server/slow_log.h"
#include "net/http.h"

namespace quorate::gateway {

// What the pages describe.
struct Site {
  const Gateway& gateway;
  const Options& options;
  unsigned io_threads;
  const SlowLog& slow_log;
  const memory::Budget& budget;
};

net::http::Response report_readiness(const Site& site);
net::http::Response report_metrics(const Site& site);

// The whole response, or nothing if the request is incomplete.
std::optional<std::string> serve_http(std::string_view input, const Site& site);

}  // namespace quorate::gateway
