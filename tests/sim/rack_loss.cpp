#include "sim/rack_loss.h"

#include "sim/bus_meter.h"
#include "sim/clients.h"
#include "sim/operator.h"
#include "sim/words.h"

namespace quorate::sim {
namespace {

constexpr unsigned kHosts = 35;
constexpr Duration kPatience = 10s;
constexpr Duration kAfterwards = 3s;
constexpr Duration kRow = 250ms;

Plan plan_for(const RackLoss& setting) {
  const unsigned spread = (setting.nodes + kHosts - 1) / kHosts;
  return {.seed = setting.seed,
          .shards = setting.nodes / 3,
          .racks = setting.zone ? 9U : 7U,
          .zones = setting.zone ? 3U : 0U,
          .nodes_per_host = setting.nodes_per_host > 0 ? setting.nodes_per_host : spread,
          .keys_per_shard = 1,
          .command_gap = 20ms,
          .latency = setting.latency};
}

class Observer {
 public:
  Observer(const RackLoss& setting, Detail detail) : world_(plan_for(setting), detail), clients_(world_) {
    create_cluster(world_);
    world_.network.limit(setting.capacity);
    std::map<unsigned, Nodes> hosts;
    for (const NodeNumber node : world_.all()) hosts[world_.machine(node).host].push_back(node);
    for (const auto& [number, nodes] : hosts) {
      if (setting.cores_per_host > 0) cores_.push_back(&world_.share_cores(nodes, setting.cores_per_host));
    }
    for (unsigned zone = 0; zone < world_.plan.zones; ++zone)
      world_.network.impair(domain(zone), world_.all_but(domain(zone)), {.loss = 0, .least_delay = 1ms},
                            true);
    clients_.start();
    world_.run_for(3s);
  }

  Aftermath lose_a_rack(Loss loss, Duration stagger, Duration watch_return) {
    const Nodes rack = domain(0);
    const auto before = world_.records.newest();
    const unsigned take_overs = world_.events("take-over");
    const unsigned renewals = world_.events("renewal");
    world_.network.take_totals();
    take_work();
    world_.filter = [this](NodeNumber, NodeNumber, std::string_view bytes) {
      Kind& kind = kinds_[kind_of(bytes)];
      if (kind.sent++ == 0) kind.name = words(message_in(bytes));
      return true;
    };
    const BusMeter meter(world_);
    lost_at_ = world_.stage.now();
    suspicions_before_ = world_.events("suspect");
    result_.timeline =
        "     s  shards down  suspicions  datagrams  link packets  overflowed  longest wait  wake-ups  core "
        "ms\n";
    world_.stage.after(kRow, [this] { add_row(); });
    const bool recovered = stagger > 0s ? cut_host_by_host(rack, stagger) : lose_at_once(rack, loss);
    if (recovered) world_.run_for(kAfterwards);

    result_.shards_down = shards_down();
    result_.take_overs = world_.events("take-over") - take_overs;
    result_.renewals = world_.events("renewal") - renewals;
    result_.returns = world_.events("node-back");
    result_.peak_bus_bytes = meter.peak();
    count_victims(before);
    list_kinds();
    Aftermath result = result_;
    if (watch_return > 0s) regain(rack, loss, watch_return, result);
    return result;
  }

 private:
  struct Kind {
    std::string name;
    std::uint64_t sent = 0;
  };

  // A zone, or else a rack.
  unsigned domain_of(NodeNumber node) const {
    return world_.machine(node).rack % (world_.plan.zones > 0 ? world_.plan.zones : world_.plan.racks);
  }
  Nodes domain(unsigned number) const {
    return world_.nodes([&](NodeNumber node) { return domain_of(node) == number; });
  }

  bool lose_at_once(const Nodes& rack, Loss loss) {
    world_.lose(rack, loss);
    const bool recovered = clients_.await_writes(lost_at_, kPatience, 5ms);
    result_.outage = world_.stage.now() - lost_at_;
    return recovered;
  }

  // Shards stop at different times, so the outage is the longest gap between the writes of any one.
  bool cut_host_by_host(const Nodes& rack, Duration stagger) {
    cut_off_gradually(world_, rack, stagger);
    result_.outage = clients_.longest_outage(stagger + 1500ms);
    return true;
  }

