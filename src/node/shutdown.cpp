#include "node/shutdown.h"

#include <sys/signalfd.h>

#include <algorithm>
#include <csignal>

#include "os/clock.h"
#include "os/log.h"
#include "os/signals.h"

namespace quorate::node {
namespace {

constexpr Duration kCheckEvery = 2ms;
constexpr Duration kClientsMovedAfter = 200ms;
constexpr Duration kMaxRedirecting = 2s;
// A client may take this long to reach the heir, as when it looks up a name, and still send here afterwards.
constexpr Duration kStragglersMovedAfter = 3s;
constexpr Duration kSubscribersMovedAfter = 600ms;
// When a whole cluster stops, replicas acknowledge for this long, so that primaries can answer what they
// hold.
constexpr Duration kLeastConfirming = 50ms;
constexpr Duration kMaxConfirming = 500ms;
constexpr Duration kMaxWaitForClients = 250ms;
constexpr Duration kMaxWaitForHubs = 1s;
constexpr Duration kMaxClosing = 30s;

}  // namespace

Shutdown::Shutdown(Parts parts, net::Loop& loop)
    : parts_(parts), signals_(loop, os::take_stop_signals(), [this](std::uint32_t) { on_signal(); }) {}

void Shutdown::on_signal() {
  signalfd_siginfo signal{};
  if (::read(signals_.fd(), &signal, sizeof signal) < 0 || stage_ >= Stage::kConfirming) return;
  parts_.service_manager.notify("STOPPING=1");
  if (signal.ssi_signo == SIGTERM) return leave();
  os::log_info("Stopping at once, with no change to the cluster's records");
  stop_serving();
}

void Shutdown::enter(Stage stage, Duration limit) {
  stage_ = stage;
  entered_at_ = os::now();
  deadline_ = entered_at_ + limit;
}

// Orchestrators repeat SIGTERM, so a second one must not overrule a shard's need.
void Shutdown::leave() {
  if (begun()) return os::log_info("Still handing over. SIGINT stops this node at once");
  os::log_info("Handing over before stopping");
  stage_ = Stage::kLeaving;
  if (parts_.replica.leading()) handing_over_since_ = os::now();
  parts_.agent.ask("LEAVE", "", [this](const cluster::Answer&) {
    if (stage_ != Stage::kLeaving) return;
    feeds_gateways_ = std::ranges::any_of(parts_.clients.all(),
                                          [](const auto& client) { return client.second->hears_turns; });
    enter(Stage::kRedirecting, commands::kTimeToFollow);
  });
}

void Shutdown::stop_serving() {
  parts_.bus.silence();
  parts_.service.stop();
  parts_.executor.set_served({}, {});  // Wakes blocked clients, so that they get an answer too.
  enter(Stage::kConfirming, kMaxConfirming);
}

void Shutdown::close() {
  parts_.replica.shut_down();
  parts_.listener.reset();
  enter(Stage::kClosing, kMaxClosing);
  for (const auto& [id, client] : parts_.clients.all()) client->dispatcher.finish(*client);
}

// Clients have been redirected, and one that was active meanwhile still has its connection. A write that
// crosses the closing of that connection would be in doubt. A gateway can send such a write again.
bool Shutdown::has_stragglers() const {
  return parts_.service.admission.last_redirect() >= handing_over_since_ &&
         std::ranges::any_of(parts_.clients.all(), [this](const auto& entry) {
           const Connection& client = *entry.second;
           return client.active_at >= handing_over_since_ && !client.gateway && !client.tool;
         });
}

bool Shutdown::stage_complete(Instant now) const {
  const Duration spent = now - entered_at_;
  switch (stage_) {
    case Stage::kRedirecting: {
      if (feeds_gateways_ && std::min(spent, now - parts_.executor.questioned_at()) < kSubscribersMovedAfter)
        return false;
      const Duration quiet = std::min(spent, now - parts_.service.admission.last_redirect());
      if (spent < kMaxRedirecting && quiet < kClientsMovedAfter) return false;
      return quiet >= kStragglersMovedAfter || !has_stragglers();
    }
    case Stage::kConfirming:
      return spent >= kLeastConfirming && parts_.service.replies.empty();
    case Stage::kClosing:
      return parts_.replica.stopped() && (parts_.clients.all().empty() || spent >= kMaxWaitForClients) &&
             (spent >= kMaxWaitForHubs || parts_.messenger.flushed());
    default:
      return false;
  }
}

Instant Shutdown::tick(Instant now) {
  if (stage_ <= Stage::kLeaving) return kNever;
  if (now >= deadline_ || stage_complete(now)) {
    if (stage_ < Stage::kConfirming) {
      stop_serving();
    } else if (stage_ == Stage::kConfirming) {
      close();
    } else {
      stage_ = Stage::kDone;
    }
  }
  return now + kCheckEvery;
}

}  // namespace quorate::node
