#include "cluster/context.h"

#include <fmt/format.h>

#include "base/check.h"
#include "cluster/wire/fragments.h"

namespace quorate::cluster {

Context::Context(const Boot& boot, const Options& settings, Instant start)
    : options(settings),
      now(start),
      random(boot.seed),
      id(boot.id),
      run(boot.new_id ? first_run_of(id) : RunId(random.nonzero())),
      last_heard(start),
      last_trouble(start),
      unix_offset_us_(boot.unix_us - start.time_since_epoch().count()) {
  map.overwrite({.id = id, .run = run, .address = boot.address, .host = boot.host, .rack = boot.rack});
  QUORATE_CHECK(self().valid());
}

const Record* Context::led_record() const {
  const Record* record = home_record();
  return record && record->led_by(self().copy) ? record : nullptr;
}

const NodeEntry* Context::rebalancer() const {
  for (const Seat& seat : map.roll().seats) {
    const NodeEntry* entry = map.node(seat.node);
    if (entry && entry->alive() && entry->run == seat.run && !entry->leaving) return entry;
  }
  return nullptr;
}

bool Context::leading() const { return led_record() != nullptr; }

bool Context::cluster_stopping() const {
  const auto leaving = std::ranges::count_if(map.roll().seats, [this](const Seat& seat) {
    const NodeEntry* entry = map.node(seat.node);
    return entry && entry->leaving && entry->alive();
  });
  return static_cast<std::size_t>(leaving) >= map.roll().majority();
}

Header Context::header() const {
  return {
      .cluster = map.cluster, .node = id, .run = run, .version = self().version, .roll = map.roll().number};
}

void Context::emit(const Address& to, std::uint64_t key, RunId run, std::string_view head,
                   std::span<const std::string> bodies) {
  for (const std::string& body : bodies) {
    std::string bytes;
    bytes.reserve(sizeof key + head.size() + body.size());
    ByteWriter writer(bytes);
    writer.fixed(key);
    writer.raw(head);
    writer.raw(body);
    QUORATE_CHECK(bytes.size() <= kMaxDatagram);
    ++stats.datagrams_sent;
    stats.bytes_sent += bytes.size();
    out.datagrams.push_back({to, std::move(bytes), run});
  }
}

void Context::send(const NodeId& to, const Message& message) { send(std::span(&to, 1), message); }

void Context::send(std::span<const NodeId> to, const Message& message) {
  const std::string head = encoded(header());
  const std::vector<std::string> bodies = datagram_bodies(message);
  for (const NodeId& node : to) {
    if (node == id) {
      loopback.emplace_back(Sender{header(), self().address}, message);
    } else if (const NodeEntry* entry = map.node(node)) {
      emit(entry->address, key_of(node), entry->run, head, bodies);
    }
  }
}

void Context::ask(std::span<const NodeId> to, const Message& message, const Backoff& timer) {
  if (!timer.repeated()) return relay.send(to, message);
  relay.doubt(to);
  send(to, message);
}

void Context::send_to_address(const Address& to, const Message& message) {
  emit(to, 0, {}, encoded(header()), datagram_bodies(message));
}

void Context::reply(const Sender& to, const Message& message, const Header& as) {
  if (to.node == id && to.run == run) {
    loopback.emplace_back(Sender{as, self().address}, message);
  } else if (!to.relay || !relay.send_back(to, message, as)) {
    emit(to.address, key_of(to.node), to.run, encoded(as), datagram_bodies(message));
  }
}

std::vector<NodeId> Context::shard_peers() const {
  std::vector<NodeId> nodes;
  if (const Record* record = home_record()) {
    for (const Member& member : record->in_sync) {
      if (member.node != id) nodes.push_back(member.node);
    }
  }
  return nodes;
}

void Context::broadcast(const Message& message, Reach reach) {
  constexpr std::size_t kLargeCluster = 128;
  const bool everyone = reach == Reach::kEveryone || map.nodes().size() < kLargeCluster;
  const std::vector<NodeId> first = shard_peers();
  send(first, message);
  std::vector<NodeId> nodes;
  for (const NodeEntry& entry : map.nodes()) {
    const bool wanted = everyone || entry.shard == home || map.roll().seat_of(entry.id);
    if (wanted && entry.alive() && entry.id != id && std::ranges::find(first, entry.id) == first.end())
      nodes.push_back(entry.id);
  }
  relay.send(nodes, message);
}

bool Context::learn(const NodeEntry& entry) {
  const NodeEntry* known = map.node(entry.id);
  if (known && entry.precedence() <= known->precedence()) return false;
  if (!known || known->run != entry.run || known->alive() != entry.alive()) last_trouble = now;
  if (!known || known->address != entry.address || entry.forgotten()) map_unsaved = true;
  if (home && entry.shard == home &&
      (!known || known->shard != home || incarnation_of(known->version) != incarnation_of(entry.version)))
    shard_peer_unsaved = true;
  if (known && known->alive() != entry.alive()) {
    log({.kind = entry.alive() ? "node-back" : "node-failed",
         .text = fmt::format("{} is {}", entry.name(), entry.alive() ? "back" : "FAIL"),
         .shard = entry.shard,
         .node = entry.id});
  }
  return map.merge(entry);
}

bool Context::learn(const Record& record) {
  const Record* known = map.record(record.shard());
  if (known && record.epoch <= known->epoch) return false;
  if (known && known->tenure != record.tenure && !record.retired()) {
    log({.kind = "new-primary",
         .text = fmt::format("shard {} is led by {} from epoch {}", record.shard().value,
                             map.name(record.primary().node), record.tenure.value),
         .shard = record.shard(),
         .node = record.primary().node,
         .epoch = record.epoch});
  }
  rerouted |= !known || known->tenure != record.tenure || known->slots != record.slots;
  map_unsaved = true;
  return map.merge(record);
}

void Context::learn(const News& news) {
  for (const NodeEntry& entry : news.nodes) learn(entry);
  for (const Record& record : news.records) learn(record);
}

void Context::log(Event event) {
  event.time_us = unix_offset_us_ + now.time_since_epoch().count();
  if (events_.size() == kEventsKept) events_.pop_front();
  events_.push_back(event);
  out.events.push_back(std::move(event));
}

}  // namespace quorate::cluster
