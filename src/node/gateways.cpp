#include "node/gateways.h"

#include <set>

#include "node/clients/dispatcher.h"

namespace quorate::node {

using cluster::Routing;

void write_shard(resp::Writer& out, const Routing& routing, const Routing::Shard& shard) {
  using enum Routing::Shard::State;
  out.array(8);
  out.integer(shard.id.value);
  out.integer(static_cast<std::int64_t>(shard.epoch.value));
  out.bulk(shard.state == kServing ? "serving" : shard.state == kElecting ? "electing" : "down");
  out.bulk(shard.why);
  out.array(2 * shard.slots.ranges().size());
  for (const SlotRange range : shard.slots.ranges()) {
    out.integer(range.first);
    out.integer(range.last);
  }
  out.bulk(routing.nodes[shard.primary].address.text());
  out.array(shard.replicas.size());
  for (const Routing::NodeIndex replica : shard.replicas) out.bulk(routing.nodes[replica].address.text());
  out.integer(static_cast<std::int64_t>(shard.recovery.value));
}

void Gateways::forget_closed() {
  std::erase_if(links_, [&](const auto& link) { return !clients_.all().contains(link.first); });
  links_when_pruned_ = links_.size();
}

void Gateways::add_link(std::uint64_t client, std::string gateway, bool watches) {
  if (links_.size() > 2 * links_when_pruned_) forget_closed();
  links_[client] = {std::move(gateway), watches};
}

void Gateways::update(const Routing& routing) {
  const auto own = routing.nodes[routing.self].shard;
  if (!own) return;
  resp::Buffer push;
  resp::Writer out(push, resp::Protocol::kResp3);
  out.push(2);
  out.bulk("shard");
  write_shard(out, routing, routing.shards[*own]);
  if (std::exchange(last_push_, push.view()) == push.view()) return;
  for (const auto& [client, link] : links_) {
    const auto open = clients_.all().find(client);
    if (link.watches && open != clients_.all().end()) dispatcher_.push(*open->second, last_push_);
  }
}

std::size_t Gateways::count() const {
  std::set<std::string_view> gateways;
  for (const auto& [client, link] : links_) {
    if (clients_.all().contains(client)) gateways.insert(link.gateway);
  }
  return gateways.size();
}

}  // namespace quorate::node
