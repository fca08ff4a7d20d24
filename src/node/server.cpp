#include "node/server.h"

#include "base/overloaded.h"
#include "node/commands/families.h"
#include "node/memory.h"
#include "node/memory_limits.h"
#include "os/clock.h"
#include "os/entropy.h"
#include "os/log.h"
#include "os/text_file.h"

namespace quorate::node {
namespace {

using replication::Gate;

constexpr Duration kHousekeepEvery = 1s;
constexpr Duration kShareMemoryEvery = 10s;
// A thread that never sleeps delays those that it wakes, which the kernel likes to put on the same core.
constexpr Duration kPauseInFreeing = 250us;
// Expiry makes up for this much of a long turn, so that it keeps pace with a node that is never idle.
constexpr Duration kMaxExpiryArrears = 1ms;
constexpr Duration kWaitForHubs = 250ms;
// The kernel takes about ten milliseconds to free this much.
constexpr std::size_t kHeapWorthKeeping = 32 << 20;

replication::Options replication_options(const Settings& settings) {
  replication::Options options;
  options.timing = {settings.timeouts()};
  options.compact_after_bytes = settings.compact_after;
  options.backlog_bytes = std::min(settings.backlog_memory, memory_allowed() / 8);
  return options;
}

storage::Options storage_options(const Settings& settings) {
  storage::Options options{.ring_folder = settings.ring_folder};
  options.segment_bytes = std::min(options.segment_bytes, settings.compact_after / 4);
  return options;
}

// The other in-sync nodes of this node's shard: its primary, and those that may succeed it.
std::vector<Address> mates(const cluster::Routing& routing) {
  std::vector<Address> addresses;
  const cluster::Routing::Node& self = routing.nodes[routing.self];
  for (const cluster::Routing::Node& node : routing.nodes) {
    if (&node != &self && node.in_sync && !node.failed && node.shard == self.shard)
      addresses.push_back(node.address);
  }
  return addresses;
}

os::LogLevel log_level(std::string_view name) {
  using enum os::LogLevel;
  return name == "debug" ? kDebug : name == "info" ? kInfo : name == "warning" ? kWarning : kError;
}

}  // namespace

Server::Server(Settings initial, std::string version, NodeResources resources)
    : settings(std::move(initial)),
      version(std::move(version)),
      started_at(os::now()),
      run_id(os::entropy()),
      trust(settings, started_at),
      shutdown_(*this, loop_),
      news_(loop_),
      resolver_([this] { loop_.wake(); }),
      folder(std::move(resources.folder)),
      data(os::entropy()),
      store(std::in_place, folder.path(), folder.id(), storage_options(settings), loop_,
            [this] { loop_.wake(); }),
      replica(folder.id(), replication_options(settings), data, store->disk(), *this, os::entropy()),
      executor(data, *this, {.version = this->version, .seed = os::entropy()}, server_families()),
      service({.has_seeds = !settings.join.empty()}, replica, stats, started_at),
      clients(executor, settings, stats),
      slow_log(settings),
      dispatcher(settings, executor, replica, service, clients, slow_log, stats),
      links(loop_, std::move(resources.link_listener), settings.cluster_secret, trust.for_links(), resolver_,
            stats),
      broadcaster(
          links, stats,
          [this](std::string_view channel, std::string_view message) { executor.deliver(channel, message); }),
      bus(settings, folder, std::move(resources.bus_socket), resolver_, stats.bus, news_),
      listener(std::in_place, loop_, std::move(resources.client_listener),
               [this](os::Fd socket) { accept(std::move(socket)); }),
      last_rate_sample_(started_at, 0) {
  apply_settings();
  loop_.choose_io(settings.io);
  for (const Address& seed : settings.join) resolver_.learn(seed.bus());
  executor.set_served({}, {});
  links.set_user(Purpose::kReplication, *this);
  dispatcher.serve_http = std::bind_front(&http::Site::serve, &site_);
}

void Server::apply_settings() {
  os::set_log_level(log_level(settings.log_level));
  service.router.options().hold_time = settings.hold_time;
  service.router.options().gather_time = settings.gather_time;
  replica.ask_for(settings.ack_after == "disk" ? replication::AckAfter::kDisk
                                               : replication::AckAfter::kMemory);
  commands::Options& options = executor.options();
  options.max_reply_bytes = settings.largest_request() + (1 << 10);
  options.max_transaction_bytes = settings.largest_request();
  options.script_time = std::min(settings.script_time, settings.stall_timeout / 2);
  executor.set_event_classes(settings.notify_keyspace_events);
  executor.set_evictable_keys(settings.evictable_keys);
}

// Neighbours in a control group come and go without any news, so this is also looked at now and then.
void Server::follow_memory_share(Instant now) {
  const unsigned nodes = nodes_on_this_machine(router.routing());
  if (nodes == memory_shared_.first && now < memory_shared_.second + kShareMemoryEvery) return;
  memory_shared_ = {nodes, now};
  share_memory(settings, memory_allowed(nodes));
  apply_settings();
}

void Server::run() {
  service_manager.notify("READY=1");
  for (Instant due = turn(); !shutdown_.done(); due = turn()) {
    const replication::Rest rest = replica.rest();
    loop_.turn(due, {rest.until, rest.awaited ? links.fd(rest.awaited) : -1});
  }
  store.reset();
}

Instant Server::turn() {
  const Instant now = os::now();
  bus.beat(now);
  read_news(now);
  Instant due = std::min(live.tick(router.routing(), now), tend_keyspace(now));
  Instant replica_due = turn_replica(now);
  // The replica's turn may have opened the gate for waiting clients, whose commands need another.
  const std::uint64_t work = dispatcher.work_done();
  due = std::min({due, shutdown_.tick(now), dispatcher.resume(now)});
  if (dispatcher.work_done() != work) {
    replica_due = turn_replica(os::now());
    if (dispatcher.has_waiting()) due = now;
  }
  return std::min({due, clients.tick(now), replica_due, housekeep(now), broadcaster.tick(now),
                   links.tick(now), service_manager.tick(now), listener ? listener->tick(now) : kNever});
}

void Server::read_news(Instant now) {
  for (BusNews& news : news_.collect()) {
    std::visit(Overloaded{[&](std::shared_ptr<const cluster::Routing>& routing) {
                            service.router.update(std::move(routing), now);
                            follow_memory_share(now);
                            for (const auto& node : router.routing().nodes)
                              resolver_.learn(node.address.bus());
                            links.set_cluster(router.routing().cluster, router.routing().level, folder.id());
                            links.stand_by(mates(router.routing()));
                            broadcaster.update(router.routing());
                            gateways.update(router.routing());
                          },
                          [&](replication::Order& order) { replica.order(std::move(order), now); },
                          [&](cluster::Answer& answer) {
                            if (const auto entry = awaited_.extract(answer.id))
                              entry.mapped()(std::move(answer));
                          }},
               news);
  }
}

void Server::ask_agent(std::string verb, std::string json, std::function<void(cluster::Answer)> on_answer) {
  awaited_[++last_request_] = std::move(on_answer);
  bus.request(last_request_, std::move(verb), std::move(json));
}

Instant Server::turn_replica(Instant now) {
  const Instant due = replica.turn(now);
  follow_view();
  service.turn(now);
  return due;
}

void Server::follow_view() {
  const replication::View* const view = replica.view();
  const std::pair latest(view != nullptr ? view->epoch : Epoch(), replica.leading());
  if (std::exchange(followed_view_, latest) == latest) return;
  loop_.wake();  // Blocked clients may have been woken.
  replica_reads.follow_view();
  if (replica.leading()) return executor.set_served(view->tenure, view->slots);
  dispatcher.forget_first_write();
  first_write_noted_ = false;
  executor.set_served({}, {});
  if (view != nullptr) data.set_served(view->slots);  // So that a replica's DBSIZE counts its keys.
}

void Server::sweep_sessions(Instant now) {
  next_session_sweep_ = now + keyspace::Keyspace::kSweepSessionsEvery;
  if (!replica.leading() || data.served().empty() || data.sessions().sessions().empty()) return;
  const Slot slot = data.served().ranges().front().first;
  if (replica.gate(slot, true, now) != Gate::kOpen) return;
  data.begin(slot, os::unix_micros() / 1000);
  data.sweep_sessions();
  if (const std::string_view entries = data.end(); !entries.empty())
    replica.executed(entries, data.written_keys());
}

Instant Server::tend_keyspace(Instant now) {
  if (now >= next_session_sweep_) sweep_sessions(now);
  while (now >= next_expiry_ && replica.leading()) {
    follow_view();
    data.begin(0, os::unix_micros() / 1000);
    next_expiry_ = std::max(next_expiry_, now - kMaxExpiryArrears) + data.expire_step([&](Slot slot) {
      return importers.use_count() == 1 && replica.gate(slot, true, now) == Gate::kOpen;
    });
    if (const std::string_view entries = data.end(); !entries.empty())
      dispatcher.hold_messages(replica.executed(entries, data.written_keys()));
  }
  if (data.free_in_pace()) return now + kPauseInFreeing;
  return std::min(defragmenter.step(now), replica.leading() ? next_expiry_ : kNever);
}

Instant Server::housekeep(Instant now) {
  if (now < next_housekeeping_) return next_housekeeping_;
  next_housekeeping_ = now + std::min(kHousekeepEvery, settings.stall_timeout / 4);
  const auto [then, commands] = std::exchange(last_rate_sample_, {now, stats.commands});
  if (now > then && stats.commands >= commands)
    stats.commands_per_second = (stats.commands - commands) * 1'000'000 / (now - then).count();
  checkup_.run(*this, now);
  trust.check(health, stats, static_cast<bool>(router.routing().cluster), now);
  follow_memory_share(now);
  if (replica.stats().status.phase == replication::Status::Phase::kFollowing) stats.last_seen_following = now;
  stats.note_snapshots(replica.stats().counters.snapshots);
  peak_memory = std::max(peak_memory, keyspace::Keyspace::used_bytes());
  if (!heap_keeper_ && peak_memory > kHeapWorthKeeping)
    heap_keeper_ = start_heap_keeper(loop_.socket_holders());
  return next_housekeeping_;
}

void Server::accept(os::Fd socket) {
  const bool secure = settings.tls_for_clients();
  if (!clients.make_room()) return clients.turn_away(socket.get(), secure);
  auto client = std::make_unique<Connection>(loop_, dispatcher);
  client->open(std::move(socket), secure ? trust.for_clients()->accept(settings.tls_auth_clients) : nullptr);
  clients.add(std::move(client), os::now());
}

// ---- For commands ----

Instant Server::clock() { return os::now(); }

Duration Server::processor_time() { return os::thread_processor_time(); }

bool Server::is_open(std::optional<Slot> slot, bool write) {
  return replica.gate(slot, write, executor.now()) == Gate::kOpen;
}

bool Server::may_evict(Slot slot) { return importers.use_count() == 1 && is_open(slot, true); }

void Server::push(commands::Session& session, std::string_view message) {
  dispatcher.push(static_cast<Connection&>(session), message);
}

void Server::broadcast(std::string_view channel, std::string_view message) {
  broadcaster.publish(channel, message);
}

// A client expects every message that is published after it has seen its subscription confirmed.
void Server::interest(std::string_view name, bool pattern, bool wanted) {
  broadcaster.set_interest(name, pattern, wanted);
  if (!wanted || broadcaster.settled()) return;
  dispatcher.delay_reply([this, deadline = os::now() + kWaitForHubs](resp::Writer&, Instant now) {
    return broadcaster.settled() || now >= deadline ? std::nullopt : std::optional(deadline);
  });
}

std::string Server::describe(const commands::Session& session) {
  return std::string(os::trimmed(describe_client(static_cast<const Connection&>(session))));
}

void Server::disconnect(commands::Session& session) { dispatcher.finish(static_cast<Connection&>(session)); }

void Server::log(std::string_view line) { os::log_info("A script says: {}", line); }

// ---- For replication ----

bool Server::set_aside(const replication::Overruled& copy) { return overruled.step(copy, os::now()); }

void Server::release(const replication::Progress& progress) {
  service.replies.release(progress, os::now());
  if (!first_write_noted_ && dispatcher.first_write().round && progress.passes(dispatcher.first_write())) {
    first_write_noted_ = true;
    bus.report(replication::Note{"acknowledged its first write as primary", true});
  }
}

std::size_t Server::on_link_input(LinkId link, std::string_view bytes) {
  return replica.received(link, bytes, os::now());
}

void Server::on_link_closed(LinkId link) {
  replica.link_closed(link, os::now());
  bus.link_broke();
}

}  // namespace quorate::node
