#include "gateway/server/server.h"

#include <sys/signalfd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>

#include "base/log_words.h"
#include "gateway/server/doors.h"
#include "gateway/server/site.h"
#include "gateway/server/sockets.h"
#include "gateway/server/succession.h"
#include "memory/budget.h"
#include "memory/client_room.h"
#include "net/errands.h"
#include "net/http_port.h"
#include "net/io_scaler.h"
#include "os/clock.h"
#include "os/log.h"
#include "os/service_manager.h"
#include "os/signals.h"
#include "os/text_file.h"

namespace quorate::gateway {
namespace {

constexpr Duration kCheckFilesEvery = 1s;
// A script may stop the old gateway as soon as the new one serves.
constexpr Duration kTimeToPassClients = 3s;
constexpr Duration kTimeForEachClient = 250us;
constexpr std::size_t kMostOnTrial = 4096;

// Half of the descriptors are for clients, and a sixth each for private links, subscribers' and the others.
Settings within_descriptors(Settings settings) {
  const std::size_t descriptors = os::raise_descriptor_limit();
  settings.core.max_clients = std::min(settings.core.max_clients, descriptors / 2);
  settings.core.max_private_links = std::min(settings.core.max_clients, descriptors / 6);
  // No part of the budget pays for those on trial, so they must fit in half of its reserve.
  const std::size_t reserve =
      memory::Budget::reserve_of(std::max(settings.budget, memory::Budget::kLeastTotal));
  const std::size_t each = memory::ClientRoom::bytes_per_connection(settings.tls_for_clients.has_value());
  settings.core.max_on_trial =
      std::clamp(std::min(descriptors / 32, reserve / 2 / each), settings.core.max_on_trial, kMostOnTrial);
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
                 [this](const net::http::Request& request) { return serve_http(request, site()); }),
        gateway_(sockets_, settings_.core, table) {
    // On a Unix socket, some kernels' io_uring misses an end of input that follows data at once. A client
    // that has gone would then stay blocked, and take an element.
    const bool local = settings_.io == net::Io::kAuto && !settings_.unix_socket.empty();
    loop_.choose_io(local ? net::Io::kEpoll : settings_.io);
    if (settings_.tls_for_clients) loop_.start_handshake_threads();
    loop_.threads().set_count(settings_.io_threads.value_or(0));
    budget_.set_total(std::max(settings_.budget, memory::Budget::kLeastTotal));
    budget_.add({.name = "tracking",
                 .held = [this] { return gateway_.clients().caches().bytes(); },
                 .allow = [this](std::size_t bytes) { gateway_.clients().caches().limit_bytes(bytes); },
                 .rank = memory::Rank::kCache});
    ReplyRoom& replies = gateway_.clients().parts().dialler.reply_room;
    budget_.add({.name = "links",
                 .held = [&replies] { return replies.held(); },
                 .allow = [&replies](std::size_t bytes) { replies.allow(bytes); }});
    sockets_.receive_pool.draw_on(budget_, [] { return 0; });
    gateway_.clients().room().draw_on(
        budget_, settings_.tls_for_clients.has_value(), [this] { return gateway_.clients().memory(); },
        [this] { return gateway_.clients().open(); });
    gateway_.clients().parts().scripts.catch_up = [this] {
      if (predecessor_) predecessor_->catch_up();
      if (successor_) successor_->catch_up();
    };
  }

  void run() {
    if (settings_.take_over) meet_predecessor();
    open();
    for (Instant due = turn(); !stopped(); due = turn()) loop_.turn(due);
    if (replaced_) os::log_info("Passed {} clients to the new gateway", gateway_.stats().clients_passed_on);
    os::log_info("Stopped");
    // A read of a file is under way and may hang, so its thread cannot be joined.
    if (next_file_check_ == kNever) {
      os::flush_log();
      std::_Exit(0);
    }
  }

 private:
  Site site() {
    return {gateway_,          settings_.core, loop_.threads().count(),
            sockets_.slow_log, budget_,        settings_.announce.value_or(Address()).host};
  }

  // A gateway that cannot serve must not displace one that can.
  void meet_predecessor() {
    os::Fd socket = doors_.meet_predecessor();
    if (!socket) return;
    predecessor_.emplace(loop_, std::move(socket), gateway_.clients(),
                         [this](Sockets::Passed client, const auto& introduce) {
                           adopt(std::move(client), nullptr, introduce);
                         });
    const Instant deadline = os::now() + settings_.core.hold_time;
    for (Instant due = turn();
         !predecessor_ || !predecessor_->is_briefed() || !gateway_.ready() || predecessor_->doubts_seeds();
         due = turn()) {
      if (!predecessor_)
        throw std::runtime_error(
            "the running gateway has stopped, or is another user's, or is being replaced already");
      if (os::now() > deadline || signals_seen_ > 0)
        throw std::runtime_error(predecessor_->is_briefed()
                                     ? "this gateway reaches no node, so the running one goes on"
                                     : "the running gateway does not answer");
      loop_.turn(due);
    }
  }

