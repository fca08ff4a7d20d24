#include "cluster/gossip/announcer.h"

namespace quorate::cluster {

void Announcer::failed(const NodeEntry& entry) {
  unannounced_.nodes.push_back(entry);
  const std::vector<NodeId> shard_peers = map_.shard_peers();
  if (std::ranges::find(shard_peers, entry.id) == shard_peers.end()) {
    announce_at_ = timers_.now();
    return;
  }
  // Maps name the heir from then on, so clients connect to it while it is being elected. Any seat may have
  // left a renewal unfinished.
  if (outbox_.large_roll() &&
      (map_.home_record()->primary().node == entry.id || map_.roll().seat_of(entry.id)))
    return announce(Reach::kEveryone, true);
  outbox_.send(shard_peers, News{.nodes = {entry}});
  // A record usually follows at once, and one broadcast then carries both.
  announce_at_ = std::min<Instant>(
      announce_at_, timers_.now() + timing_.fail_news_wait + timing_.fail_news_wait_per_seat * map_.seats());
}

void Announcer::chosen(const Record& record) {
  unannounced_.records = {record};
  const Record* last = map_.home_record();
  if (!last || last->tenure != record.tenure || last->slots != record.slots) {
    // A new primary may need these at once, and relays would keep the news from them for a while.
    for (const Sidelined& dropped : record.sidelined) outbox_.send(dropped.node, unannounced_);
    return announce(Reach::kEveryone, true);
  }
  for (const Member& member : record.in_sync) {
    if (!last->find(member.node)) outbox_.send(member.node, unannounced_);
  }
  if (!outbox_.large_roll() || last->outgoing != record.outgoing || last->incoming != record.incoming)
    return announce(Reach::kVoters, true);
  // Only this shard needs it now. In a rack's loss, the network is needed for other shards' ballots.
  outbox_.send(map_.shard_peers(), unannounced_);
  announce_at_ = std::min<Instant>(announce_at_, timers_.now() + timing_.lull(map_.seats()));
}

void Announcer::announce(Reach reach, bool urgent) {
  const News news = std::exchange(unannounced_, {});
  announce_at_ = kNever;
  spread(news, reach, urgent);
  for (const NodeEntry& failed : news.nodes) outbox_.send(failed.id, news);
}

void Announcer::own_entry_changed() { spread({.nodes = {map_.self()}}, Reach::kEveryone, false); }

void Announcer::spread(const News& news, Reach reach, bool urgent) {
  if (!outbox_.large_roll()) return outbox_.broadcast(news, reach);
  outbox_.send(map_.shard_peers(), news);
  for (const NodeEntry& entry : news.nodes) {
    std::erase_if(handed_over_.nodes, [&](const NodeEntry& earlier) { return earlier.id == entry.id; });
    handed_over_.nodes.push_back(entry);
  }
  if (!news.records.empty()) handed_over_.records = news.records;
  petitioner_.open(handed_over_, urgent_ |= urgent);
}

void Announcer::on(const Sender&, const Ruling& ruling) {
  if (!petitioner_.on(ruling) || ruling.outcome != Ruling::Outcome::kCarried) return;
  handed_over_ = {};
  urgent_ = false;
}

void Announcer::turn() {
  if (timers_.reached_or_wake(announce_at_)) announce(Reach::kVoters, false);
  petitioner_.turn();
  if (petitioner_.is_open() || (handed_over_.nodes.empty() && handed_over_.records.empty())) return;
  outbox_.broadcast(std::exchange(handed_over_, {}));
  urgent_ = false;
}

}  // namespace quorate::cluster
