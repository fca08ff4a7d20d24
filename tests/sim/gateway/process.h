// A gateway's core, on simulated sockets and simulated time.
#pragma once

#include <algorithm>

#include "gateway/clients/handover.h"
#include "gateway/gateway.h"
#include "sim/gateway/cluster.h"

namespace quorate::sim::gateways {

class GatewayProcess final : gateway::Host {
 public:
  GatewayProcess(Stage& stage, auto& cluster, Duration latency, const gateway::Options& options,
                 const commands::Table& table = Node::table())
      : stage_(stage),
        dial_([&cluster](Wire& from, const Address& to) { cluster.dial(from, to); }),
        latency_(latency),
        random_(options.seed),
        core(*this, options, table) {
    turn();
  }

  // Returns the application's end.
  Wire& accept() {
    Wire& own = new_wire(20us);
    Wire& other = wires_.emplace_back(stage_, 20us, [] {});
    Wire::join(own, other);
    own.user = &core.accept(own, {});
    return other;
  }
  // For a connection that was another gateway's.
  gateway::SocketUser& take_in(Wire& wire) {
    taken_in_.push_back(&wire.peer());
    wire.pass_to([this] { after_event(); });
    wire.pause_input(false);
    return *(wire.user = &core.accept(wire, {}));
  }
  auto times_taken_in(const Wire& applications_end) const {
    return std::ranges::count(taken_in_, &applications_end);
  }
  // It reads none of its present sockets until then, and then reads them in any order.
  void stall_until(Instant until) {
    stalled_until_ = until;
    for (Wire* const wire : own_wires_) wire->stall_until(until + stage_.random.between(1us, 500us));
  }
  void turn() {
    if (stage_.now() < stalled_until_) return stage_.after(stalled_until_ - stage_.now(), [this] { turn(); });
    Duration pause = 1h;
    for (gateway::Handover* const handover : handovers) pause = std::min(pause, handover->turn());
    const Instant due = std::clamp(core.turn(), stage_.now() + 1us, stage_.now() + pause);
    if (wakes_at_ > stage_.now() && wakes_at_ <= due) return;
    wakes_at_ = due;
    stage_.after(due - stage_.now(), [this, due] { wakes_at_ == due ? turn() : void(); });
  }

 private:
  // A turn may follow one event or several.
  void after_event() {
    stage_.random.chance(0.5) ? turn() : stage_.after(10us, [this] { turn(); });
  }
  Wire& new_wire(Duration latency) {
    return *own_wires_.emplace_back(&wires_.emplace_back(stage_, latency, [this] { after_event(); }));
  }
  Instant now() override { return stage_.now(); }
  gateway::Socket& dial(const Address& node, gateway::SocketUser& user) override {
    Wire& wire = new_wire(latency_);
    wire.user = &user;
    dial_(wire, node);
    return wire;
  }
  std::uint64_t entropy() override { return random_(); }
  void warn(std::string_view line) override { stage_.trace(Detail::kSteps, kNobody, "{}", line); }

  Stage& stage_;
  const std::function<void(Wire&, const Address&)> dial_;
  const Duration latency_;
  Random random_;
  std::deque<Wire> wires_;
  std::vector<Wire*> own_wires_;       // The gateway's ends.
  std::vector<const Wire*> taken_in_;  // The applications' ends.
  Instant stalled_until_{};
  Instant wakes_at_ = kNever;

 public:
  std::vector<gateway::Handover*> handovers;
  gateway::Gateway core;
};

}  // namespace quorate::sim::gateways
