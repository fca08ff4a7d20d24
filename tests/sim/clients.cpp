#include "sim/clients.h"

#include <algorithm>

namespace quorate::sim {

Clients::Clients(World& world) : world_(world) {
  const unsigned keys = std::max(4U, world.plan.shards * world.plan.keys_per_shard);
  for (unsigned key = 0; key < keys; ++key) {
    slots_.push_back(static_cast<Slot>((2 * key + 1) * kSlotCount / (2 * keys)));
  }
  former_primaries_.resize(keys);
}

void Clients::start() {
  running_ = true;
  if (!scheduled_) send_burst();
}

NodeNumber Clients::primary(Slot slot) const {
  const cluster::Record* owner = world_.records.owner(slot);
  return owner == nullptr ? 0 : world_.number_of(owner->primary().node);
}

// Most often the slot's primary, but also whoever still believes that it is.
NodeNumber Clients::target(std::size_t key) {
  Nodes& former = former_primaries_[key];
  const NodeNumber present = primary(slots_[key]);
  if (former.empty() || former.back() != present) {
    std::erase(former, present);
    former.push_back(present);
  }
  for (const NodeNumber node : former) {
    Process* process = world_.process(node);
    if (process == nullptr || !process->data().replica().leading()) continue;
    if (process->data().replica().view()->slots.contains(slots_[key]) && world_.stage.random.chance(0.5)) {
      return node;
    }
  }
  if (world_.stage.random.chance(0.03))
    return static_cast<NodeNumber>(world_.stage.random.below(world_.size()));
  return world_.stage.random.chance(0.1) ? world_.stage.pick(former) : present;
}

void Clients::send_burst() {
  scheduled_ = running_;
  if (!running_) return;
  Random& random = world_.stage.random;
  const std::size_t key = random.below(slots_.size());
  if (Process* process = world_.process(target(key))) {
    if (random.chance(0.01)) process->data().begin_export();
    const double write_share = random.chance(0.3) ? 0 : 0.8;
    bool pipelined = false;
    do {
      const bool write = random.chance(write_share);
      const std::size_t padding = random.below(random.chance(0.01) ? 3000 : 20);
      process->submit({slots_[key], write, write && random.chance(0.03), padding, nullptr,
                       std::exchange(pipelined, true), random.chance(0.05)});
    } while (random.chance(0.4));
  }
  // Some bursts come so close together that their rounds overlap.
  const Duration gap =
      random.chance(0.3) ? world_.plan.latency : 3 * world_.plan.command_gap / world_.plan.shards;
  world_.stage.after(random.between(1us, gap), [this] { send_burst(); });
}

bool Clients::await_writes(Instant since, Duration limit, Duration step, const SlotSet& slots) {
  const auto written = [&] {
    bool all = true;
    for (const Slot slot : slots_) {
      if (!slots.contains(slot) || world_.history.last_write(slot) > since) continue;
      all = false;
      if (Process* process = world_.process(primary(slot))) process->submit({slot, true});
    }
    return all;
  };
  return world_.run_until(written, limit, step);
}

Duration Clients::longest_outage(Duration span) {
  constexpr Duration kStep = 20ms;
  const Instant since = world_.stage.now();
  Duration longest{};
  for (Instant now = since; now < since + span; now = world_.stage.now()) {
    for (const Slot slot : slots_) {
      longest = std::max(longest, now - std::max(since, world_.history.last_write(slot)));
      if (Process* process = world_.process(primary(slot))) process->submit({slot, true});
    }
    world_.run_for(kStep);
  }
  return longest;
}

Outcome Clients::call(NodeNumber node, Command command) {
  if (world_.process(node) == nullptr) return Outcome::kRefused;
  const auto outcome = std::make_shared<std::optional<Outcome>>();
  command.reply = [outcome](Outcome reply) { *outcome = reply; };
  world_.process(node)->submit(std::move(command));
  world_.run_until([&] { return outcome->has_value(); }, 5s, 1ms);
  return outcome->value_or(Outcome::kInDoubt);
}

}  // namespace quorate::sim
