#include "cluster/coordination/bulletins.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/testing.h"
#include "cluster/wire/packer.h"

namespace quorate::cluster {

void Bulletins::add(const News& news, bool urgent) {
  for (const NodeEntry& entry : news.nodes) {
    const NodeEntry* known = map_.node_of(entry.run);
    if (entry.liveness == NodeEntry::Liveness::kFailed && known &&
        known->version.incarnation == entry.version.incarnation) {
      unsent_.failed.push_back({entry.run, entry.version.incarnation});
    } else {
      unsent_.nodes.push_back(entry);
    }
  }
  for (const Record& record : news.records)
    unsent_.chosen.push_back(motion_between(map_.record(record.shard()), record));
  learner_.learn(news);
  const Duration gap = urgent ? timing_.bulletin_gap_per_node : timing_.lazy_gap_per_node;
  due_ =
      std::min(due_, std::max<Instant>(timers_.now() + timing_.gather, sent_at_ + gap * map_.nodes().size()));
}

void Bulletins::send(const Suspects& suspects) {
  due_ = kNever;
  sent_at_ = timers_.now();
  Packer<Bulletin> packer({.pass_on = true});
  const Bulletin all = std::exchange(unsent_, {});
  for (const Bulletin::Fail& fail : all.failed) packer.add(&Bulletin::failed, fail);
  for (const NodeEntry& entry : all.nodes) packer.add(&Bulletin::nodes, entry);
  for (const Motion& motion : all.chosen) packer.add(&Bulletin::chosen, motion);
  std::vector<NodeId> tellers = one_on_each_host(map_, suspects);
  if (tellers.size() <= kMostHostsAddressed) {
    for (const Bulletin& bulletin : packer.packs()) outbox_.send(tellers, bulletin);
    return;
  }
  QUORATE_PROBE("bulletin_by_captains");
  const auto captains = static_cast<std::uint16_t>(std::sqrt(tellers.size()));
  std::ranges::stable_partition(tellers, [&](const NodeId& node) {
    return map_.node(node)->rack == map_.self().rack && !suspects.contains(map_.node(node));
  });
  for (Bulletin& bulletin : packer.packs()) {
    bulletin.captains = captains;
    for (bulletin.share = 0; bulletin.share < captains; ++bulletin.share)
      outbox_.send(tellers[bulletin.share], bulletin);
  }
}

void Bulletins::pass_on(Bulletin bulletin) {
  if (const unsigned captains = std::exchange(bulletin.captains, 0))
    return outbox_.send(one_on_each_host(map_, {}, bulletin.share, captains), bulletin);
  bulletin.pass_on = false;
  std::vector<NodeId> neighbours;
  for (const NodeEntry& entry : map_.nodes()) {
    if (entry.host == map_.self().host && entry.alive() && &entry != &map_.self())
      neighbours.push_back(entry.id);
  }
  // Clients ask primaries for the map more often than they ask replicas.
  std::ranges::stable_partition(neighbours,
                                [this](const NodeId& node) { return map_.roll().seat_of(node).has_value(); });
  outbox_.send(neighbours, bulletin);
}

void Bulletins::on(const Sender& from, const Bulletin& bulletin) {
  for (const NodeEntry& entry : bulletin.nodes) learner_.learn(entry);
  for (const auto& [run, incarnation] : bulletin.failed) {
    const NodeEntry* entry = map_.node_of(run);
    if (entry && entry->alive() && entry->version.incarnation == incarnation)
      learner_.learn(entry->with(NodeEntry::Liveness::kFailed));
  }
  for (const Motion& motion : bulletin.chosen) {
    if (map_.epoch(motion.shard()) >= motion.epoch()) continue;
    if (const std::optional<Record> record = result_of(motion, map_.record(motion.shard()))) {
      learner_.learn(*record);
    } else {
      QUORATE_PROBE("bulletin_without_its_base");
      gossip_.pull_records(from);
    }
  }
  if (bulletin.pass_on) pass_on(bulletin);
}

}  // namespace quorate::cluster
