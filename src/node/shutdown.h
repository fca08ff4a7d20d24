// Stops a node when a signal asks, without leaving any request unanswered.
//
// SIGTERM leaves the cluster first: the node serves until the agent says that it can be spared, and then
// redirects until its clients have moved. SIGINT changes no record and waits for no other node.
#pragma once

#include "base/time.h"
#include "net/listener.h"
#include "node/agent_calls.h"
#include "node/clients/dispatcher.h"
#include "node/messages/messenger.h"
#include "os/service_manager.h"

namespace quorate::node {

class Shutdown {
 public:
  struct Parts {
    os::ServiceManager& service_manager;
    Bus& bus;
    AgentCalls& agent;
    replication::ShardCopy& replica;
    serving::Service& service;
    commands::Executor& executor;
    Clients& clients;
    Messenger& messenger;
    std::optional<net::Listener>& listener;
  };

  // Blocks both signals in this thread, and so in every thread that it starts. The parts need not exist yet.
  Shutdown(Parts parts, net::Loop& loop);

  // Call it every turn. Returns when it is next due.
  Instant tick(Instant now);
  bool begun() const { return stage_ != Stage::kServing; }
  bool done() const { return stage_ == Stage::kDone; }

 private:
  enum class Stage { kServing, kLeaving, kRedirecting, kConfirming, kClosing, kDone };

  void on_signal();
  void leave();
  void stop_serving();
  void close();
  void enter(Stage stage, Duration limit);
  bool has_stragglers() const;
  bool stage_complete(Instant now) const;

  const Parts parts_;
  net::ReadWatch signals_;
  Stage stage_ = Stage::kServing;
  bool feeds_gateways_ = false;
  Instant handing_over_since_ = kNever;  // Only if it was a primary.
  Instant entered_at_;
  Instant deadline_;
};

}  // namespace quorate::node