  void open() {
    doors_.open(predecessor_ ? predecessor_->take_listeners() : std::vector<os::Fd>(),
                std::bind_front(&Server::accept, this), std::bind_front(&net::HttpPort::accept, &http_port_),
                std::bind_front(&Server::meet_successor, this));
    service_manager_.notify(predecessor_ ? fmt::format("MAINPID={}\nREADY=1", ::getpid()) : "READY=1");
    if (predecessor_) predecessor_->report_serving();
    for (const std::string& where :
         {settings_.address ? settings_.address->text() : "", settings_.unix_socket}) {
      if (!where.empty())
        os::log_info("Quorate {}: gateway {} {} {}", settings_.core.version, gateway_.id(),
                     log_words::kIsListening, where);
    }
    if (!settings_.take_over) return;
    // The package's unit waits for this line.
    std::puts("The new gateway is serving");
    std::fflush(stdout);
  }

  void meet_successor(os::Fd socket) {
    if (successor_) return;
    try {
      std::vector<os::Fd> listeners = doors_.copies();
      successor_.emplace(loop_, std::move(socket), gateway_.clients());
      successor_->offer(std::move(listeners));
      // It may be serving before its word of that arrives, behind the scripts that it shares.
      may_stop_from_ = os::now() + kTimeToPassClients;
    } catch (const std::system_error& error) {
      os::log_warning("Cannot be replaced now: {}", error.what());
    }
  }

  void accept(os::Fd socket) {
    const bool secure = settings_.tls_for_clients && os::Endpoint::local_of(socket.get()).family() != AF_UNIX;
    adopt({std::move(socket)},
          secure ? settings_.tls_for_clients->accept(settings_.demand_certificates) : nullptr,
          [](SocketUser& /*client*/) {});
  }

  void adopt(Sockets::Passed client, std::unique_ptr<net::TlsSession> tls,
             const std::function<void(SocketUser&)>& introduce) {
    Endpoints endpoints{settings_.unix_socket + ":0", settings_.address.value_or(Address{"127.0.0.1"})};
    if (const os::Endpoint local = os::Endpoint::local_of(client.socket.get()); local.family() != AF_UNIX) {
      const os::Endpoint peer = os::Endpoint::peer_of(client.socket.get());
      endpoints = {peer.address().text(), local.address(), !peer.loopback()};
    }
    if (settings_.announce) endpoints.local = *settings_.announce;
    sockets_.accept(std::move(client), std::move(tls), [&](Socket& adopted) -> SocketUser& {
      SocketUser& user = gateway_.accept(adopted, std::move(endpoints));
      introduce(user);
      return user;
    });
  }

  void on_signal() {
    signalfd_siginfo signal{};
    if (::read(signals_.fd(), &signal, sizeof signal) > 0) ++signals_seen_;
  }

  Instant turn() {
    const Instant successions_due = tend_successions();
    if (signals_seen_ > 0 && os::now() >= may_stop_from_ && !std::exchange(stopping_, true)) begin_stopping();
    errands_.finish();
    budget_.tick(os::now());
    Instant due = std::min(successions_due, gateway_.turn());
    const Instant now = os::now();
    if (now >= next_file_check_) read_files();
    sockets_.slow_log.tick(now);
    if (!settings_.io_threads) due = std::min(due, scaler_.tick(now, spare_processors_));
    if (is_main_process()) due = std::min(due, service_manager_.tick(now));
    return std::min({due, next_file_check_, doors_.tick(now), http_port_.tick(now), sockets_.tick(now)});
  }

  Instant tend_successions() {
    Instant due = kNever;
    if (successor_) {
      if (replaced_ && gateway_.clients().open() == 0) successor_->wind_up();
      due = successor_->tick(os::now());
      if (successor_->is_replaced() && !std::exchange(replaced_, true)) {
        os::log_info("A new gateway has taken over. This one stops once its {} clients have moved or left",
                     gateway_.clients().open());
        doors_.close(false);
        may_stop_from_ =
            os::now() + kTimeToPassClients + kTimeForEachClient * std::ssize(gateway_.clients().all());
      }
      if (successor_->has_ended() && doors_.is_open())
        os::log_warning("A gateway began to take over and stopped, so this one goes on");
      if (successor_->has_ended()) successor_.reset();
    }
    if (predecessor_) {
      if (replaced_ && gateway_.clients().open() == 0) predecessor_->wind_up();
      due = std::min(due, predecessor_->tick(os::now()));
      if (predecessor_->has_ended()) predecessor_.reset();
    }
    return due;
  }

  bool is_main_process() const { return !replaced_ && (doors_.is_open() || stopping_); }

  void begin_stopping() {
    os::log_info("Stopping, once {} clients have their replies", gateway_.clients().open());
    if (doors_.is_open()) service_manager_.notify("STOPPING=1");
    doors_.close(!successor_);
    for (std::optional<Succession>* const succession : {&predecessor_, &successor_}) {
      if (*succession) (*succession)->wind_up();
    }
    gateway_.drain();
  }

  // A second signal does not wait.
  bool stopped() const {
    return signals_seen_ > 1 || (!doors_.is_open() && gateway_.clients().open() == 0 &&
                                 !sockets_.finishing() && !predecessor_ && !successor_);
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
  memory::ProcessMeter meter_;
  memory::Budget budget_{meter_};
  Sockets sockets_;
  Gateway gateway_;
  net::HttpPort http_port_{loop_,
                           {[this](const net::http::Respond& respond) { respond(report_readiness(site())); },
                            [this] { return report_metrics(site()); }}};
  Doors doors_{loop_, settings_};
  std::optional<Succession> predecessor_;
  std::optional<Succession> successor_;
  bool replaced_ = false;
  Instant may_stop_from_{};
  bool stopping_ = false;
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
