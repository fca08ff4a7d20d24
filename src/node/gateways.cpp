#include "node/gateways.h"

#include <set>

#include "commands/parts.h"
#include "node/clients/dispatcher.h"

namespace quorate::node {

using cluster::Routing;

constexpr Duration kProgressEvery = 500ms;

void write_shard(resp::Writer& out, const Routing& routing, const Routing::Shard& shard) {
  using enum Routing::Shard::State;
  out.array(10);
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
  out.integer(shard.loading && shard.state == kDown ? 1 : 0);
  out.integer(shard.state == kDown && !routing.isolated && !routing.too_few_voters ? 1 : 0);
}

Gateways::Gateways(const Clients& clients, Dispatcher& dispatcher)
    : clients_(clients), dispatcher_(dispatcher) {
  dispatcher_.on_backlog = std::bind_front(&Gateways::tell_of_progress, this);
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
  if (std::exchange(last_push_, push.view()) != push.view()) tell_watchers(last_push_);
  // A subscriber to events must be at a new node before that takes slots. One messenger is enough.
  const bool grew = std::exchange(nodes_, routing.nodes.size()) < routing.nodes.size();
  if (grew && routing.shards.front().primary == routing.self) tell_watchers(">1\r\n$5\r\nnodes\r\n");
}

void Gateways::tell_of_replacement(std::uint64_t generation) {
  if (std::exchange(replaced_, generation) < generation)
    tell_watchers(">2\r\n$8\r\nreplaced\r\n:" + std::to_string(generation) + "\r\n");
}

void Gateways::tell_of_users(commands::Executor& executor) {
  const std::uint64_t changes = executor.parts().changes_of_users;
  if (std::exchange(changes_of_users_, changes) != changes) tell_watchers(">1\r\n$5\r\nusers\r\n");
}

// A link may wait long for its turn, and must not pass for one to a node that hangs.
void Gateways::tell_of_progress(Instant now) {
  if (now < next_progress_) return;
  next_progress_ = now + kProgressEvery;
  tell_watchers(">1\r\n$4\r\nbusy\r\n");
}

void Gateways::tell_watchers(std::string_view push) {
  for (const auto& [client, link] : links_) {
    const auto open = clients_.all().find(client);
    if (link.watches && open != clients_.all().end()) dispatcher_.push(*open->second, push);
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
