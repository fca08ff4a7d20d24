#include "cluster/agent.h"

#include <fmt/format.h>

#include "base/overloaded.h"
#include "base/testing.h"
#include "cluster/admin/admin_api.h"
#include "cluster/detection/detector.h"
#include "cluster/gossip/gossip.h"
#include "cluster/gossip/own_entry.h"
#include "cluster/healing/forgetting.h"
#include "cluster/healing/rebalancer.h"
#include "cluster/paxos/acceptor.h"
#include "cluster/paxos/in_doubt_resolver.h"
#include "cluster/paxos/renewer.h"
#include "cluster/shard/shard_controller.h"
#include "cluster/wire/fragments.h"

namespace quorate::cluster {
namespace {

constexpr unsigned kMaxPasses = 16;  // Of one turn, while the agent keeps sending to itself.
constexpr Duration kLogRefusalsEvery = 30s;

template <typename Part, typename Kind>
void offer(Part& part, const Sender& from, const Kind& message) {
  if constexpr (requires { part.on(from, message); }) part.on(from, message);
}

}  // namespace

struct Agent::Parts {
  Parts(Boot boot, const Options& options, Instant now)
      : context(boot, options, now), gossip(context, std::move(boot.seeds)) {
    own_entry.begin(store.load(boot.files));
  }

  void receive(const Address& address, std::string_view bytes);
  bool accepts(const Sender& from, std::uint64_t addressee, const Message& message);
  void take(const Sender& from, const Message& message);
  void dispatch(const Sender& from, const Message& message);
  void absorb(const News& news);
  void pass();
  void flag_routing();

  Context context;
  OwnEntry own_entry{context};
  Gossip gossip;
  Announcer announcer{context};
  Detector detector{context, announcer};
  AcceptorStore store{context};
  Acceptor acceptor{context, store, gossip};
  Renewer renewer{context, store, gossip, detector};
  InDoubtResolver resolver{context};
  Proposer proposer{context};  // On this node's own shard.
  Assignment home{context, proposer};
  ShardController controller{context, proposer, home, detector, announcer};
  Rebalancer rebalancer{context};
  AddressReclaimer reclaimer{context};
  AdminApi admin{context, store, gossip, detector};
  Reassembler reassembler;

