// Datagrams, as a seated node of a running cluster receives them once they are authenticated.
#include <map>

#include "fuzz/target.h"
#include "sim/operator.h"
#include "sim/words.h"

namespace quorate::fuzz {
namespace {

// Two nodes share each host, and the roll counts as large, so that couriers and juries are at work too.
const sim::Plan kPlan{
    .shards = 1, .spares = 1, .racks = 2, .nodes_per_host = 2, .cluster = {.large_roll = 0}};

void receive(std::string_view input) {
  sim::World world(kPlan, sim::Detail::kSilent);
  sim::create_cluster(world);
  try {
    for (const std::string_view datagram : parts_of(input)) {
      for (const sim::NodeNumber node : world.all()) {
        world.process(node)->receive(world.machine((node + 1) % world.size()).address, std::string(datagram));
      }
      world.run_for(10ms);
    }
    world.run_for(300ms);
  } catch (const sim::Violation& violation) {
    // A peer that holds the secret and lies can break the promises, but must not end the process.
    if (violation.kind.starts_with("broken invariant")) throw;
  }
}

// One datagram of each kind that a failover, a hand-over, a drain and a restart produce.
std::vector<std::string> seeds() {
  sim::World world(kPlan, sim::Detail::kSilent);
  std::map<std::size_t, std::string> by_kind;
  world.filter = [&](sim::NodeNumber, sim::NodeNumber, std::string_view bytes) {
    by_kind.try_emplace(sim::message_in(bytes).index(), bytes);
    return true;
  };
  sim::create_cluster(world);
  sim::ask(world, world.members(ShardId()).back(), "FAILOVER");
  const sim::NodeNumber primary = world.members(ShardId()).front();
  world.kill(primary);
  world.run_for(10s);
  world.start(primary);
  world.run_for(3s);
  sim::ask(world, primary, "DRAIN", R"({"rack": "r1"})");
  world.run_for(3s);
  // The rest, with empty fields behind a sound header.
  const auto add_empty = [&, sample = by_kind.begin()->second](const cluster::Message& message) {
    const std::string header = sample.substr(0, sample.size() - encoded(sim::message_in(sample)).size());
    by_kind.try_emplace(message.index(), header + encoded(message));
  };
  [&]<typename... Kinds>(const std::variant<Kinds...>&) { (add_empty(Kinds{}), ...); }(cluster::Message{});
  std::vector<std::string> found;
  for (const auto& [kind, datagram] : by_kind) found.push_back(datagram);
  return found;
}

}  // namespace

const Target kDatagrams{receive, seeds};

}  // namespace quorate::fuzz