  void regain(const Nodes& rack, Loss loss, Duration lasting, Aftermath& result) {
    const unsigned evictions = world_.events("evict");
    world_.regain(rack, loss);
    for (const Instant end = world_.stage.now() + lasting; world_.stage.now() < end;) {
      const Instant since = world_.stage.now();
      clients_.await_writes(since, kPatience, 5ms);
      result.return_stall = std::max(result.return_stall, world_.stage.now() - since);
    }
    result.return_evictions = world_.events("evict") - evictions;
  }

  unsigned shards_down() {
    return static_cast<unsigned>(std::ranges::count_if(
        clients_.slots(), [&](Slot slot) { return world_.history.last_write(slot) <= lost_at_; }));
  }

  Cores::Totals take_work() {
    Cores::Totals sum;
    for (Cores* cores : cores_) {
      const Cores::Totals more = cores->take_totals();
      sum = {sum.wake_ups + more.wake_ups, sum.used + more.used};
    }
    return sum;
  }

  void add_row() {
    const Cores::Totals work = take_work();
    const Network::Totals row = world_.network.take_totals();
    const unsigned suspicions = world_.events("suspect") - suspicions_before_ - result_.suspicions;
    result_.timeline += fmt::format("{:6.2f} {:12} {:11} {:10} {:13} {:11} {:10} ms {:9} {:8}\n",
                                    seconds(world_.stage.now() - lost_at_), shards_down(), suspicions,
                                    row.datagrams, row.link_packets, row.overflowed,
                                    to_millis(row.longest_wait), work.wake_ups, to_millis(work.used));
    result_.suspicions += suspicions;
    Network::Totals& sum = result_.packets;
    sum = {sum.datagrams + row.datagrams, sum.link_packets + row.link_packets,
           sum.overflowed + row.overflowed, std::max(sum.longest_wait, row.longest_wait)};
    world_.stage.after(kRow, [this] { add_row(); });
  }

  void count_victims(const std::map<ShardId, cluster::Record>& before) {
    const auto in_rack = [&](NodeNumber node) { return domain_of(node) == 0; };
    for (const auto& [shard, record] : before) {
      if (in_rack(world_.number_of(record.primary().node))) ++result_.primaries_lost;
      for (const cluster::Member& member : record.in_sync) {
        const NodeNumber node = world_.number_of(member.node);
        if (!in_rack(node) && world_.records.ever_dropped(record, member.copy)) ++result_.harmed;
      }
    }
  }

  void list_kinds() {
    result_.timeline += "datagrams by kind:";
    for (const auto& [index, kind] : kinds_) {
      result_.timeline += fmt::format(" {} {},", kind.name.substr(0, kind.name.find(' ')), kind.sent);
    }
    result_.timeline.back() = '\n';
  }

  World world_;
  Clients clients_;
  std::vector<Cores*> cores_;
  Instant lost_at_;
  unsigned suspicions_before_ = 0;
  std::map<std::size_t, Kind> kinds_;
  Aftermath result_;
};

}  // namespace

void cut_off_gradually(World& world, const Nodes& nodes, Duration stagger) {
  std::map<unsigned, Nodes> hosts;
  for (const NodeNumber node : world.all_but(nodes)) hosts[world.machine(node).host].push_back(node);
  // As on real machines, where each host gets its firewall rule in turn: most at once, and the last few late.
  for (const auto& [number, host] : hosts) {
    const Duration delay =
        world.stage.random.between(0us, world.stage.random.chance(0.15) ? stagger : stagger / 5);
    world.stage.after(delay, [&world, nodes, host] { world.network.impair(nodes, host, {}); });
  }
}

std::string Aftermath::summary() const {
  return fmt::format(
      "worst outage {:.3f} s{}; {} take-overs for {} primaries, {} renewals, {} suspicions, {} live copies "
      "dropped; {} datagrams and {} link packets, of which {} overflowed; peak bus {} KB/s{}",
      seconds(outage), shards_down > 0 ? fmt::format(" and {} shards are STILL DOWN", shards_down) : "",
      take_overs, primaries_lost, renewals, suspicions, harmed, packets.datagrams, packets.link_packets,
      packets.overflowed, peak_bus_bytes / 1000,
      return_stall > 0s ? fmt::format("; its return stalled a shard for {} ms, with {} evictions",
                                      to_millis(return_stall), return_evictions)
                        : "");
}

Aftermath lose_a_rack(const RackLoss& setting, Detail detail) {
  return Observer(setting, detail).lose_a_rack(setting.loss, setting.stagger, setting.watch_return);
}

}  // namespace quorate::sim
