// Which packets get from one machine to another, and when.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "sim/plan.h"
#include "sim/stage.h"

namespace quorate::sim {

using Nodes = std::vector<NodeNumber>;

// A set of kinds of packet. Each kind of cluster::Message has the bit of its index.
using Packets = std::uint64_t;
inline constexpr Packets kLinkPackets = 1ULL << 63;
inline constexpr Packets kDatagrams = ~kLinkPackets;

// What happens to packets on the paths that an impairment covers.
struct Impairment {
  Packets packets = kLinkPackets | kDatagrams;
  double loss = 1;
  double duplication = 0;
  Duration delay{};       // Up to this much more for each, which reorders datagrams.
  double stragglers = 0;  // The share of datagrams that take up to several seconds.
  Duration least_delay{};
  std::size_t larger_than = 0;       // Smaller packets are spared.
  Duration flap{};                   // If set, it comes and goes, each for this long.
  std::size_t bytes_per_second = 0;  // If set, packets queue for their turn, and a full queue drops them.
};

// What each host can send, and also receive. The nodes of a host share it, and packets among them are free.
struct Capacity {
  unsigned packets_per_second = 0;  // Zero is no limit.
  unsigned queue = 10'000;          // A packet that finds this many waiting is dropped.
};

class Network {
 public:
  using ImpairmentId = unsigned;

  Network(Stage& stage, const Plan& plan);

  void limit(Capacity capacity);
  struct Totals {
    std::uint64_t datagrams = 0;
    std::uint64_t link_packets = 0;
    std::uint64_t overflowed = 0;
    Duration longest_wait{};
  };
  // Since the last call.
  Totals take_totals() { return std::exchange(totals_, {}); }

  // Covers packets from any of `from` to any of `to`, and those that go back unless `one_way` is set.
  ImpairmentId impair(const Nodes& from, const Nodes& to, const Impairment& impairment, bool one_way = false);
  void mend(ImpairmentId id) { rules_.erase(id); }
  void mend_all() { rules_.clear(); }

  struct Passage {
    Duration delay;
    bool twice = false;
    std::size_t bytes = SIZE_MAX;  // The most of a stream that it carries.
  };
  Duration first_retransmit() const { return plan_.first_retransmit; }
  // The fate of one packet. Empty if it is lost.
  std::optional<Passage> pass(NodeNumber from, NodeNumber to, Packets kind, std::size_t bytes = 0);

  // How long the pieces of a full copy are held up, as if the shard were a large one.
  Duration copy_time{};

 private:
  struct Rule {
    std::vector<bool> from;
    std::vector<bool> to;
    Impairment impairment;
    bool one_way = false;
    Instant since;
    std::array<Instant, 2> queue_empty_at{};  // For each direction.

    bool covers(NodeNumber sender, NodeNumber receiver) const;
  };

  // Each holds the time at which that queue of the host will be empty.
  struct Queues {
    std::chrono::nanoseconds out{};
    std::chrono::nanoseconds in{};
  };

  // How long a packet waits in the queue. Empty if the queue is full.
  std::optional<Duration> join(std::chrono::nanoseconds& empty_at);
  std::optional<Duration> queue_up(NodeNumber from, NodeNumber to);

  Stage& stage_;
  const Plan& plan_;
  Capacity capacity_;
  std::vector<Queues> hosts_;
  Totals totals_;
  std::map<ImpairmentId, Rule> rules_;
  ImpairmentId last_id_ = 0;
};

}  // namespace quorate::sim
