// The nodes of a drill, and every fault that can be done to them. Each fault is noted in the timeline and
// lasts until it is undone or repair() is called. Only the thread that made the fleet may use it.
#pragma once

#include <memory>
#include <optional>

#include "drill/machine_faults.h"
#include "drill/network.h"
#include "drill/test_disk.h"
#include "drill/timeline.h"
#include "tools/local/local_cluster.h"
#include "tools/local/local_gateway.h"
#include "tools/local/ports.h"

namespace quorate::drill {

struct FleetOptions {
  tools::LocalPlan plan;
  bool network = false;  // Each node gets a host of its own. Needed for damage(), cut() and isolate().
  bool clocks = false;   // Needed for step_clocks().
  bool disks = false;    // Each node gets a disk of its own. Needed for cut_power() and the disks' faults.
  bool gateway = false;  // One runs on the clients' host.
  bool second_region = false;  // The network has as many hosts again, for make_second_region().
};

enum class Folder { kSame, kOlder, kCorrupt, kEmpty };

class Fleet {
 public:
  // Returns once the cluster serves.
  Fleet(FleetOptions options, std::uint64_t seed, Timeline& timeline)
      : Fleet(std::move(options), seed, timeline, nullptr) {}
  ~Fleet();

  // Another cluster of as many nodes on this network, with one shard fewer if there are several. It takes
  // faults of processes only.
  std::unique_ptr<Fleet> make_second_region();
  // Starts the nodes' program with these arguments on one of the hosts, which needs a network.
  pid_t start_tool(std::vector<std::string> arguments, const std::filesystem::path& log) const;

  const client::Access& access() const { return cluster_->access(); }
  const tools::LocalPlan& plan() const { return cluster_->plan(); }
  std::vector<Address> addresses() const;
  const std::optional<Address>& gateway() const { return gateway_address_; }
  std::string names(const Nodes& nodes) const;
  Nodes all() const { return first_nodes(cluster_->nodes().size()); }
  Nodes rack_of(std::size_t node) const;
  Nodes awake() const { return all() - down_ - paused_ - hung_; }

  void kill(const Nodes& nodes);
  void stop(const Nodes& nodes, int signal);  // Waits until they have ended.
  void start(const Nodes& nodes, Folder folder = Folder::kSame);
  void back_up(const Nodes& nodes);  // What Folder::kOlder goes back to. Every node is backed up at first.
  void pause(const Nodes& nodes);
  void resume(const Nodes& nodes);
  void stutter(std::size_t node, Duration stopped, Duration running);  // Pauses and resumes it by turns.
  void hang(std::size_t node);  // Stops only the thread that serves clients.

  // `victims` are those whose shards may suffer from it.
  void damage(const Damage& damage, const Nodes& victims);
  void mute(const Nodes& nodes) { damage({.from = nodes, .to = all() - nodes, .loss = 1}, nodes); }
  void deafen(const Nodes& nodes, bool datagrams_only = false) {
    damage({all() - nodes, nodes, datagrams_only, 1}, nodes);
  }
  void cut(const Nodes& victims, const Nodes& others, bool datagrams_only = false);  // Both ways.
  void isolate(const Nodes& nodes) { cut(nodes, all() - nodes); }
  void damage_between_regions(Damage damage);  // Both ways, whatever hosts it names.
  void repair_network();

  // Kills the nodes, and drops what they had not synced. A reboot also empties shared memory.
  void cut_power(const Nodes& nodes, bool rings_survive = false);
  void slow_disks(const Nodes& nodes, Duration flush_time);
  void fill_disks(const Nodes& nodes);
  void break_disks(const Nodes& nodes);  // Every write fails. Repairing that takes a reboot.
  void step_clocks(const Nodes& nodes, Duration offset);
  Duration largest_clock_step() const { return largest_clock_step_; }

  // Undoes every fault. Nodes that are down start with the folders they have.
  void repair();
  // As an operator would, but only once for each time that a folder was spoiled. Any other report of damage
  // stays a problem.
  void remove_damaged_files();

  // Reports a violation for each node that has ended by itself. False if there was one.
  bool check_alive();

  // The nodes that faults have been aimed at since the last call.
  Nodes take_touched() { return std::exchange(touched_, {}); }
  void touch(const Nodes& nodes) { touched_ = touched_ | nodes; }

 private:
  Fleet(FleetOptions options, std::uint64_t seed, Timeline& timeline, const Fleet* first_region);

  tools::LocalNode& node(std::size_t index) const { return cluster_->nodes().at(index); }
  void launch(std::size_t index);
  void send(const Nodes& nodes, int signal);
  void tell_to_end(const Nodes& nodes, int signal);
  void interrupt_needed(const Nodes& nodes);
  void await_end(const Nodes& nodes);
  void unhang();

  Timeline& timeline_;
  Random random_;
  std::optional<tools::PortReservation> ports_;
  std::shared_ptr<Network> network_;
  std::size_t first_host_ = 0;
  std::vector<std::unique_ptr<TestDisk>> disks_;
  std::unique_ptr<tools::LocalCluster> cluster_;
  std::optional<Address> gateway_address_;
  std::optional<tools::LocalGateway> gateway_;
  std::vector<std::shared_ptr<MachineFaults>> machines_;
  Nodes down_, paused_, hung_, touched_;
  std::multiset<std::size_t> spoilings_;  // A node for each harm to its folder that it has yet to report.
  std::vector<std::jthread> stutters_;
  bool network_damaged_ = false;
  bool machines_damaged_ = false;
  Duration largest_clock_step_ = 0ms;
};

}  // namespace quorate::drill
