#include "sim/requests/node.h"

#include "commands/call.h"
#include "commands/families.h"
#include "commands/table.h"

namespace quorate::sim::requests {
namespace {

using commands::Call;
using replication::Gate;

constexpr std::int64_t kUnixStart = 1'800'000'000'000'000;

// Streams borrow their buffers from it. It never turns.
net::Loop& lender() {
  static net::Loop loop;
  return loop;
}

Node& node_of(const Call& call) { return static_cast<Node&>(call.executor.host()); }

// A server's own handlers for these three need all of its parts.
void hello(Call& call) {
  call.session.gateway = true;
  if (call.size() > 4)
    call.session.gateway_level = static_cast<ProtocolLevel>(*call.integer(call.size() - 1));
  node_of(call).gateways().add_link(call.session.id, std::string(call[2]),
                                    call.size() > 3 && call.is(3, "watch"));
  call.reply.bulk("c1");
}

void whole_map(Call& call) {
  const cluster::Routing& routing = node_of(call).service().router.routing();
  call.reply.array(5);
  call.reply.bulk("c1");
  call.reply.array(routing.shards.size());
  for (const cluster::Routing::Shard& shard : routing.shards) node::write_shard(call.reply, routing, shard);
  call.reply.array(0);
  call.reply.integer(0);
  call.reply.integer(routing.level);
}

void tell_epoch(Call& call) {
  call.reply.integer(static_cast<std::int64_t>(node_of(call).service().epoch().value));
}

constexpr commands::Command kCommands[] = {
    {"gateway|epoch", 2, commands::kNoAuth, commands::Group::kConnection, commands::kNoKeys, tell_epoch},
    {"gateway|hello", -3, commands::kNoAuth, commands::Group::kConnection, commands::kNoKeys, hello},
    {"gateway|map", 2, commands::kNoAuth, commands::Group::kConnection, commands::kNoKeys, whole_map},
};

}  // namespace

const commands::Table& Node::table() {
  static const commands::Table table([] {
    std::vector<commands::Family> families = commands::builtin_families();
    families.emplace_back(kCommands);
    return families;
  }());
  return table;
}

node::Settings Node::settings() {
  node::Settings settings{};
  settings.maxclients = 10'000;
  settings.client_memory = settings.max_request_size = settings.subscriber_backlog = 1 << 30;
  settings.hold_time = serving::Options().hold_time;
  settings.slowlog_log_slower_than = UINT64_MAX;
  return settings;
}

Node::Path::Path(Node& node, replication::ShardCopy& replica)
    : replica(replica),
      executor(node.data_, node, {.seed = node.stage_.random()}, {kCommands}),
      service({}, replica, stats, node.now_),
      clients(executor, node.settings_, stats),
      slow_log(node.settings_),
      dispatcher(node.settings_, executor, replica, service, clients, slow_log, stats, node),
      gateways(clients, dispatcher) {
  const auto no_late_answer = [](const auto&... /*request*/) { return node::LateAnswer(); };
  dispatcher.forward_reads = no_late_answer;
  dispatcher.list_keys = no_late_answer;
  dispatcher.ask_about_change = no_late_answer;
  dispatcher.checks().judge_login = [](node::LoginStake, Instant) { return node::LoginVerdict::kRun; };
  dispatcher.checks().logins_trusted_until = [] { return kNever; };
  executor.set_served({}, {});
}

Instant Node::now() {
  return now_ = std::max(now_, home_.clock.now()) + stage_.random.between(0us, longest_step_);
}

node::Clock::ClusterTime Node::cluster_time(Instant /*now*/) {
  return {true, kUnixStart + stage_.now().time_since_epoch().count()};
}

void Node::accept(gateways::Wire& wire) {
  ports_.emplace_back(wire, home_.thread);
  home_.thread.wake();
}

void Node::update(cluster::RoutingUpdate update) {
  path_->service.router.update(std::move(update), now_ = std::max(now_, home_.clock.now()));
  path_->dispatcher.checks().lost_slots().update(path_->service.router.routing(), now_);
  path_->gateways.update(path_->service.router.routing());
}

void Node::read_clients() {
  ports_.remove_if([](const Port& port) { return port.is_closed(); });
  std::vector<Port*> in_any_order;
  for (Port& port : ports_) {
    if (port.is_new()) {
      auto client = std::make_unique<node::Connection>(lender(), path_->dispatcher);
      port.open(*client);
      path_->clients.add(std::move(client), now_);
    }
    if (port.has_news())
      in_any_order.insert(in_any_order.begin() + stage_.random.below(in_any_order.size() + 1), &port);
  }
  for (Port* const port : in_any_order) port->read(stage_.random);
}

Instant Node::turn() {
  node::Dispatcher& dispatcher = path_->dispatcher;
  now_ = std::max(now_, home_.clock.now());
  follow_view();
  read_clients();
  Instant due = turn_replica();
  const std::uint64_t work = dispatcher.work_done();
  due = std::min(due, dispatcher.resume(now_));
  if (dispatcher.work_done() != work) due = std::min(turn_replica(), dispatcher.has_waiting() ? now_ : due);
  due = std::min(due, path_->clients.tick(now_));
  for (Port& port : ports_) port.send();
  return std::ranges::any_of(ports_, &Port::has_news) ? now_ : due;
}

Instant Node::turn_replica() {
  const Instant due = path_->replica.turn(home_.clock.now());
  follow_view();
  const bool was_cut_off = path_->service.router.cut_off();
  path_->service.turn(home_.clock.now());
  if (was_cut_off || !path_->service.router.cut_off()) return due;
  path_->executor.keep_waiters_of({});
  return now_;
}

void Node::follow_view() {
  const replication::View* const view = path_->replica.view();
  const std::pair latest(view != nullptr ? view->epoch : Epoch(), path_->replica.leading());
  if (latest.second && !followed_view_.second) path_->dispatcher.excuse_backlog(now_);
  if (std::exchange(followed_view_, latest) == latest) return;
  home_.thread.wake();
  if (view != nullptr) path_->dispatcher.checks().lost_slots().update(*view, latest.second, now_);
  if (latest.second) return path_->executor.set_served(view->tenure, view->slots);
  path_->executor.set_served({}, {});
  if (view != nullptr) data_.set_served(view->slots);
}

bool Node::is_open(std::optional<Slot> slot, bool write) {
  return path_->replica.gate(slot, write, path_->executor.now()) == Gate::kOpen;
}

bool Node::is_source_of(Slot slot) {
  return path_->service.gate({.slot = slot}, path_->executor.now()) == Gate::kOpen;
}

void Node::push(commands::Session& session, std::string_view message) {
  path_->dispatcher.push(static_cast<node::Connection&>(session), message);
}

void Node::disconnect(commands::Session& session) {
  path_->dispatcher.finish(static_cast<node::Connection&>(session));
}

}  // namespace quorate::sim::requests