  bool stuck = false;
  Instant wake_at = kNever;
  Revision routed;
  Instant route_at = kNever;
  Instant routed_at{};
  Instant next_refusal_log{};
};

bool Agent::Parts::accepts(const Sender& from, std::uint64_t addressee, const Message& message) {
  Map& map = context.map;
  const bool for_me = addressee == key_of(context.id);
  const Probe* probe = std::get_if<Probe>(&message);
  if (from.run == context.run) return false;  // This node is among its own seeds.
  if (for_me && std::holds_alternative<NotHere>(message)) {
    // A newcomer has taken a lost node's address. Its seeds may be lost too, so it is invited from here.
    if (!from.cluster && map.formed()) context.reply(from, make_probe(context, true, true));
    return true;
  }
  if (for_me && !map.cluster && from.roll != 0) map.cluster = from.cluster;
  if (map.cluster && (for_me || addressee == 0) && from.cluster == map.cluster) return true;

  const bool foreign = map.cluster && from.cluster && from.cluster != map.cluster;
  if (foreign) ++context.stats.datagrams_refused;
  if (foreign && context.now >= next_refusal_log) {
    QUORATE_PROBE("other_cluster_refused");
    next_refusal_log = context.now + kLogRefusalsEvery;
    context.log(
        {.kind = "refused",
         .text = fmt::format("refused {} at {}: it is in cluster {:016x}, and this is {:016x}",
                             from.node.brief(), from.address.text(), from.cluster.value, map.cluster.value),
         .node = from.node});
  }
  if (!probe || probe->answer) return false;
  if (!from.cluster && map.formed()) {
    if (map.nodes().size() < kMaxNodes)
      context.reply(from, make_probe(context, true, true));  // Its header invites the newcomer.
  } else if (foreign || (addressee != 0 && !for_me)) {
    context.reply(from, NotHere{addressee});
  }
  return false;
}

void Agent::Parts::receive(const Address& address, std::string_view bytes) {
  ByteReader in(bytes);
  const auto addressee = in.fixed<std::uint64_t>();
  Sender from{{}, address};
  decode(in, static_cast<Header&>(from));
  std::optional<Message> message = in.ok() ? decoded<Message>(in.rest()) : std::nullopt;
  if (!message) ++context.stats.datagrams_refused;
  if (!message || !accepts(from, addressee, *message)) return;
  if (const auto* batch = std::get_if<RelayBatch>(&*message); batch && context.map.formed()) {
    for (const auto& [writer, relayed] : context.relay.open(from, *batch)) take(writer, relayed);
  } else {
    take(from, *message);
  }
}

void Agent::Parts::take(const Sender& from, const Message& message) {
  if (const auto* fragment = std::get_if<Fragment>(&message)) {
    const std::optional<std::string> bytes = reassembler.add(from.node, *fragment);
    const std::optional<Message> whole = bytes ? decoded<Message>(*bytes) : std::nullopt;
    if (whole && !std::holds_alternative<Fragment>(*whole)) take(from, *whole);
    return;
  }
  dispatch(from, message);
  if (from.cluster != context.map.cluster) return;
  context.last_heard = context.now;
  context.relay.heard_from(from.node);
  context.map.witness(from.node, from.run);
  // These two are the questions and answers that on_header starts.
  if (!std::holds_alternative<Who>(message) && !std::holds_alternative<News>(message)) gossip.on_header(from);
  if (std::holds_alternative<Who>(message) && from.roll > context.map.roll().number)
    gossip.pull_records(from);
}

void Agent::Parts::absorb(const News& news) {
  const auto precedence = context.self().precedence();
  context.learn(news);
  const NodeEntry& self = context.self();
  if (self.precedence() == precedence) return;
  if (self.run == context.run && self.version % 2 == 1 && !context.local.wanted_shard)
    context.local.wanted_shard = self.shard;
  own_entry.refresh();
}

void Agent::Parts::dispatch(const Sender& from, const Message& message) {
  std::visit(Overloaded{
                 [&](const News& news) { absorb(news); },
                 [&](const Goal& goal) {
                   if (context.map.merge(goal)) store.save_map();
                 },
                 [&](const Who& who) {
                   if (who.known) absorb({.nodes = {*who.known}});
                   gossip.on(from, who);
                 },
                 [&](const auto& other) {
                   offer(gossip, from, other);
                   offer(detector, from, other);
                   if (!context.map.formed()) return;
                   offer(acceptor, from, other);
                   offer(renewer, from, other);
                   offer(resolver.proposer, from, other);
                   offer(home, from, other);
                   offer(controller, from, other);
                   offer(proposer, from, other);
                   offer(controller.pending, from, other);
                   offer(admin, from, other);
                 },
             },
             message);
  if (!context.self().alive() || context.self().run != context.run) own_entry.refresh();
}

void Agent::Parts::pass() {
  while (!context.loopback.empty()) {
    const auto [from, message] = std::move(context.loopback.front());
    context.loopback.pop_front();
    dispatch(from, message);
  }
  if (context.map.formed()) {
    controller.finish_ballot();
    home.turn();
    own_entry.refresh();
    detector.turn();
    announcer.turn();
    controller.turn();
    renewer.turn();
    resolver.turn();
    reclaimer.turn();
    rebalancer.turn();
  } else {
    own_entry.refresh();
  }
  admin.turn();
  gossip.turn();
  own_entry.refresh();
  own_entry.turn();
  store.turn();
}

// A rack's loss changes the map a hundred times in a moment. Other shards' changes are passed on in batches,
// and in larger ones while no slot has a new owner, or in a node that clients do not use.
void Agent::Parts::flag_routing() {
  const bool rerouted = std::exchange(context.rerouted, false);
  const Duration pace = rerouted && context.leading() ? 30us : 300us;
  if (routed.changed(context.map))
    route_at = std::min<Instant>(route_at, routed_at + pace * context.map.nodes().size());
  if (!context.out.routing_changed && !context.due(route_at)) return;
  context.out.routing_changed = true;
  route_at = kNever;
  routed_at = context.now;
}

Agent::Agent(Boot boot, const Options& options, Instant now)
    : parts_(std::make_unique<Parts>(std::move(boot), options, now)) {}

Agent::~Agent() = default;

void Agent::receive(const Address& from, std::string_view bytes, Instant now) {
  Context& context = parts_->context;
  context.now = now;
  ++context.stats.datagrams_received;
  context.stats.bytes_received += bytes.size();
  if (context.local.status && !parts_->stuck) parts_->receive(from, bytes);
}

void Agent::refused(const Address& to, Instant now) {
  parts_->context.now = now;
  parts_->detector.refused(to);
}

void Agent::link_broke(Instant now) {
  parts_->context.now = now;
  parts_->detector.probe_shard_peers_now();
}

void Agent::report(replication::Report report, Instant now) {
  Context& context = parts_->context;
  context.now = now;
  std::visit(
      Overloaded{
          [&](const replication::Status& status) {
            parts_->home.on_status(status);
            parts_->own_entry.refresh();
          },
          [&](const replication::Paused& held) { parts_->controller.pauses.on(held); },
          [&](const replication::Note& note) {
            context.log({.kind = note.kind, .text = note.text, .shard = context.home, .node = context.id});
          },
          [&](const auto& request) { parts_->controller.pending.on(request); },
      },
      report);
}

void Agent::saved(bool ok, Instant now) {
  parts_->context.now = now;
  parts_->store.saved(ok);
}

void Agent::set_stuck(bool stuck, Instant now) {
  parts_->context.now = now;
  if (std::exchange(parts_->stuck, stuck) && !stuck) parts_->detector.ran_late();
}

void Agent::request(RequestId id, std::string_view verb, std::string_view json, Instant now) {
  parts_->context.now = now;
  parts_->admin.request(id, verb, json);
}

Output Agent::turn(Instant now) {
  Parts& parts = *parts_;
  Context& context = parts.context;
  context.now = now;
  if (parts.wake_at != kNever && now - parts.wake_at > context.options.suspect_after() / 2) {
    QUORATE_PROBE("timers_ran_late");
    parts.detector.ran_late();
    context.last_heard = now;
  }
  if (context.local.status && !parts.stuck) {
    // One part's work may be another's input, so go round until nothing more changes.
    bool again = true;
    for (unsigned pass = 0; again && pass < kMaxPasses; ++pass) {
      const std::uint64_t revision = context.map.revision();
      context.out.wake_at = kNever;
      parts.pass();
      again = !context.loopback.empty() || revision != context.map.revision();
    }
    if (again) context.wake_by(now);
    context.relay.turn();
    parts.flag_routing();
  }
  parts.wake_at = context.out.wake_at;
  return std::exchange(context.out, {});
}

std::shared_ptr<const Routing> Agent::routing() const { return make_routing(map()); }

Stats Agent::stats() const {
  const Context& context = parts_->context;
  Stats stats = context.stats;
  stats.roll = context.map.roll().number;
  stats.copies = context.map.roll().replicas + 1;
  stats.min_copies = context.map.min_copies();
  stats.seats = context.map.roll().seats.size();
  stats.seated = context.map.roll().seats_run(context.id, context.run);
  return stats;
}

const Map& Agent::map() const { return parts_->context.map; }

}  // namespace quorate::cluster
