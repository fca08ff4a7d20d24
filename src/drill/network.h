// A private network of test hosts that can be damaged at will. Each host is a network namespace whose only
// link is a tun device, and one thread relays packets between the devices. Nothing leaves the process.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/random.h"
#include "base/time.h"
#include "drill/nodes.h"
#include "os/fd.h"

namespace quorate::drill {

// What happens to packets from some hosts to others. Clients' packets are never touched.
struct Damage {
  Nodes from;
  Nodes to;
  bool datagrams_only = false;
  double loss = 0;
  double duplication = 0;
  Duration delay = 0ms;
  Duration jitter = 0ms;  // Reorders packets too.
  bool streams_only = false;
  std::size_t larger_than = 0;       // Smaller packets are spared.
  Duration flap = 0ms;               // If set, the damage comes and goes, each for this long.
  std::size_t bytes_per_second = 0;  // If set, packets queue for their turn, and a full queue drops them.
};

class Network {
 public:
  // Needs root. The calling thread, and those that it starts later, move to a further host: the clients'.
  Network(std::size_t hosts, std::uint64_t seed);

  static std::string address(std::size_t host);

  // Sockets and processes that `action` makes belong to that host.
  void on_host(std::size_t host, const std::function<void()>& action) const;

  void add(Damage damage);
  void repair();

 private:
  struct Host {
    os::Fd space;
    os::Fd device;
  };
  struct Harm {
    Damage damage;
    Instant since;
    Instant queue_empty_at{};
  };
  struct Packet {
    std::size_t to;
    std::string bytes;
  };

  static Host enter_new_host(std::size_t number);
  void relay(const std::stop_token& stop);
  void route(std::size_t from, std::string_view packet);

  std::vector<Host> hosts_;  // The clients' is last.
  std::mutex mutex_;
  std::vector<Harm> harms_;                   // Under mutex_.
  Random random_;                             // The relay's.
  std::multimap<Instant, Packet> in_flight_;  // The relay's.
  std::jthread thread_;
};

}  // namespace quorate::drill
