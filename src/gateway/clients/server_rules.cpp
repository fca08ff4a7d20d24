// Commands about the server. To a cluster client, the gateway is a cluster of one node that serves every
// slot.
#include <fmt/core.h>

#include <algorithm>

#include "commands/keys/digest.h"
#include "gateway/clients/clients.h"

namespace quorate::gateway {
namespace {

// It depends only on the address, so that clients take a restarted gateway for the same node.
std::string node_id(const Call& call) { return commands::sha1_hex(call.client.endpoints.local.text()); }

void slots(Call& call) {
  const Address& address = call.client.endpoints.local;
  resp::Writer& reply = call.reply;
  reply.array(1);
  reply.array(3);
  reply.integer(0);
  reply.integer(kSlotCount - 1);
  reply.array(4);
  reply.bulk(address.host);
  reply.integer(address.port);
  reply.bulk(node_id(call));
  reply.map(0);
}

void shards(Call& call) {
  const Address& address = call.client.endpoints.local;
  resp::Writer& reply = call.reply;
  reply.array(1);
  reply.map(2);
  reply.bulk("slots");
  reply.array(2);
  reply.integer(0);
  reply.integer(kSlotCount - 1);
  reply.bulk("nodes");
  reply.array(1);
  reply.map(7);
  const std::string id = node_id(call);
  for (const std::string_view text :
       std::initializer_list<std::string_view>{"id", id, "ip", address.host, "endpoint", address.host, "role",
                                               "master", "health", "online", "port"})
    reply.bulk(text);
  reply.integer(address.port);
  reply.bulk("replication-offset");
  reply.integer(0);
}

void nodes(Call& call) {
  const Address& address = call.client.endpoints.local;
  call.reply.verbatim(fmt::format("{} {}:{}@0 myself,master - 0 0 1 connected 0-{}\n", node_id(call),
                                  address.host, address.port, kSlotCount - 1));
}

void cluster_info(Call& call) {
  call.reply.verbatim(fmt::format(
      "cluster_state:ok\r\ncluster_slots_assigned:{0}\r\ncluster_slots_ok:{0}\r\ncluster_slots_pfail:"
      "0\r\ncluster_slots_fail:0\r\n"
      "cluster_known_nodes:1\r\ncluster_size:1\r\ncluster_current_epoch:1\r\ncluster_my_epoch:1\r\n",
      kSlotCount));
}

void myid(Call& call) { call.reply.bulk(node_id(call)); }

void keyslot(Call& call) { call.reply.integer(key_slot(call[2])); }

void no_replicas(Call& call) { call.reply.array(0); }

void ask_slots_owner(Call& call) {
  const auto slot = commands::parse_integer(call[2]);
  if (slot && *slot >= 0 && *slot < kSlotCount) call.slot = static_cast<Slot>(*slot);
  forward(call);
}

void role(Call& call) {
  call.reply.array(3);
  call.reply.bulk("master");
  call.reply.integer(0);
  call.reply.array(0);
}

std::vector<ShardIndex> shards_to_count(const Call& call) {
  const auto names = [&](std::string_view section) {
    return std::ranges::any_of(call.args,
                               [&](std::string_view word) { return commands::is_word(word, section); });
  };
  const bool afresh = names("keyspace") || names("all") || names("everything");
  if (!afresh && call.size() > 1 && !names("default")) return {};
  return call.client.clients.census().begin(call.parts.map, afresh, call.now);
}

// One node's figures, less those that would send a client to other nodes, and with the whole cluster's keys.
void server_info(Call& call) {
  const std::string own = fmt::format("connected_clients:{}\r\n", call.client.clients.open());
  const std::string port = fmt::format("tcp_port:{}\r\n", call.client.endpoints.local.port);
  const std::vector<ShardIndex> counted = shards_to_count(call);
  std::vector requests{&call.request()};
  std::vector<SlotSet> asked;
  for (const ShardIndex shard : counted) {
    Command& request = *requests.emplace_back(&call.aside(shard, {"INFO", "KEYSPACE"}));
    request.kind = Command::Kind::kScriptedRead;
    request.slots = asked.emplace_back(call.parts.map.slots_of(shard));
    request.expectation = {"SLOTS", request.slots.text()};
  }
  KeyCensus& census = call.client.clients.census();
  const ShardMap& map = call.parts.map;
  call.send_all(requests, [=, &census, &map](std::span<const std::string> parts, resp::Writer& reply) {
    for (std::size_t i = 0; i < counted.size(); ++i) census.note(counted[i], asked[i], parts[i + 1]);
    std::string_view bytes = parts.front();
    resp::Token token;
    resp::read_token(bytes, token);
    if (token.type == resp::Type::kError) return reply.raw(parts.front());
    std::string text;
    for (std::string_view left = token.text.substr(token.type == resp::Type::kVerbatim ? 4 : 0);
         !left.empty();) {
      const std::string_view line = left.substr(0, std::min(left.find('\n'), left.size() - 1) + 1);
      left.remove_prefix(line.size());
      const bool names_replica = line.starts_with("slave") && line.find(":ip=") != std::string_view::npos;
      if (names_replica || line.starts_with("db0:")) continue;
      text += line.starts_with("connected_clients:")  ? own
              : line.starts_with("tcp_port:")         ? port
              : line.starts_with("connected_slaves:") ? "connected_slaves:0\r\n"
                                                      : line;
      if (line.starts_with("# Keyspace")) text += census.lines(map);
    }
    reply.verbatim(text);
  });
}

// The node answers these later, which would hold up a shared link.
void forward_privately(Call& call) {
  Command& request = call.request();
  request.carrier = Command::Carrier::kPrivate;
  call.send(request);
}

constexpr Rule kServerRules[] = {
    {"cluster", refuse},
    {"cluster|slots", slots},
    {"cluster|shards", shards},
    {"cluster|nodes", nodes},
    {"cluster|info", cluster_info},
    {"cluster|myid", myid},
    {"cluster|myshardid", myid},
    {"cluster|keyslot", keyslot, Rule::kQueueable},
    {"cluster|replicas", no_replicas},
    {"cluster|slaves", no_replicas},
    {"cluster|countkeysinslot", ask_slots_owner},
    {"cluster|getkeysinslot", ask_slots_owner},
    {"role", role},
    {"info", server_info, Rule::kQueueable},
    {"config|get", forward, Rule::kQueueable},
    {"gateway|map", forward},
    {"quorate", refuse},
    {"quorate|status", forward_privately},
};

}  // namespace

Rules server_rules() { return kServerRules; }

}  // namespace quorate::gateway
