#include "node/command_host.h"

#include <algorithm>

#include "keyspace/keyspace.h"
#include "os/log.h"
#include "os/socket.h"
#include "os/text_file.h"

namespace quorate::node {
namespace {

using replication::Gate;

}  // namespace

bool CommandHost::out_of_memory() {
  constexpr std::size_t kSmallWrite = 1 << 10;
  const std::uint64_t limit = parts_.settings.maxmemory;
  return limit != 0 && keyspace::Keyspace::used_bytes() + kSmallWrite > limit;
}

// The leeway lets consumers and scripts work off a queue that has filled the shard.
bool CommandHost::is_far_past_memory_limit() {
  constexpr std::uint64_t kLeastLeeway = 32 << 20;
  const std::uint64_t limit = parts_.settings.maxmemory, used = keyspace::Keyspace::used_bytes();
  return limit != 0 && used > limit && used - limit > std::max(limit / 32, kLeastLeeway);
}

std::optional<resp::Reason> CommandHost::shortage() { return serving::reason_for(parts_.replica.shortage()); }

Instant CommandHost::clock() { return os::now(); }

Duration CommandHost::processor_time() { return os::thread_processor_time(); }

bool CommandHost::is_open(std::optional<Slot> slot, bool write) {
  const Gate gate = parts_.replica.gate(slot, write, parts_.executor.now());
  return gate == Gate::kOpen || (gate == Gate::kStandby && !write);
}

bool CommandHost::is_source_of(Slot slot) {
  return parts_.service.gate({.slot = slot}, parts_.executor.now()) == Gate::kOpen;
}

ShardId CommandHost::shard() {
  return parts_.replica.view() != nullptr ? parts_.replica.view()->shard : ShardId();
}

std::optional<Tenure> CommandHost::latest_recovery() {
  const cluster::Routing& routing = parts_.service.router.routing();
  const replication::View* const view = parts_.replica.view();
  for (const cluster::Routing::Shard& shard : routing.shards) {
    if (view != nullptr && shard.id == view->shard && shard.epoch.value >= view->tenure.value)
      return shard.recovery;
  }
  return std::nullopt;
}

bool CommandHost::forwards_writes() { return parts_.replica.view() != nullptr; }

bool CommandHost::is_listed_as_primary() {
  const cluster::Routing& routing = parts_.service.router.routing();
  const auto own = routing.nodes[routing.self].shard;
  return own &&
         (routing.shards[*own].contact == routing.self || routing.shards[*own].primary == routing.self);
}

std::string_view CommandHost::stand_in_error(const commands::Session& session) {
  const auto& client = static_cast<const Connection&>(session);
  const bool there =
      client.is_open() && os::Endpoint::local_of(client.fd()).address().port == parts_.settings.stand_in_port;
  return there ? parts_.stand_in.error() : "";
}

ProtocolLevel CommandHost::protocol_level() { return parts_.service.router.routing().level; }

bool CommandHost::may_miss_a_shard(const commands::Session& session) {
  return parts_.dispatcher.checks().lost_slots().may_miss_a_shard(static_cast<const Connection&>(session));
}

bool CommandHost::may_start_over(const commands::Session& session) {
  return static_cast<const Connection&>(session).is_starting_over();
}

bool CommandHost::may_evict(Slot slot) { return !parts_.imports.under_way() && is_open(slot, true); }

void CommandHost::push(commands::Session& session, std::string_view message) {
  parts_.dispatcher.push(static_cast<Connection&>(session), message);
}

commands::Session* CommandHost::find_session(std::uint64_t id) {
  const Clients::ById& clients = families.client.clients.all();
  const auto found = clients.find(id);
  if (found == clients.end()) return nullptr;
  Connection& client = *found->second;
  return client.ending() || client.state == Connection::State::kRelaying ? nullptr : &client;
}

void CommandHost::guard_message(commands::Session& subscriber) {
  parts_.dispatcher.guard_message(static_cast<Connection&>(subscriber));
}

std::string CommandHost::describe(const commands::Session& session) {
  return std::string(os::trimmed(describe_client(static_cast<const Connection&>(session))));
}

// A link may name its client with any bytes. Clients expect a port, also where a replica has passed a read
// on.
std::string CommandHost::sender_address(const commands::Session& session) {
  std::string address = parts_.dispatcher.sender(session).address;
  return address.empty() ? "replica:0" : commands::is_printable_word(address) ? address : "unknown:0";
}

void CommandHost::record(const commands::Session& session, Deed deed, std::string_view what) {
  recorder(session).record(deed == Deed::kFlush ? cluster::EventKind::kFlush : cluster::EventKind::kUser,
                           what);
}

void CommandHost::disconnect(commands::Session& session) {
  parts_.dispatcher.finish(static_cast<Connection&>(session));
}

void CommandHost::log(std::string_view line) { os::log_info("A script says: {}", line); }

}  // namespace quorate::node
