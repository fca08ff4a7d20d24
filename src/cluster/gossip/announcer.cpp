#include "cluster/gossip/announcer.h"

namespace quorate::cluster {

void Announcer::failed(const NodeEntry& entry) {
  unannounced_.nodes.push_back(entry);
  const std::vector<NodeId> shard_peers = context_.shard_peers();
  if (std::ranges::find(shard_peers, entry.id) == shard_peers.end()) {
    announce_at_ = context_.now;
    return;
  }
  context_.send(shard_peers, News{.nodes = {entry}});
  // A record usually follows at once, and one broadcast then carries both.
  announce_at_ =
      std::min<Instant>(announce_at_, context_.now + 50ms + 2ms * context_.map.roll().seats.size());
}

void Announcer::chosen(const Record& record) {
  unannounced_.records = {record};
  const Record* last = context_.home_record();
  if (!last || last->tenure != record.tenure || last->slots != record.slots)
    return announce(Reach::kEveryone);
  for (const Member& member : record.in_sync) {
    if (!last->find(member.node)) context_.send(member.node, unannounced_);
  }
  announce(Reach::kVoters);
}

void Announcer::announce(Reach reach) {
  const News news = std::exchange(unannounced_, {});
  announce_at_ = kNever;
  context_.broadcast(news, reach);
  for (const NodeEntry& failed : news.nodes) context_.send(failed.id, news);
}

void Announcer::turn() {
  if (context_.due(announce_at_)) announce(Reach::kVoters);
}

}  // namespace quorate::cluster
