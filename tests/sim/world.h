// A fleet of simulated machines, the network between them, and the checks that watch their every step.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string_view>

#include "sim/history.h"
#include "sim/machine.h"
#include "sim/network.h"
#include "sim/plan.h"
#include "sim/process.h"
#include "sim/records.h"

namespace quorate::sim {

enum class Loss { kKill, kPowerCut, kPause, kPartition };

class World {
 public:
  enum class Damage { kOlder, kCorrupt, kEmpty, kNoTable };

  static constexpr unsigned kSeeds = 3;  // The first nodes are the seeds of all.

  // Starts every node, in no cluster yet.
  World(const Plan& plan, Detail detail);

  // ---- Time ----

  void run_for(Duration duration) { stage.run_to(stage.now() + duration); }
  // Returns false if `limit` passes first.
  bool run_until(const std::function<bool()>& done, Duration limit, Duration step = 10ms);

  // ---- Machines. Each call does nothing to a node for which it makes no sense. ----

  void start(NodeNumber node);
  void kill(NodeNumber node);
  void cut_power(NodeNumber node, bool rings_left = false);
  // The nodes are lost until `regain`.
  void lose(const Nodes& nodes, Loss loss);
  void regain(const Nodes& nodes, Loss loss);
  void back_up(NodeNumber node);
  void discard_backups();
  // For a node that is down.
  void damage(NodeNumber node, Damage damage);
  void lose_map(NodeNumber node) {
    machines_[node].folder.agent_files.map.reset();
    machines_[node].spoiled_runs = machines_[node].past_runs.size();
  }
  // What copying a stopped node's folder to a new disk does, and what `chown -R` does.
  void move_folder(NodeNumber node) { machines_[node].folder.seal.match = cluster::FoundSeal::Match::kNo; }
  void touch_folder(NodeNumber node);
  void spoil_last_write(NodeNumber node);  // The one block that its backup lacks.
  void put_log_back(NodeNumber node);      // In place, and nothing else.
  // While it is down: its disk moves to a host with that shared memory. Returns what the former host keeps.
  HostMemory change_host(NodeNumber node, HostMemory memory = {});
  void set_wall_error(NodeNumber node, Duration error) { machines_[node].wall_error = error; }
  void move_to_rack(NodeNumber node, unsigned rack) { machines_[node].rack = rack; }  // While it is down.
  void change_address(NodeNumber node);
  void add_seed(NodeNumber node, NodeNumber seed) { machines_[node].further_seed = machines_[seed].address; }
  void set_zone(NodeNumber node, std::string zone) { machines_[node].zone = std::move(zone); }
  void install(NodeNumber node, ProtocolLevel level) { machines_[node].highest_level = level; }
  // Changes the node's setting.
  void ask_for(NodeNumber node, replication::AckAfter rule);
  bool always_synced() const {
    return plan.replication.ack_after == replication::AckAfter::kDisk && !asked_for_memory_;
  }
  void set_disk(NodeNumber node, DiskTrouble trouble, Duration sync_time);
  // From now on the threads of these nodes share that many cores, and are charged for each wake-up.
  Cores& share_cores(const Nodes& nodes, unsigned count);
  // From the node's next start.
  void set_disk_size(NodeNumber node, std::uint64_t bytes) { machines_[node].folder.volume.capacity = bytes; }

  bool each_shard_runs() const;  // It has an in-sync copy that has not ended.
  unsigned size() const { return static_cast<unsigned>(machines_.size()); }
  const Machine& machine(NodeNumber node) const { return machines_[node]; }
  Process* process(NodeNumber node) const { return machines_[node].process; }
  NodeNumber number_of(const NodeId& id) const { return numbers_.at(id); }
  const std::map<NodeId, NodeNumber>& numbers() const { return numbers_; }  // Of every folder so far.
  Nodes nodes(const std::function<bool(NodeNumber)>& wanted) const;
  Nodes all() const;
  Nodes all_but(const Nodes& some) const;
  Nodes rack(unsigned rack) const;
  // How many rolled-back disks S13 requires a cold start of these seats to outvote.
  unsigned due_margin(const std::vector<cluster::Seat>& seats) const;
  // By the newest chosen record, the primary first.
  Nodes members(ShardId shard) const;
  // The copy's process, if the copy is still alive in it.
  Process* holder(const cluster::Member& member) const;

