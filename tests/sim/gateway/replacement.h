// One simulated gateway passes its clients to another.
#pragma once

#include "sim/gateway/process.h"

namespace quorate::sim::gateways {

// It must last as long as the stage runs, and end before the gateways do.
class Replacement {
 public:
  Replacement(Stage& stage, GatewayProcess& old, GatewayProcess& heir)
      : old_(stage, old, heir_), heir_(stage, heir, old_) {
    old_.handover.brief();
    old_.handover.pass_clients();
  }

  void end() { old_.handover.keep_clients(); }

 private:
  struct End final : gateway::Handover::Peer {
    End(Stage& stage, GatewayProcess& process, End& other)
        : stage(stage), process(process), other(other), handover(process.core.clients(), *this) {
      process.handovers.push_back(&handover);
    }

    // The wire stays paused on its way, so it calls no user.
    void send(std::string message, gateway::Socket* socket) override {
      arrives_at = std::max(arrives_at + 1us, stage.now() + stage.any_scale(10us, 5ms));
      stage.after(arrives_at - stage.now(), [&to = other, message = std::move(message), socket] {
        to.handover.take(message, socket ? &to.process.take_in(static_cast<Wire&>(*socket)) : nullptr);
        if (socket != nullptr) socket->offer_input();
        to.process.turn();
      });
    }
    bool has_room() const override { return true; }

    Stage& stage;
    GatewayProcess& process;
    End& other;
    gateway::Handover handover;
    Instant arrives_at{};
  };

  End old_;
  End heir_;
};

}  // namespace quorate::sim::gateways
