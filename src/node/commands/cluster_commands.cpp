// CLUSTER, ROLE and FENCE.
#include <fmt/core.h>

#include <algorithm>

#include "cluster/state/record.h"
#include "commands/expectation.h"
#include "node/clients/connection.h"
#include "node/commands/families.h"
#include "node/commands/topology.h"
#include "node/folder.h"
#include "node/links/links.h"
#include "node/standby/pair_keeper.h"

namespace quorate::node {
namespace {

using namespace commands;  // NOLINT(google-build-using-namespace)
using cluster::Routing;

const FamilyParts::Cluster& cluster_parts(const Call& call) { return families_of(call).cluster; }

template <Topology::Form form>
void show_map(Call& call) {
  const auto& parts = cluster_parts(call);
  static_cast<Connection&>(call.session).map_shown_at = call.executor.host().clock();
  parts.topology.write(form, parts.service.router, call.reply);
}

const Routing::Shard* own_shard(const Routing& routing) {
  const auto index = routing.nodes[routing.self].shard;
  return index ? &routing.shards[*index] : nullptr;
}

void cluster_info(Call& call) {
  const auto& parts = cluster_parts(call);
  const Routing& routing = parts.service.router.routing();
  std::array<std::size_t, 3> slots{};  // By Shard::State.
  std::size_t size = 0;
  for (const Routing::Shard& shard : routing.shards) {
    slots[static_cast<std::size_t>(shard.state)] += shard.slots.size();
    size += shard.slots.empty() ? 0 : 1;
  }
  const Routing::Shard* const own = own_shard(routing);
  call.reply.verbatim(fmt::format(
      "cluster_state:{}\r\ncluster_slots_assigned:{}\r\ncluster_slots_ok:{}\r\ncluster_slots_pfail:{}\r\n"
      "cluster_slots_fail:{}\r\ncluster_known_nodes:{}\r\ncluster_size:{}\r\ncluster_current_epoch:{}\r\n"
      "cluster_my_epoch:{}\r\ncluster_stats_messages_sent:{}\r\ncluster_stats_messages_received:{}\r\n",
      routing.shards.empty() || parts.service.out_of_touch() ? "fail" : "ok", slots[0] + slots[1] + slots[2],
      slots[0], slots[1], slots[2], routing.nodes.size(), size, routing.current_epoch.value,
      own != nullptr ? own->epoch.value : 0, parts.stats.bus.datagrams_sent.load(),
      parts.stats.bus.datagrams_received.load()));
}

void keyslot(Call& call) { call.reply.integer(key_slot(call[2])); }

void myid(Call& call) { call.reply.bulk(cluster_parts(call).folder.id().hex()); }

void myshardid(Call& call) {
  const Routing& routing = cluster_parts(call).service.router.routing();
  const Routing::Shard* const own = own_shard(routing);
  if (own == nullptr) return myid(call);
  call.reply.bulk(fmt::format("{:016x}{:024x}", routing.cluster.value, own->id.value));
}

void replicas(Call& call) {
  const Routing& routing = cluster_parts(call).service.router.routing();
  const auto node = std::ranges::find(routing.nodes, NodeId::parse(call[2]), &Routing::Node::id);
  if (node == routing.nodes.end())
    return call.fail(fmt::format("ERR Unknown node {}", call[2].substr(0, 64)));
  if (!node->shard) return call.reply.array(0);
  const Routing::Shard& shard = routing.shards[*node->shard];
  if (&routing.nodes[shard.primary] != &*node) return call.fail("ERR The specified node is not a master");
  call.reply.array(shard.replicas.size());
  for (const Routing::NodeIndex index : shard.replicas) call.reply.bulk(describe_node(routing, index));
}

// A gateway's client is to get the answer of the slot's owner.
void refine_by_slot(Executor& /*executor*/, const Session& session, Args args, Need& need) {
  const auto slot = parse_integer(args[2]);
  if (session.gateway && slot && *slot >= 0 && *slot < kSlotCount) need.slot = static_cast<Slot>(*slot);
}

// A gateway's client takes the answer for the whole cluster's, so another shard's slot must not look empty.
bool may_show_slot(const Call& call, Slot slot) {
  return call.session.gateway ? slots_to_cover(call, slot).has_value() : require_source(call, slot);
}

void countkeysinslot(Call& call) {
  const auto slot = call.integer_between(2, 0, kSlotCount - 1, "ERR Invalid slot");
  if (slot && may_show_slot(call, *slot))
    call.reply.integer(call.db.served().contains(*slot) ? call.db.count(*slot) : 0);
}

void getkeysinslot(Call& call) {
  constexpr std::string_view kInvalid = "ERR Invalid slot or number of keys";
  const auto slot = call.integer_between(2, 0, kSlotCount - 1, kInvalid);
  const auto most = slot ? call.non_negative(3, kInvalid) : std::nullopt;
  if (!most || !may_show_slot(call, *slot)) return;
  const std::size_t mark = call.reply.mark();
  std::int64_t count = 0;
  for (std::uint64_t cursor = 0; count < *most && call.db.served().contains(*slot);) {
    cursor = call.db.scan_slot(*slot, cursor, [&](const keyspace::Item& item) {
      if (count == *most) return;
      ++count;
      call.reply.bulk(item.key());
    });
    if (cursor == 0) break;
  }
  call.reply.array_at(mark, count);
}

void links(Call& call) {
  const std::vector<Links::Description> described = cluster_parts(call).links.describe();
  call.reply.array(described.size());
  const auto text = [&](std::string_view name, std::string_view value) {
    call.reply.bulk(name);
    call.reply.bulk(value);
  };
  const auto number = [&](std::string_view name, auto value) {
    call.reply.bulk(name);
    call.reply.integer(static_cast<std::int64_t>(value));
  };
  for (const Links::Description& link : described) {
    call.reply.map(7);
    text("direction", link.dialled ? "to" : "from");
    text("node", link.peer.hex());
    number("create-time", link.created_unix_ms);
    text("events", link.unsent > 0 ? "rw" : "r");
    number("send-buffer-allocated", link.buffer_bytes);
    number("send-buffer-used", link.unsent);
    text("purpose", kPurposeNames[static_cast<std::size_t>(link.purpose)]);
  }
}

void failover(Call& call) {
  if (call.size() > 2) {
    return call.fail("ERR CLUSTER FAILOVER has no forced form, which could lose writes; see quorate recover");
  }
  relay_to_agent(call, "FAILOVER", "", [](resp::Writer& reply, std::string_view) { reply.ok(); });
}

void role(Call& call) {
  const auto& parts = cluster_parts(call);
  const replication::Stats copy = parts.replica.stats();
  const replication::View* const view = parts.replica.view();
  const auto offset = static_cast<std::int64_t>(copy.applied.value);
  if (view != nullptr && !parts.replica.leading()) {
    call.reply.array(5);
    call.reply.bulk("slave");
    call.reply.bulk(view->primary_address.host);
    call.reply.integer(view->primary_address.port);
    call.reply.bulk(copy.status.phase == replication::Status::Phase::kFollowing ? "connected" : "connecting");
    return call.reply.integer(offset);
  }
  call.reply.array(3);
  call.reply.bulk("master");
  call.reply.integer(offset);
  call.reply.array(copy.followers.size());
  for (const replication::FollowerStats& follower : copy.followers) {
    const Address address = parts.service.router.address_of(follower.member.node);
    call.reply.bulks(
        std::array{address.host, std::to_string(address.port), std::to_string(follower.acknowledged.value)});
  }
}

void fence(Call& call) {
  const auto& parts = cluster_parts(call);
  call.reply.array(2);
  call.reply.bulk(parts.folder.id().hex());
  const Epoch epoch = parts.replica.view()->epoch;
  call.reply.integer(
      static_cast<std::int64_t>(families_of(call).standby.keeper.pairings().at(call.slot).token(
          epoch, cluster::ballot_number_of(epoch))));
}

constexpr Group kClusterGroup = Group::kCluster;
constexpr Command kClusterCommands[] = {
    {"cluster|slots", 2, 0, kClusterGroup, kNoKeys, show_map<Topology::kSlots>, "",
     "Lists the nodes that serve each range of slots."},
    {"cluster|shards", 2, 0, kClusterGroup, kNoKeys, show_map<Topology::kShards>, "",
     "Lists each shard's slots and nodes."},
    {"cluster|nodes", 2, 0, kClusterGroup, kNoKeys, show_map<Topology::kNodes>, "",
     "Lists every node, failed ones too."},
    {"cluster|info", 2, 0, kClusterGroup, kNoKeys, cluster_info, "",
     "Sums up the cluster as this node knows it."},
    {"cluster|links", 2, 0, kClusterGroup, kNoKeys, links, "",
     "Lists this node's TCP links with other nodes. Gossip uses none."},
    {"cluster|keyslot", 3, 0, kClusterGroup, kNoKeys, keyslot, "key", "Returns a key's slot."},
    {"cluster|myid", 2, 0, kClusterGroup, kNoKeys, myid, "", "Returns this node's id."},
    {"cluster|myshardid", 2, 0, kClusterGroup, kNoKeys, myshardid, "",
     "Returns an id for this node's shard."},
    {"cluster|replicas", 3, kAdmin, kClusterGroup, kNoKeys, replicas, "node-id",
     "Lists a primary's in-sync replicas."},
    {"cluster|slaves", 3, kAdmin, kClusterGroup, kNoKeys, replicas, "node-id",
     "An older name for CLUSTER REPLICAS."},
    {"cluster|countkeysinslot", 3, kRead | kOnReplicas, kClusterGroup, kNoKeys, countkeysinslot, "slot",
     "Counts a slot's keys on this node.", refine_by_slot},
    {"cluster|getkeysinslot", 4, kRead | kOnReplicas | kDangerous, kClusterGroup, kNoKeys, getkeysinslot,
     "slot count", "Lists a slot's keys on this node.", refine_by_slot},
    {"cluster|failover", -2, kAdmin | kNoMulti, kClusterGroup, kNoKeys, failover, "",
     "Makes this replica its shard's primary, with no errors, and answers when it is."},
    {"role", 1, kFast | kAdmin, Group::kServer, kNoKeys, role, "",
     "Says whether this node is a primary or a replica."},
    {"fence", 2, kRead | kFast, kClusterGroup, kOneKey, fence, "key",
     "Returns the id and config epoch of the node that serves a key, as a fencing token."},
};

}  // namespace

Family cluster_commands() { return kClusterCommands; }

}  // namespace quorate::node
