#include "cluster/bus/herald.h"

namespace quorate::cluster {

void Herald::failed(const NodeEntry& entry) {
  unannounced_.nodes.push_back(entry);
  const std::vector<NodeId> mates = context_.mates();
  if (std::ranges::find(mates, entry.id) == mates.end()) {
    announce_at_ = context_.now;
    return;
  }
  context_.send(mates, News{.nodes = {entry}});
  // A record usually follows at once, and one broadcast then carries both.
  announce_at_ =
      std::min<Instant>(announce_at_, context_.now + 50ms + 2ms * context_.map.roll().seats.size());
}

void Herald::chosen(const Record& record) {
  unannounced_.records = {record};
  const Record* last = context_.home_record();
  if (!last || last->tenure != record.tenure || last->slots != record.slots)
    return announce(Reach::kEveryone);
  for (const Member& member : record.in_sync) {
    if (!last->find(member.node)) context_.send(member.node, unannounced_);
  }
  announce(Reach::kVoters);
}

void Herald::announce(Reach reach) {
  const News news = std::exchange(unannounced_, {});
  announce_at_ = kNever;
  context_.broadcast(news, reach);
  for (const NodeEntry& failed : news.nodes) context_.send(failed.id, news);
}

void Herald::turn() {
  if (context_.due(announce_at_)) announce(Reach::kVoters);
}

}  // namespace quorate::cluster
