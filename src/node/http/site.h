// What a node serves over HTTP on its client port: health checks, metrics and the status page. Nothing here
// changes anything. A connection carries one request.
#pragma once

#include "net/http_port.h"
#include "node/clients/connection.h"
#include "node/figures.h"
#include "node/http/metrics.h"
#include "node/http/peer_events.h"
#include "node/shutdown.h"

namespace quorate::node::http {

using net::http::Request;
using net::http::Respond;
using net::http::Response;

class Site {
 public:
  struct Parts {
    const Settings& settings;
    const Folder& folder;
    commands::Executor& executor;
    const serving::Service& service;
    const Shutdown& shutdown;
    Links& links;
    AgentCalls& agent;
    TakeFigures figures;
  };

  explicit Site(Parts parts) : parts_(std::move(parts)) {}

  // For input that is_request() accepts. Returns how much it consumed: nothing until the request is whole.
  std::size_t serve(Connection& client, std::string_view input);
  // The part of the site that `http-port` serves.
  net::HttpPort::Pages open_pages();

 private:
  void route(const Request& request, const Respond& respond);
  // The refusal, unless the request's user may run this command.
  std::optional<Response> deny(const Request& request, std::initializer_list<std::string_view> command) const;
  Response report_metrics(UserNames names) const;
  void report_readiness(const Respond& respond);
  void fetch_events(const Request& request, const Respond& respond);

  const Parts parts_;
  PeerEvents peer_events_{parts_.links, parts_.agent};
};

}  // namespace quorate::node::http
