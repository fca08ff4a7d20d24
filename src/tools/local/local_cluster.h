// A cluster of node processes on this machine, kept in one folder:
//   nodes.json      each node's id, host, port, rack, pid and dir, and any zone
//   launch.json     what is needed to start them again
//   node-PORT/      a node's folder
//   node-PORT.log   its standard error
// Every method throws std::runtime_error with a message for the user.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "client/access.h"

namespace quorate::tools {

struct LocalPlan {
  std::filesystem::path dir;
  unsigned shards = 3;
  unsigned replicas = 2;
  unsigned racks = 3;  // In each zone.
  unsigned zones = 0;
  unsigned spares = 0;
  std::uint16_t port = 7000;          // Of the first node.
  std::vector<std::string> settings;  // NAME=VALUE, given to every node as --NAME VALUE.
  std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe");  // Not saved.

  unsigned nodes() const { return shards * (replicas + 1) + spares; }
};

struct LocalNode {
  std::string id;  // Empty until it has answered.
  Address address;
  std::string rack;  // With its zone, also its host label.
  std::string zone;
  std::filesystem::path dir;
  pid_t pid = 0;
  std::vector<std::string> settings;  // Its own, which override the plan's.
  std::vector<std::string> wrapper;   // A command that execs the node, such as nsenter or env. Not saved.

  std::filesystem::path log() const { return dir.string() + ".log"; }
};

class LocalCluster {
 public:
  // Lays out a new cluster on loopback and starts nothing. Change nodes() first to put them elsewhere.
  explicit LocalCluster(LocalPlan plan);
  // Loads the cluster that was formed in `dir`, and finds those of its nodes that run.
  static LocalCluster open(const std::filesystem::path& dir);
  static bool exists(const std::filesystem::path& dir);

  // Starts every node that is not running, forms the cluster if it is new, and waits until every slot is
  // served.
  void up(Duration timeout = 60s);
  // Stops every node cleanly and changes no record.
  void down();

  void start(LocalNode& node);                          // Returns at once.
  void await(LocalNode& node, Duration timeout = 30s);  // Until it answers; also learns its id.
  void kill(LocalNode& node);                           // SIGKILL, and waits until it is gone.
  static bool running(LocalNode& node);                 // Clears the pid of a node that has ended.
  void find_processes();                                // Takes over nodes that someone else started.
  void save() const;

  // Nodes started from now on outlive this process. By default they die with the thread that started them.
  void detach() { tied_ = false; }

  bool formed() const { return formed_; }
  LocalPlan& plan() { return plan_; }
  std::vector<LocalNode>& nodes() { return nodes_; }
  const client::Access& access() const { return access_; }  // From the plan's settings, else the environment.

 private:
  LocalCluster(LocalPlan plan, std::vector<LocalNode> nodes, bool formed);

  LocalPlan plan_;
  std::vector<LocalNode> nodes_;
  client::Access access_;
  bool formed_;
  bool tied_ = true;
};

}  // namespace quorate::tools
