#include "sim/network.h"

namespace quorate::sim {
namespace {

std::vector<bool> as_bits(const Nodes& nodes) {
  std::vector<bool> bits;
  for (const NodeNumber node : nodes) {
    if (node >= bits.size()) bits.resize(node + 1);
    bits[node] = true;
  }
  return bits;
}

bool has(const std::vector<bool>& bits, NodeNumber node) { return node < bits.size() && bits[node]; }

}  // namespace

bool Network::Rule::covers(NodeNumber sender, NodeNumber receiver) const {
  return (has(from, sender) && has(to, receiver)) || (!one_way && has(from, receiver) && has(to, sender));
}

Network::ImpairmentId Network::impair(const Nodes& from, const Nodes& to, const Impairment& impairment,
                                      bool one_way) {
  rules_[++last_id_] = {as_bits(from), as_bits(to), impairment, one_way};
  return last_id_;
}

std::optional<Network::Passage> Network::pass(NodeNumber from, NodeNumber to, Packets kind) {
  Random& random = stage_.random;
  Passage passage{random.between(latency_ / 2, latency_)};
  if (from == to) return passage;
  for (const auto& [id, rule] : rules_) {
    const Impairment& harm = rule.impairment;
    if ((harm.packets & kind) == 0 || !rule.covers(from, to)) continue;
    if (random.chance(harm.loss)) return std::nullopt;
    passage.delay += random.between(0us, harm.delay);
    if (kind == kLinkPackets) continue;
    passage.twice = passage.twice || random.chance(harm.duplication);
    if (random.chance(harm.stragglers)) passage.delay += stage_.any_scale(10ms, 8s);
  }
  return passage;
}

}  // namespace quorate::sim
