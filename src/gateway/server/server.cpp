#include "gateway/server/server.h"

#include <sys/signalfd.h>

#include <csignal>

#include "base/log_words.h"
#include "gateway/server/site.h"
#include "gateway/server/sockets.h"
#include "net/errands.h"
#include "net/io_scaler.h"
#include "net/listener.h"
#include "os/clock.h"
#include "os/log.h"
#include "os/service_manager.h"
#include "os/signals.h"
#include "os/text_file.h"

namespace quorate::gateway {
namespace {

constexpr auto kClientKeepAlive = 120s;
constexpr Duration kCheckFilesEvery = 1s;
constexpr std::size_t kMostOnTrial = 4096;

// Half of the descriptors are for clients, and a sixth each for private links, subscribers' and the others.
Settings within_descriptors(Settings settings) {
  const std::size_t descriptors = os::raise_descriptor_limit();
  settings.core.max_clients = std::min(settings.core.max_clients, descriptors / 2);
  settings.core.max_private_links = std::min(settings.core.max_clients, descriptors / 6);
  settings.core.max_on_trial = std::clamp(descriptors / 32, settings.core.max_on_trial, kMostOnTrial);
  settings.core.max_subscriber_links = descriptors / 6;
  return settings;
}

class Server {
 public:
  Server(Settings settings, const commands::Table& table)
      : settings_(within_descriptors(std::move(settings))),
        signals_(loop_, os::take_stop_signals(), [this](std::uint32_t) { on_signal(); }),
        sockets_(loop_, settings_.tls_for_nodes ? &*settings_.tls_for_nodes : nullptr,
                 settings_.core.hold_time,
                 [this](std::string_view input) {
                   return serve_http(input, {gateway_, settings_.core, loop_.threads().count()});
                 }),
        gateway_(sockets_, settings_.core, table) {
    // On a Unix socket, some kernels' io_uring misses an end of input that follows data at once. A client
    // that has gone would then stay blocked, and take an element.
    const bool local = settings_.io == net::Io::kAuto && !settings_.unix_socket.empty();
    loop_.choose_io(local ? net::Io::kEpoll : settings_.io);
    loop_.threads().set_count(settings_.io_threads.value_or(0));
    if (settings_.address) {
      os::Fd socket = os::listen_tcp(os::Endpoint::resolve(*settings_.address));
      os::keep_alive(socket.get(), kClientKeepAlive);
      listen(std::move(socket), true, settings_.address->text());
    }
    if (!settings_.unix_socket.empty())
      listen(os::listen_unix(settings_.unix_socket), false, settings_.unix_socket);
  }

  void run() {
    service_manager_.notify("READY=1");
    for (Instant due = turn(); !stopped(); due = turn()) loop_.turn(due);
    os::log_info("Stopped");
  }

 private:
  void listen(os::Fd socket, bool tcp, std::string_view where) {
    listeners_.emplace_back(loop_, std::move(socket),
                            [this, tcp](os::Fd client) { accept(std::move(client), tcp); });
    os::log_info("Quorate {}: gateway {} {} {}", settings_.core.version, gateway_.id(),
                 log_words::kIsListening, where);
  }

  void accept(os::Fd socket, bool tcp) {
    const bool secure = tcp && settings_.tls_for_clients;
    auto tls = secure ? settings_.tls_for_clients->accept(settings_.demand_certificates) : nullptr;
    Endpoints endpoints{settings_.unix_socket + ":0", settings_.address.value_or(Address{"127.0.0.1"})};
    if (tcp) {
      const os::Endpoint peer = os::Endpoint::peer_of(socket.get());
      endpoints = {peer.address().text(), os::Endpoint::local_of(socket.get()).address(), !peer.loopback()};
    }
    if (settings_.announce) endpoints.local = *settings_.announce;
    sockets_.accept(std::move(socket), std::move(tls), [&](Socket& adopted) -> SocketUser& {
      return gateway_.accept(adopted, std::move(endpoints));
    });
  }

  void on_signal() {
    signalfd_siginfo signal{};
    if (::read(signals_.fd(), &signal, sizeof signal) > 0) ++signals_seen_;
  }

  Instant turn() {
    if (signals_seen_ > 0 && !listeners_.empty()) begin_stopping();
    errands_.finish();
    Instant due = gateway_.turn();
    const Instant now = os::now();
    if (now >= next_file_check_) read_files();
    if (!settings_.io_threads) due = std::min(due, scaler_.tick(now, spare_processors_));
    for (net::Listener& listener : listeners_) due = std::min(due, listener.tick(now));
    return std::min({due, next_file_check_, sockets_.tick(now), service_manager_.tick(now)});
  }

  void begin_stopping() {
    os::log_info("Stopping, once {} clients have their replies", gateway_.clients().open());
    service_manager_.notify("STOPPING=1");
    listeners_.clear();
    if (!settings_.unix_socket.empty()) ::unlink(settings_.unix_socket.c_str());
    gateway_.drain();
  }

  // A second signal does not wait.
  bool stopped() const {
    return signals_seen_ > 1 ||
           (listeners_.empty() && gateway_.clients().open() == 0 && !sockets_.finishing());
  }

  // What has changed in the files, and why any of them cannot be used.
  struct Files {
    std::optional<net::TlsContext> tls_for_nodes, tls_for_clients;
    std::optional<std::string> password;
    std::string failure;
  };

  static Files changes_in(const Settings& settings) {
    Files files;
    const auto attempt = [&](const auto& read) {
      try {
        read();
      } catch (const std::runtime_error& error) {
        files.failure = error.what();
      }
    };
    if (settings.tls_for_nodes) attempt([&] { files.tls_for_nodes = settings.tls_for_nodes->reloaded(); });
    if (settings.tls_for_clients)
      attempt([&] { files.tls_for_clients = settings.tls_for_clients->reloaded(); });
    if (!settings.password_file.empty())
      attempt([&] { files.password = os::read_secret_file(settings.password_file); });
    return files;
  }

  void read_files() {
    next_file_check_ = kNever;
    errands_.run(std::bind_front(changes_in, settings_),
                 [this](std::future<Files> files) { use(files.get()); });
  }

  void use(Files files) {
    next_file_check_ = os::now() + kCheckFilesEvery;
    if (files.tls_for_nodes || files.tls_for_clients) os::log_info("Loaded the changed TLS files");
    if (files.tls_for_nodes) *settings_.tls_for_nodes = std::move(*files.tls_for_nodes);
    if (files.tls_for_clients) *settings_.tls_for_clients = std::move(*files.tls_for_clients);
    if (files.password) gateway_.use_password(*files.password);
    if (std::exchange(reload_failure_, files.failure) != files.failure && !files.failure.empty())
      os::log_warning("Cannot use a changed file, and keeps what it had: {}", files.failure);
  }

  Settings settings_;
  net::Loop loop_;
  net::ReadWatch signals_;
  Sockets sockets_;
  Gateway gateway_;
  std::list<net::Listener> listeners_;
  os::ServiceManager service_manager_;
  net::Errands errands_{loop_, "files"};
  net::IoScaler scaler_{loop_.threads()};
  const unsigned spare_processors_ = os::usable_processors() - 1;
  int signals_seen_ = 0;
  Instant next_file_check_{};
  std::string reload_failure_;
};

}  // namespace

void run_server(Settings settings, const commands::Table& table) {
  std::signal(SIGHUP, SIG_IGN);
  os::start_log_thread();
  Server(std::move(settings), table).run();
}

}  // namespace quorate::gateway
