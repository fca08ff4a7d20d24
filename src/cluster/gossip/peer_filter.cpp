#include "cluster/gossip/peer_filter.h"

#include <fmt/format.h>

#include "base/testing.h"
#include "cluster/gossip/gossip.h"
#include "cluster/wire/barred.h"

namespace quorate::cluster {
namespace {

bool serves_any_slot(const Map& map) {
  return std::ranges::any_of(map.active_records(), [&](const Record& record) {
    return !record.slots.empty() && !map.gone(record.primary());
  });
}

// Such as ". These are older: a1b2c3d4 at 10.0.0.7:7000". It is empty at a node that has no map.
std::string nodes_of_older_releases(const Map& map) {
  std::string list;
  for (const NodeEntry& node : map.nodes()) {
    if (node.highest_level < kLowestProtocolLevel)
      list += fmt::format("{} {} at {}", list.empty() ? ". These are older:" : ",", node.id.brief(),
                          node.address.text());
  }
  return list;
}

}  // namespace

void PeerFilter::refuse(const Sender& from, std::string_view why) {
  ++refused_;
  if (!timers_.reached(next_log_)) return;
  next_log_ = timers_.now() + timing_.log_refusals_every;
  const std::optional<NodeId> node = from.run ? std::optional(from.node) : std::nullopt;
  log_.add({.kind = EventKind::kRefused,
            .text = fmt::format("refused {} at {}: {}", node ? node->brief() : "the node",
                                from.address.text(), why),
            .node = node});
}

bool PeerFilter::refuse_older_level(const Sender& from) {
  if (from.highest_level < kLowestProtocolLevel) {
    refuse(from, why_too_old(from.highest_level, kLowestProtocolLevel));
    return true;
  }
  // Once this node has seen a later level in force, a sender at an older one is merely behind.
  if (from.level >= kLowestProtocolLevel || from.roll == 0 || map_.roll().level >= kLowestProtocolLevel)
    return false;
  refuse(from, why_cluster_too_old() + nodes_of_older_releases(map_));
  // Unlike a node of an older release, the sender would go on hearing this node, and count on it.
  if (map_.formed() && from.cluster == map_.cluster && !map_.barred()) learner_.bar(kWhyOlderLevel);
  return true;
}

// Addresses are reused, so only a person can tell whether this node is meant for the sender's cluster (D4).
void PeerFilter::suggest_seed(const Sender& from) {
  if (has_seeds_ && !timers_.reached(started_ + timing_.seeds_first)) return;
  refuse(from, fmt::format("its cluster had a node at this address, but this node joins only through its own "
                           "seeds. If it belongs in that cluster, start it with --join {}",
                           from.address.text()));
}

// The sender is of another side of this cluster. False if there is nothing to tell it.
bool PeerFilter::answer_former_node(const Sender& from, std::uint64_t addressee) {
  const std::optional<Survivors>& survivors = map_.roll().survivors;
  // It has missed the new id. With a later roll, it has gone on with the other side since.
  if (survivors && succeeds(map_.cluster, from.cluster) && from.roll <= survivors->lost_roll &&
      std::ranges::count(survivors->nodes, from.node) > 0) {
    Header former = outbox_.header();
    former.cluster = from.cluster;
    outbox_.reply(from, Reborn{map_.cluster}, former);
    outbox_.reply(from, Probe{});
    return true;
  }
  // The others may be enough to go on by themselves, and would take writes for this cluster's slots.
  const NodeEntry* entry = map_.node(from.node);
  if (!(survivors || (entry && entry->left_out())) || !serves_any_slot(map_)) return false;
  refuse(from, "a recovery has left it out of this cluster");
  outbox_.reply(from, NotHere{.key = addressee, .barred = true, .recovered_ms = map_.roll().recovered_ms()});
  return true;
}

// Each recovered side that serves tells the other when it was recovered, and the earlier one stops.
bool PeerFilter::meet_other_side(const Sender& from, std::uint64_t addressee, const Message& message) {
  const auto* answer = std::get_if<NotHere>(&message);
  if (answer && answer->barred) {
    const ClusterSide ours{map_.cluster, map_.roll().recovered_ms()},
        theirs{from.cluster, answer->recovered_ms};
    if (theirs.replaces(ours) && addressee == key_of(map_.id)) learner_.bar(kWhyLeftOut);
    if (!ours.replaces(theirs)) return true;
  }
  return answer_former_node(from, addressee);
}

bool PeerFilter::admit(const Sender& from, std::uint64_t addressee, const Message& message) {
  if (from.run == map_.run) return false;  // This node is among its own seeds.
  const bool for_me = addressee == key_of(map_.id);
  if (map_.barred()) return for_me && from.cluster == map_.cluster && may_hear(map_, message);
  const bool foreign = map_.cluster && from.cluster && from.cluster != map_.cluster;
  const bool newcomer = !from.cluster && map_.formed();
  const Probe* probe = std::get_if<Probe>(&message);
  const bool wants_answer = probe && !probe->answer;

  if (!foreign && from.level > map_.self().highest_level) {
    refuse(from, fmt::format("its cluster is at protocol level {}, and this program knows level {}; install "
                             "a later release on this node",
                             from.level, map_.self().highest_level));
    return false;
  }
  if (!foreign && from.highest_level < map_.roll().level) {
    refuse(from, why_too_old(from.highest_level, map_.roll().level));
    if (wants_answer) outbox_.reply(from, NotHere{});  // Its header says why.
    return false;
  }
  if (map_.formed() && related(map_.cluster, from.cluster) && meet_other_side(from, addressee, message))
    return false;
  if (const auto* answer = std::get_if<NotHere>(&message); answer && for_me) {
    // One that the map names belongs here, and has lost its own map.
    const bool belongs = map_.node(from.node) || QUORATE_BROKEN("D4_own_seeds");
    if (newcomer && belongs) outbox_.reply(from, make_probe(map_, true, true));
    return true;
  }
  if (for_me && !map_.cluster && from.roll != 0) learner_.join(from.cluster);
  if (map_.cluster && (for_me || addressee == 0) && from.cluster == map_.cluster) return true;

  if (foreign) {
    QUORATE_PROBE("other_cluster_refused");
    refuse(from, fmt::format("it is in cluster {:016x}, and this is {:016x}", from.cluster.value,
                             map_.cluster.value));
  }
  if (!wants_answer) return false;
  if (newcomer) {
    if (map_.nodes().size() < kMaxNodes)
      outbox_.reply(from, make_probe(map_, true, true));  // Its header invites it.
  } else if (foreign || (addressee != 0 && !for_me) || (!map_.cluster && from.roll != 0)) {
    if (!map_.cluster && from.roll != 0 && addressee != 0) suggest_seed(from);
    outbox_.reply(from, NotHere{addressee});
  }
  return false;
}

}  // namespace quorate::cluster
