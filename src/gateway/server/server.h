// A running gateway: one thread drives the core with real sockets, until a signal stops it. While that thread
// is saturated, others make the sockets' system calls.
#pragma once

#include <optional>
#include <string>

#include "commands/table.h"
#include "gateway/core/options.h"
#include "net/io.h"
#include "net/tls.h"

namespace quorate::gateway {

struct Settings {
  Options core;
  std::size_t budget = 0;          // For all of its memory.
  std::optional<Address> address;  // To listen on.
  std::string unix_socket;         // A path to listen on, or empty.
  // For probes and scrapers that have no certificate or cannot reach `address`. It is off by default, since
  // it shows the metrics to anyone who can reach it. Set it under an orchestrator
  // (journal/decisions/kubernetes.md).
  std::optional<Address> http_address;
  std::optional<Address> announce;
  std::string password_file;  // Of its own login, or empty.
  std::optional<net::TlsContext> tls_for_nodes;
  std::optional<net::TlsContext> tls_for_clients;  // On `address`.
  bool demand_certificates = false;
  net::Io io = net::Io::kAuto;
  std::optional<unsigned> io_threads;  // None for as many as the load needs.
  bool take_over = false;              // From the gateway that listens in the same place, if one does.
};

// It must be the process's only thread so far. Throws std::runtime_error if it cannot listen.
void run_server(Settings settings, const commands::Table& table);

}  // namespace quorate::gateway
