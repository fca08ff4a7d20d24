#include "node/run.h"

#include <csignal>
#include <cstdlib>

#include "base/log_words.h"
#include "commands/keys/digest.h"
#include "memory/receive_pool.h"
#include "node/server.h"
#include "os/clock.h"
#include "os/log.h"
#include "os/text_file.h"

namespace quorate::node {
namespace {

constexpr Duration kWaitForPredecessor = 1s;
constexpr auto kClientKeepAlive = 120s;

NodeResources claim(const Settings& settings) {
  for (const Instant deadline = os::now() + kWaitForPredecessor;; std::this_thread::sleep_for(5ms)) {
    try {
      return NodeResources(settings);
    } catch (const std::system_error& error) {
      const bool taken =
          error.code() == std::errc::address_in_use || error.code() == std::errc::operation_would_block;
      if (!taken || os::now() >= deadline) throw;
    }
  }
}

// What a cluster's nodes share and strangers cannot know. With no secret, they all run on one machine.
std::string table_secret(const Settings& settings) {
  const std::string shared = settings.cluster_secret.empty()
                                 ? os::read_text_file("/proc/sys/kernel/random/boot_id")
                                 : settings.cluster_secret;
  return commands::sha256_hex("hash tables " + shared);
}

}  // namespace

NodeResources::NodeResources(const Settings& settings) : folder(settings.dir) {
  const Address address = settings.bound();
  client_listener = os::listen_tcp(os::Endpoint::resolve(address));
  os::keep_alive(client_listener.get(), kClientKeepAlive);
  os::start_with_receive_buffers(client_listener.get(), memory::kFirstReceiveBuffer);
  const auto bus = os::Endpoint::resolve(address.bus());
  link_listener = os::listen_tcp(bus);
  bus_socket = os::bind_udp(bus);
  const auto listen_on = [&](std::uint64_t port) {
    return os::listen_tcp(os::Endpoint::resolve({address.host, static_cast<std::uint16_t>(port)}));
  };
  if (settings.http_port != 0) http_listener = listen_on(settings.http_port);
  stand_in_listener = listen_on(settings.stand_in_port);
  os::keep_alive(stand_in_listener.get(), kClientKeepAlive);
}

void run_node(const Settings& settings, const std::string& version) {
  // A closed terminal or a limit on file sizes must not end the node.
  for (const int signal : {SIGHUP, SIGXFSZ}) std::signal(signal, SIG_IGN);
  os::start_log_thread();
  keyspace::seed_tables(table_secret(settings));
  Server server(settings, version, claim(settings));
  os::log_info("Quorate {}: node {} {} {}", version, server.id().hex(), log_words::kIsListening,
               settings.bound().text());
  server.run();
  os::log_info("Stopped");
  os::flush_log();
  std::_Exit(0);  // Leaves the keyspace to the kernel, which frees it far faster.
}

}  // namespace quorate::node
