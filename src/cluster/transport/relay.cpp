#include "cluster/transport/relay.h"

#include "base/testing.h"
#include "cluster/wire/fragments.h"

namespace quorate::cluster {
namespace {

constexpr std::size_t kBatchRoom = kMaxBody - 12;
constexpr std::size_t kMaxAddressees = 24;  // Of one message.
constexpr std::size_t kRelayedRoom = kBatchRoom - 12 - kMaxAddressees * sizeof(NodeId);
// More relays spread a host's bytes, and fewer put more messages in a datagram.
constexpr std::size_t kSeatsPerRelay = 4;

}  // namespace

bool Relay::neighbour(const NodeEntry& entry) const { return entry.host == map_.self().host; }

// Senders agree on a host's first few live seats, so that their messages meet.
const NodeEntry* Relay::choose(std::span<const NodeEntry* const> nodes) const {
  std::vector<const NodeEntry*> able;
  std::ranges::copy_if(nodes, std::back_inserter(able), &NodeEntry::staying);
  const auto avoid = [&](const auto& unwanted) {
    if (!std::ranges::all_of(able, unwanted)) std::erase_if(able, unwanted);
  };
  avoid([this](const NodeEntry* entry) { return doubted_.contains(entry->id); });
  avoid([this](const NodeEntry* entry) { return !map_.roll().seat_of(entry->id); });
  if (able.empty()) return nullptr;
  std::ranges::sort(able, {}, &NodeEntry::id);
  return able[(key_of(map_.id) >> 1) % ((able.size() - 1) / kSeatsPerRelay + 1)];
}

void Relay::send(std::span<const NodeId> to, const Message& message) {
  if (!in_use()) return direct_.send(to, message);
  std::map<std::string_view, std::vector<const NodeEntry*>> hosts;
  for (const NodeId& node : to) {
    if (const NodeEntry* entry = map_.node(node)) hosts[entry->host].push_back(entry);
  }
  std::vector<NodeId> direct;
  const std::vector<std::string> bodies = datagram_bodies(message, kRelayedRoom);
  for (const auto& [host, all] : hosts) {
    for (std::span nodes(all); !nodes.empty();) {
      const auto group = nodes.first(std::min(nodes.size(), kMaxAddressees));
      nodes = nodes.subspan(group.size());
      const NodeEntry* relay = group.size() > 1 && !neighbour(*group.front()) ? choose(group) : nullptr;
      std::vector<NodeId> ids;
      for (const NodeEntry* entry : group) (relay ? ids : direct).push_back(entry->id);
      if (!relay) continue;
      for (const std::string& body : bodies) direct_.send(relay->id, RelayBatch{{{.to = ids, .body = body}}});
    }
  }
  direct_.send(direct, message);
}

void Relay::send_by_way_of(const NodeId& via, const NodeId& to, const Message& message) {
  for (std::string& body : datagram_bodies(message, kRelayedRoom))
    direct_.send(via, RelayBatch{{{.to = {to}, .body = std::move(body)}}});
}

std::vector<Delivery> Relay::open(const Sender& from, const RelayBatch& batch) {
  const NodeEntry* bearer = map_.node(from.node);
  std::vector<Delivery> deliveries;
  Header writer = from;
  for (const RelayedMessage& relayed : batch.messages) {
    writer = relayed.from.value_or(writer);
    const NodeEntry* known = map_.node(writer.node);
    if (writer.cluster != from.cluster || writer.run == map_.run) continue;
    Sender sender{writer, known ? known->address : Address()};
    if (bearer && bearer != known && neighbour(*bearer)) sender.relay = from.node;
    std::optional<Message> message = relayed.to.empty() || std::ranges::count(relayed.to, map_.id) > 0
                                         ? decoded<Message>(relayed.body)
                                         : std::nullopt;
    const bool news = message && std::holds_alternative<News>(*message);

    if (relayed.to.size() > 1) {
      errands_[writer.node] = {timers_.now(), relayed.to.size()};
      sender.relay = map_.id;
    }
    for (const NodeId& node : relayed.to) {
      const NodeEntry* addressee = map_.node(node);
      if (addressee && addressee != &map_.self())
        pass_on(*addressee, {.from = writer, .body = relayed.body}, news);
    }

    // A stranger cannot be answered, but it may be announcing itself.
    if (message && (known || news)) deliveries.push_back({std::move(sender), std::move(*message)});
  }
  return deliveries;
}

bool Relay::send_back(const Sender& to, const Message& message, const Header& as) {
  const NodeEntry* asker = map_.node(to.node);
  RelayedMessage relayed{.from = as, .to = {to.node}, .body = encoded(message)};
  if (!asker || encoded(relayed).size() > kBatchRoom) return false;
  if (to.relay == map_.id) {
    relayed.to.clear();
    pass_on(*asker, std::move(relayed));
  } else {
    put(*to.relay, std::move(relayed), timers_.now());
  }
  return true;
}

void Relay::tell_seated_neighbours(const Message& message) {
  const RelayedMessage relayed{.from = direct_.header(), .body = encoded(message)};
  for (const Seat& seat : map_.roll().seats) {
    const NodeEntry* entry = map_.node(seat.node);
    if (entry && neighbour(*entry) && seat.node != map_.id) put(seat.node, relayed, next_round_);
  }
}

void Relay::pass_on(const NodeEntry& to, RelayedMessage relayed, bool news) {
  QUORATE_PROBE("message_relayed");
  // Clients and ballots wait for no such node, and waking it for each piece of news would delay both.
  if (news && neighbour(to) && !map_.roll().seat_of(to.id))
    return put(to.id, std::move(relayed),
               timers_.now() + timing_.relay_news_wait_per_node * map_.nodes().size());
  if (neighbour(to)) return put(to.id, std::move(relayed), next_round_);
  Errand& errand = errands_[to.id];
  errand.unanswered -= std::min<std::size_t>(errand.unanswered, 1);
  const Duration wait =
      std::clamp((timers_.now() - errand.begun) / 2, timing_.relay_wait_shortest, timing_.relay_wait_longest);
  put(to.id, std::move(relayed), errand.unanswered == 0 ? timers_.now() : timers_.now() + wait);
}

void Relay::put(const NodeId& to, RelayedMessage relayed, Instant leave_by) {
  Bag& bag = bags_[to];
  bag.messages.push_back(std::move(relayed));
  bag.leave_at = std::min(bag.leave_at, leave_by);
}

void Relay::dispatch(const NodeId& to, std::vector<RelayedMessage> messages) {
  RelayBatch batch;
  std::size_t used = 0;
  Header last = direct_.header();
  for (RelayedMessage& relayed : messages) {
    if (used > 0 && used + encoded(relayed).size() > kBatchRoom) {
      direct_.send(to, std::exchange(batch, {}));
      used = 0;
      last = direct_.header();
    }
    if (std::exchange(last, *relayed.from) == *relayed.from) relayed.from.reset();
    used += encoded(relayed).size();
    batch.messages.push_back(std::move(relayed));
  }
  direct_.send(to, std::move(batch));
}

void Relay::turn() {
  if (errands_.size() > kMaxNodes) errands_.clear();
  if (doubted_.size() > kMaxNodes) doubted_.clear();
  const bool round = timers_.now() >= next_round_;
  for (auto bag = bags_.begin(); bag != bags_.end();) {
    if (!timers_.reached_or_wake(bag->second.leave_at)) {
      ++bag;
      continue;
    }
    if (round) next_round_ = timers_.now() + timing_.relay_round;
    dispatch(bag->first, std::move(bag->second.messages));
    bag = bags_.erase(bag);
  }
}

}  // namespace quorate::cluster
