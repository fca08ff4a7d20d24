// quorate gateway.
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <memory>

#include "base/numbers.h"
#include "cli/descriptors.h"
#include "cli/target.h"
#include "commands/families.h"
#include "gateway/server/server.h"
#include "net/io_threads.h"
#include "node/commands/families.h"
#include "os/clock.h"
#include "os/entropy.h"

namespace quorate::cli {
namespace {

struct GatewayOptions {
  std::vector<std::string> join;
  std::uint16_t port = 6379;
  std::string bind = "127.0.0.1";
  std::uint16_t http_port = 0;
  std::string http_bind;
  std::string announce;
  std::string unix_socket;
  client::AccessSettings access;
  net::TlsFiles listen_tls;
  double hold_seconds = 10;
  double doubt_seconds = 30;
  double slow_seconds = 0.1;
  unsigned memory_mib = 1024;
  bool memory_given = false;
  unsigned max_clients = 65000;
  std::string io = "auto";
  std::string io_threads = "auto";
  bool take_over = false;
};

void require(bool met, const std::string& otherwise) {
  if (!met) throw std::runtime_error(otherwise);
}

gateway::Settings settings_from(const GatewayOptions& options) {
  const client::Access access = client::Access::load(options.access);
  gateway::Settings settings{.unix_socket = options.unix_socket,
                             .tls_for_nodes = access.credentials.tls(),
                             .io = options.io == "auto"    ? net::Io::kAuto
                                   : options.io == "epoll" ? net::Io::kEpoll
                                                           : net::Io::kUring};
  if (options.io_threads != "auto") {
    settings.io_threads = parse_decimal<unsigned>(options.io_threads);
    require(settings.io_threads && settings.io_threads <= net::IoThreads::kMost,
            fmt::format("--io-threads must be auto, or a number up to {}", net::IoThreads::kMost));
  }
  settings.take_over = options.take_over;
  gateway::Options& core = settings.core;
  core.max_clients = options.max_clients;
  for (const std::string& list : options.join) {
    for (const auto seed : absl::StrSplit(list, absl::ByAnyChar(", "), absl::SkipEmpty()))
      core.seeds.push_back(client::parse_address(std::string(seed)));
  }
  require(!core.seeds.empty(), "--join names no node");
  core.password = access.credentials.password();
  if (!core.password.empty()) core.user = access.user.empty() ? "default" : access.user;
  settings.password_file = access.credentials.password_file();
  core.seed = os::entropy();
  core.unix_millis = os::unix_micros() / 1000;
  core.version = QUORATE_VERSION;
  core.hold_time = from_seconds(options.hold_seconds);
  core.doubt_time = from_seconds(options.doubt_seconds);
  core.slow_time = from_seconds(options.slow_seconds);
  core.memory = std::size_t{options.memory_mib} << 20;
  const std::size_t each = memory::ClientRoom::bytes_per_connection(!options.listen_tls.certificate.empty());
  settings.budget = core.memory + (options.memory_given ? 0 : options.max_clients * each);

  require(options.port != 0 || !options.unix_socket.empty(), "--port 0 needs --unix-socket");
  if (options.port != 0) settings.address = {options.bind, options.port};
  // It would open a cluster that has no password, and so listens on loopback, to other machines.
  require(!settings.address || os::Endpoint::resolve(*settings.address).loopback() || !core.password.empty(),
          "a gateway that listens beyond loopback needs a cluster with a password: give --password-file");
  require(options.http_port != 0 || options.http_bind.empty(), "--http-bind needs --http-port");
  if (options.http_port != 0) {
    require(options.http_port != options.port, "--http-port must differ from --port");
    settings.http_address = {options.http_bind.empty() ? options.bind : options.http_bind, options.http_port};
  }
  if (!options.announce.empty())
    settings.announce = Address::parse(options.announce).value_or(Address{options.announce, options.port});
  const net::TlsFiles& files = options.listen_tls;
  require(files.certificate.empty() == files.key.empty() && (files.authority.empty() || !files.key.empty()),
          "TLS for clients needs both --listen-cert-file and --listen-key-file");
  if (!files.certificate.empty()) settings.tls_for_clients.emplace(files);
  settings.demand_certificates = !files.authority.empty();
  return settings;
}

int run_gateway(const GatewayOptions& options) {
  reserve_descriptors();
  // The gateway reads only how each command is declared: its name, keys and flags.
  std::vector<commands::Family> families = node::server_families();
  for (const commands::Family family : commands::builtin_families()) families.push_back(family);
  gateway::run_server(settings_from(options), commands::Table(families));
  return 0;
}

Action define_gateway(Arguments& arguments) {
  auto options = std::make_shared<GatewayOptions>();
  arguments.required("--join", options->join, "HOST:PORT of a few nodes, with commas between them");
  arguments.optional("--port", options->port, "The port for clients, or 0 for none");
  arguments.optional("--bind", options->bind, "The address to listen on");
  arguments.optional("--unix-socket", options->unix_socket, "Also listen on a Unix socket at this path");
  arguments.optional("--http-port", options->http_port,
                     "A port for /live, /ready and /metrics in plain HTTP, or 0 for none");
  arguments.optional("--http-bind", options->http_bind, "That port's address, if it differs from --bind");
  arguments.flag("--take-over", options->take_over,
                 "Replace the gateway that listens there, and take its clients");
  arguments.optional("--announce", options->announce,
                     "HOST or HOST:PORT that cluster clients are told to use");
  arguments
      .optional("--hold-time", options->hold_seconds,
                "Seconds that a request waits for its shard before it is refused")
      .within(0.1, 60);
  arguments
      .optional("--doubt-time", options->doubt_seconds,
                "Seconds that a write that may have run is retried before it gets INDOUBT")
      .within(0.1, 60);
  arguments
      .optional("--slow-time", options->slow_seconds, "Seconds from which a request goes into the slow log")
      .within(0, 3600);
  arguments
      .optional("--memory", options->memory_mib,
                "MiB that it may take in all. The default gains what --maxclients idle connections need")
      .within(16, 1 << 20);
  arguments.optional("--maxclients", options->max_clients, "The most client connections").within(1, 1 << 20);
  arguments.optional("--io", options->io, "How it moves bytes").one_of({"auto", "io_uring", "epoll"});
  arguments.optional("--io-threads", options->io_threads,
                     "Further threads that read and write sockets, or auto for as many as the load needs");
  arguments.optional("--listen-cert-file", options->listen_tls.certificate,
                     "Speak TLS to clients, with this certificate");
  arguments.optional("--listen-key-file", options->listen_tls.key, "That certificate's key");
  arguments.optional("--listen-ca-file", options->listen_tls.authority,
                     "Demand a certificate of clients, signed by this authority");
  declare_access(arguments, options->access);
  arguments.footer(
      "Clients log in as themselves. --user and --password-file are the gateway's own login, with which it "
      "reads the cluster's map and names its clients in the history.");
  return [options, arguments] {
    options->memory_given = arguments.given("--memory");
    return run_gateway(*options);
  };
}

const Subcommand kGateway("gateway", "Carry any Redis client through failovers, with every write run once",
                          define_gateway);

}  // namespace
}  // namespace quorate::cli
