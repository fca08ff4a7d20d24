#include "sim/requests/fleet.h"

#include "keyspace/hashing.h"
#include "sim/health.h"
#include "sim/operator.h"

namespace {

quorate::Random seeded_entropy(1);

}  // namespace

// The linker puts this in the place of getentropy(), from which a snapshot names its stage.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" int __wrap_getentropy(void* bytes, std::size_t size) {
  std::generate_n(static_cast<unsigned char*>(bytes), size, std::ref(seeded_entropy));
  return 0;
}

namespace quorate::sim::requests {

using gateways::Wire;

Fleet::Fleet(std::uint64_t seed, Detail detail) : world(plan_for(seed), detail) { create_cluster(world); }

Plan Fleet::plan_for(std::uint64_t seed) {
  keyspace::seed_tables("simulated");
  seeded_entropy = Random(seed);
  Random random(seed);
  Plan plan{.seed = seed, .shards = 2, .spares = random.chance(0.5) ? 3U : 0U};
  plan.latency = Stage::any_scale(random, 50us, 2ms);
  plan.thread_lag = Stage::any_scale(random, 10us, 1ms);
  plan.queue_stall = random.chance(0.5) ? 0us : Stage::any_scale(random, 1ms, 300ms);
  plan.make_tenant = [this](Tenant::Home home) {
    auto node = std::make_unique<Node>(home, is_full_);
    nodes_[home.node] = node.get();
    return node;
  };
  return plan;
}

void Fleet::dial(Wire& from, const Address& to) {
  Wire& wire = wires_.emplace_back(stage, world.plan.latency, [] {});
  Wire::join(from, wire);
  const Nodes there = world.nodes([&](NodeNumber node) { return world.machine(node).address == to; });
  !there.empty() && world.process(there.front()) != nullptr ? nodes_.at(there.front())->accept(wire)
                                                            : wire.reset();
}

Wire& Fleet::connect(NodeNumber node) {
  Wire& wire = wires_.emplace_back(stage, world.plan.latency, [] {});
  dial(wire, world.machine(node).address);
  return wire;
}

std::vector<Address> Fleet::addresses() const {
  std::vector<Address> addresses;
  for (const NodeNumber node : world.all()) addresses.push_back(world.machine(node).address);
  return addresses;
}

Nodes Fleet::claimants_of(Slot slot) const {
  return world.nodes([&](NodeNumber node) {
    if (world.process(node) == nullptr) return false;
    const replication::ShardCopy& replica = world.process(node)->data().replica();
    return replica.leading() && replica.view()->slots.contains(slot);
  });
}

void Fleet::request(NodeNumber node, const std::string& verb, const std::string& json) {
  if (Process* const process = world.process(node)) process->request(verb, json, nullptr);
}

void Fleet::strike() {
  Random& random = stage.random;
  const Nodes claimants = claimants_of(static_cast<Slot>(random.below(kSlotCount)));
  const NodeNumber victim = stage.pick(claimants.empty() || random.chance(0.3) ? world.all() : claimants);
  const Duration length = random.chance(0.5) ? stage.any_scale(20ms, 5s) : random.between(1s, 5s);
  faults_end_ = std::max(faults_end_, stage.now() + length);
  const std::uint64_t draw = random.below(10);
  stage.trace(Detail::kSteps, victim, "fault {} for {} s", draw, seconds(length));
  if (draw < 6) {
    if (!lost_.insert(victim).second) return;
    const Loss loss = stage.pick(
        std::array{Loss::kKill, Loss::kPowerCut, Loss::kPause, Loss::kPartition, Loss::kPartition});
    world.lose({victim}, loss);
    // With a slow clock, a primary that is cut off goes on serving long after it has been replaced.
    if (loss == Loss::kPartition && random.chance(0.6)) {
      world.process(victim)->set_clock_rate(10);
      stage.after(length, [process = world.process(victim)] { process->set_clock_rate(100); });
    }
    stage.after(length, [this, victim, loss] {
      world.regain({victim}, loss);
      lost_.erase(victim);
    });
  } else if (draw < 8) {
    request(stage.pick(world.all()), "FAILOVER", "");
  } else if (draw == 8) {
    request(victim, "RESHARD", fmt::format(R"({{"shards": {}, "confirm": true}})", 1 + random.below(3)));
  } else {
    is_full_ = true;
    stage.after(length / 4, [this] { is_full_ = false; });
  }
}

void Fleet::heal() {
  stage.run_to(std::max(faults_end_, stage.now()) + 1ms);
  if (!world.run_until([&] { return !weakness(world); }, 120s, 100ms)) throw weakness(world).value();
}

resp::Reply Fleet::read(const std::vector<std::string>& command) {
  static const std::vector<std::string> no_keys;
  for (const Instant limit = stage.now() + 30s; stage.now() < limit; world.run_for(20ms)) {
    const Nodes claimants = claimants_of(key_slot(command.at(1)));
    if (claimants.empty()) continue;
    Wire& wire = connect(stage.pick(claimants));
    gateways::Application& reader = readers_.emplace_back(stage, reads_, 0, wire, no_keys);
    reader.stop();
    const gateways::Operation& read = reader.send(command);
    world.run_until([&] { return !reader.waiting(); }, 5s, 1ms);
    reader.hang_up();
    if (read.answered_at != kNever && !read.reply.is_error()) return read.reply;
  }
  throw Violation{"a key cannot be read at the end", command.at(1)};
}

}  // namespace quorate::sim::requests
