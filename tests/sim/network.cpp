#include "sim/network.h"

namespace quorate::sim {
namespace {

constexpr std::size_t kHeaderBytes = 50;
constexpr std::size_t kPacketBytes = 1450;
constexpr Duration kLongestQueue = 200ms;  // Before a capped link.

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

Network::Network(Stage& stage, const Plan& plan) : stage_(stage), plan_(plan) {}

void Network::limit(Capacity capacity) {
  capacity_ = capacity;
  hosts_.assign(plan_.nodes() + plan_.racks, {});
}

std::optional<Duration> Network::join(std::chrono::nanoseconds& empty_at) {
  const std::chrono::nanoseconds now = stage_.now().time_since_epoch();
  const auto each = std::chrono::nanoseconds(1s) / capacity_.packets_per_second;
  const auto wait = std::max(empty_at, now) - now;
  if (wait >= each * capacity_.queue) return std::nullopt;
  empty_at = now + wait + each;
  return std::chrono::duration_cast<Duration>(wait);
}

// A packet takes its place in both queues when it is sent, which keeps each of them first in, first out.
std::optional<Duration> Network::queue_up(NodeNumber from, NodeNumber to) {
  if (capacity_.packets_per_second == 0) return 0us;
  const std::optional<Duration> out = join(hosts_[plan_.host_of(from)].out);
  const std::optional<Duration> in = out ? join(hosts_[plan_.host_of(to)].in) : std::nullopt;
  if (!in) {
    ++totals_.overflowed;
    return std::nullopt;
  }
  totals_.longest_wait = std::max(totals_.longest_wait, *out + *in);
  return *out + *in;
}

bool Network::Rule::covers(NodeNumber sender, NodeNumber receiver) const {
  return (has(from, sender) && has(to, receiver)) || (!one_way && has(from, receiver) && has(to, sender));
}

Network::ImpairmentId Network::impair(const Nodes& from, const Nodes& to, const Impairment& impairment,
                                      bool one_way) {
  rules_[++last_id_] = {as_bits(from), as_bits(to), impairment, one_way, stage_.now()};
  return last_id_;
}

std::optional<Network::Passage> Network::pass(NodeNumber from, NodeNumber to, Packets kind,
                                              std::size_t bytes) {
  Random& random = stage_.random;
  Passage passage{random.between(plan_.latency / 2, plan_.latency)};
  if (from == to) return passage;
  if (capacity_.packets_per_second > 0 && plan_.host_of(from) == plan_.host_of(to)) return Passage{50us};
  ++(kind == kLinkPackets ? totals_.link_packets : totals_.datagrams);
  const std::optional<Duration> wait = queue_up(from, to);
  if (!wait) return std::nullopt;
  passage.delay += *wait;
  for (auto& [id, rule] : rules_) {
    const Impairment& harm = rule.impairment;
    if ((harm.packets & kind) == 0 || !rule.covers(from, to)) continue;
    const Instant now = stage_.now();
    if (bytes + kHeaderBytes <= harm.larger_than ||
        (harm.flap > 0us && (now - rule.since) / harm.flap % 2 == 1))
      continue;
    if (random.chance(harm.loss)) return std::nullopt;
    if (harm.bytes_per_second > 0) {
      Instant& empty_at = rule.queue_empty_at[has(rule.from, from)];
      if (empty_at > now + kLongestQueue) return std::nullopt;
      passage.bytes = kPacketBytes;  // TCP finds the limit, and does not send a whole window into it.
      empty_at = std::max(empty_at, now) +
                 Duration(1s) * (std::min(bytes, kPacketBytes) + kHeaderBytes) / harm.bytes_per_second;
      passage.delay += empty_at - now;
    }
    passage.delay += harm.least_delay + random.between(0us, harm.delay);
    if (kind == kLinkPackets) continue;
    passage.twice = passage.twice || random.chance(harm.duplication);
    if (random.chance(harm.stragglers)) passage.delay += stage_.any_scale(10ms, 8s);
  }
  return passage;
}

}  // namespace quorate::sim
