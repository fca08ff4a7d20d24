// Which packets get from one machine to another, and when.
#pragma once

#include <map>
#include <optional>
#include <vector>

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
};

class Network {
 public:
  using ImpairmentId = unsigned;

  Network(Stage& stage, Duration latency) : stage_(stage), latency_(latency) {}

  // Covers packets from any of `from` to any of `to`, and those that go back unless `one_way` is set.
  ImpairmentId impair(const Nodes& from, const Nodes& to, const Impairment& impairment, bool one_way = false);
  void mend(ImpairmentId id) { rules_.erase(id); }
  void mend_all() { rules_.clear(); }

  struct Passage {
    Duration delay;
    bool twice = false;
  };
  // The fate of one packet. Empty if it is lost.
  std::optional<Passage> pass(NodeNumber from, NodeNumber to, Packets kind);

 private:
  struct Rule {
    std::vector<bool> from;
    std::vector<bool> to;
    Impairment impairment;
    bool one_way = false;

    bool covers(NodeNumber sender, NodeNumber receiver) const;
  };

  Stage& stage_;
  Duration latency_;
  std::map<ImpairmentId, Rule> rules_;
  ImpairmentId last_id_ = 0;
};

}  // namespace quorate::sim