  // ---- Watching ----

  // Called when a node logs an event of that kind, or reaches "save", "hold", "rebuilding" and the like. It
  // must put off whatever it does, with Stage::after.
  std::function<void(std::string_view moment, NodeNumber node)> on_moment;
  // Returning false drops the datagram.
  std::function<bool(NodeNumber from, NodeNumber to, std::string_view bytes)> filter;
  // How often any node has logged an event of that kind.
  unsigned events(const std::string& kind) { return events_[kind]; }
  // The last that any node logged, with the stage's time.
  const std::pair<Instant, std::string>& last_event() const { return last_event_; }
  std::uint64_t bus_bytes_sent(NodeNumber node) const { return bus_bytes_[node]; }

  // Around each random fault that can keep a running node from being heard.
  void begin_hiding() { ++hiding_faults_; }
  void end_hiding() {
    --hiding_faults_;
    hiding_ended_ = stage.now();
  }

  // ---- For processes ----

  std::vector<Address> seeds_of(NodeNumber node) const;
  void send(Process& from, cluster::Datagram datagram);
  void knock(Process& from, const Address& to);
  Socket& new_socket(NodeNumber node);
  void dial(Socket& socket, const Address& to);
  void exited(NodeNumber node);
  void reach(std::string_view moment, NodeNumber node);
  void logged(NodeNumber node, const cluster::Event& event);
  void chosen(NodeNumber node, const cluster::Record& record);
  void holds_roll(NodeNumber node, const cluster::Map& map);
  void reported(NodeNumber node, const replication::Report& report);
  // A primary has released the replies of commands that ran up to there.
  void answered(Tenure tenure, Offset end);
  struct Origin {
    NodeNumber node;
    ShardId shard;
    Position position;
    unsigned min_copies;
  };
  void wrote(WriteId write, const Origin& origin) { origins_[write] = origin; }
  void received(NodeNumber node, const replication::Status& status);
  // A primary is about to show the write for the first time.
  void check_copies_had(WriteId write, const replication::View& view);

  const Plan plan;
  Stage stage;
  Network network;
  History history;
  Records records;

 private:
  void check_copies_hold(ShardId shard);
  void check_nothing_is_forgotten(const cluster::Roll& roll);
  bool was_hiding_since_restart(const cluster::Roll& roll) const;
  bool is_witnessed(const Machine& machine) const;
  void new_folder(Machine& machine);
  void end_process(Machine& machine);
  // Null if the address is no longer anyone's.
  Machine* at(const Address& address);
  void deliver(Process& from, const Address& source, cluster::Datagram datagram);

  std::vector<Machine> machines_;
  std::vector<NodeNumber> by_port_;
  std::map<NodeId, NodeNumber> numbers_;
  std::map<std::string, unsigned> events_;
  std::pair<Instant, std::string> last_event_;
  std::map<Tenure, Offset> answered_;
  std::map<RunId, Instant> ended_at_;
  unsigned hiding_faults_ = 0;  // In force now.
  Instant hiding_ended_{};
  std::uint64_t driver_died_in_ = 0;  // The last roll whose renewal lost its driver.
  std::set<Epoch> forgotten_;         // Chosen records that some later roll has lacked.
  std::unordered_map<WriteId, Origin> origins_;
  std::map<ShardId, std::map<NodeNumber, Position>> received_;  // The furthest that each node has followed.
  std::vector<std::uint64_t> bus_bytes_;
  std::deque<Cores> cores_;
  std::deque<Socket> sockets_;
  std::deque<Process> processes_;
  bool asked_for_memory_ = false;
};

}  // namespace quorate::sim
