// GATEWAY HELLO, MAP and EPOCH. Every user who has logged in may run them, since a gateway's links log in as
// its clients. What a link says of other clients counts only with the right to GATEWAY FOR.
#include <fmt/core.h>

#include "commands/parts.h"
#include "node/commands/families.h"
#include "node/gateways.h"
#include "node/relays.h"
#include "node/standby/pair_keeper.h"
#include "os/socket.h"
#include "resp/refusals.h"

namespace quorate::node {
namespace {

using namespace commands;  // NOLINT(google-build-using-namespace)

const FamilyParts::Gateway& gateway_parts(const Call& call) { return families_of(call).gateway; }

constexpr std::size_t kLongestId = 64;
constexpr std::string_view kNotLoggedIn = text_of(resp::Reason::kNoAuth);

std::string cluster_id(const Call& call) {
  const ClusterId cluster = gateway_parts(call).service.router.routing().cluster;
  return cluster ? fmt::format("{:016x}", cluster.value) : "";
}

// A login that fails leaves the link usable, so that a gateway with an old password still serves its clients.
void take_own_login(Call& call, std::string_view name, std::string_view password) {
  Executor::Parts& parts = call.executor.parts();
  const std::shared_ptr<const User> user = parts.users.find(name);
  const bool accepted = user && user->accepts(password);
  call.session.gateway_user = accepted ? user : nullptr;
  if (accepted && user->names_clients) return;
  parts.denials.add(accepted ? Denial{"command", kNamesClients} : Denial{"auth", "GATEWAY HELLO"}, "toplevel",
                    user ? name : "(unknown)", call.executor.host().describe(call.session), call.now_ms);
}

void hello(Call& call) {
  if (!call.session.authenticated) return call.fail(kNotLoggedIn);
  std::size_t at = 3;
  // Gives the place of the option's first argument, or 0.
  const auto take = [&](std::string_view option, std::size_t arguments) -> std::size_t {
    if (at + arguments >= call.size() || !call.is(at, option)) return 0;
    return std::exchange(at, at + 1 + arguments) + 1;
  };
  const bool watches = take("watch", 0) != 0;
  const std::size_t level_at = take("level", 1);
  const bool stale_reads = level_at != 0 && take("stalereads", 0) != 0;
  const std::size_t login_at = take("auth", 2);
  if (at != call.size()) return call.fail(kSyntaxError);
  const auto level = level_at != 0 ? call.integer_between(level_at, 0, highest_protocol_level()) : 0;
  if (!level) return;
  if (level_at != 0 && *level < kLowestProtocolLevel)
    return call.fail("ERR This node talks only to gateways of release 0.3.1 or later; upgrade the gateway");
  if (call[2].empty() || call[2].size() > kLongestId || !is_printable_word(call[2]))
    return call.fail("ERR A gateway's id is 1 to 64 printable characters, with no spaces");
  if (login_at != 0) take_own_login(call, call[login_at], call[login_at + 1]);
  call.session.gateway = true;
  call.session.stale_reads = stale_reads;
  call.session.gateway_level = static_cast<ProtocolLevel>(*level);
  os::retransmit_soon(client_of(call).fd());
  gateway_parts(call).gateways.add_link(call.session.id, std::string(call[2]), watches);
  call.reply.bulk(cluster_id(call));
}

void map(Call& call) {
  if (!call.session.authenticated) return call.fail(kNotLoggedIn);
  const cluster::Routing& routing = gateway_parts(call).service.router.routing();
  call.reply.array(6);
  call.reply.bulk(cluster_id(call));
  call.reply.array(routing.shards.size());
  for (const cluster::Routing::Shard& shard : routing.shards) write_shard(call.reply, routing, shard);
  std::vector<std::string> others;
  for (const cluster::Routing::Node& node : routing.nodes) {
    // The survivors of a recovery are among those that the nodes it left out have given up.
    if (node.failed ? !routing.barred.empty() : !node.in_sync) others.push_back(node.address.text());
  }
  call.reply.bulks(others);
  call.reply.integer(static_cast<std::int64_t>(routing.recovered_ms));
  call.reply.integer(routing.level);
  call.reply.integer(static_cast<std::int64_t>(families_of(call).standby.keeper.replaced().value));
}

void epoch(Call& call) {
  if (!call.session.authenticated) return call.fail(kNotLoggedIn);
  call.reply.integer(static_cast<std::int64_t>(gateway_parts(call).service.epoch().value));
}

void note_shedding(Call& call) {
  Connection& link = client_of(call);
  if (!link.takes_load_notices()) return call.fail("ERR Only a gateway's shared link may send this");
  const auto count = call.integer_between(2, 1, INT32_MAX);
  if (!count) return;
  link.dispatcher.note_shed_by_gateway(link, *count);
  resp::Buffer answer;
  resp::LoadNotice().write(answer);
  call.reply.raw(answer.view());
}

void begin_relay(Call& call) {
  if (!call.session.authenticated) return call.fail(kNotLoggedIn);
  const FamilyParts::Gateway& parts = gateway_parts(call);
  const bool fresh = call.may_block && !call.session.gateway && !call.session.subscriptions;
  auto relay =
      fresh ? parts.relays.open(call[2], parts.service.router.routing(), call.executor.now()) : nullptr;
  if (!relay) return call.fail("ERR This node cannot relay this connection to that address");
  call.reply.ok();
  client_of(call).dispatcher.relay(client_of(call), std::move(relay));
}

constexpr Flags kGatewayFlags = kNoAuth | kNoScript | kNoMulti;
constexpr Command kGatewayCommands[] = {
    {"gateway|epoch", 2, kGatewayFlags, Group::kConnection, kNoKeys, epoch, "",
     "For gateways: gives the epoch of this node's shard, which is confirmed if it is tagged as a write."},
    {"gateway|hello", -3, kGatewayFlags | kSecret, Group::kConnection, kNoKeys, hello,
     "id [WATCH] [LEVEL level [STALEREADS]] [AUTH user password]",
     "For gateways: names the gateway, gives its own login, and with WATCH asks to hear when this node's "
     "shard changes."},
    {"gateway|map", 2, kGatewayFlags, Group::kConnection, kNoKeys, map, "",
     "For gateways: gives the cluster's id, every shard, and the live nodes that are in sync with none."},
    {"gateway|relay", 3, kGatewayFlags, Group::kConnection, kNoKeys, begin_relay, "address",
     "For gateways: passes the rest of this connection to another node of the cluster."},
    {"gateway|shed", 3, kGatewayFlags, Group::kConnection, kNoKeys, note_shedding, "count",
     "For gateways: says how many requests for this node the gateway has shed. The answer is a push."},
};

}  // namespace

Family gateway_commands() { return kGatewayCommands; }

}  // namespace quorate::node
