// A node's real path for requests, on top of the simulator's real copy, store and agent: Stream, Dispatcher,
// Checks, Executor and Keyspace. It wires them as node::Server does. It has no hubs, users, standby or reads
// at replicas.
#pragma once

#include <list>

#include "keyspace/keyspace.h"
#include "node/clients/dispatcher.h"
#include "node/gateways.h"
#include "sim/requests/port.h"
#include "sim/tenant.h"

namespace quorate::sim::requests {

class Node final : public Tenant, public commands::Host, node::Clock {
 public:
  // `is_full` says whether the shards are at their limit of memory.
  Node(Home home, const bool& is_full) : home_(home), stage_(home.stage), is_full_(is_full) {}
  // The connections would otherwise end in the order of a hash table, which differs between runs.
  ~Node() override { std::ranges::for_each(ports_, &Port::vanish); }

  static const commands::Table& table();

  void accept(gateways::Wire& wire);
  node::Gateways& gateways() { return path_->gateways; }
  const serving::Service& service() const { return path_->service; }

  replication::Dataset& dataset() override { return data_; }
  void attach(replication::ShardCopy& replica) override { path_.emplace(*this, replica); }
  void update(cluster::RoutingUpdate update) override;
  Instant turn() override;
  void release(const replication::Progress& progress) override {
    path_->service.replies.release(progress, now_);
  }
  void abandon() override { path_->service.abandon(); }

 private:
  // So that a seed replays, it loads on the calling thread, and does not measure the heap that all nodes
  // share.
  struct Data final : keyspace::Keyspace {
    void begin_load(std::uint64_t /*stored_bytes*/) override {}
    std::uint64_t snapshot_bytes() const override { return 100 * counts().keys; }
  };
  struct Path {
    Path(Node& node, replication::ShardCopy& replica);

    replication::ShardCopy& replica;
    node::Stats stats;
    commands::Executor executor;
    serving::Service service;
    node::Clients clients;
    node::SlowLog slow_log;
    node::Dispatcher dispatcher;
    node::Gateways gateways;
  };

  static node::Settings settings();
  void read_clients();
  Instant turn_replica();
  void follow_view();

  // Each reading takes some time, so that turns end and clients queue.
  Instant now() override;
  ClusterTime cluster_time(Instant now) override;

  Instant clock() override { return now_; }
  ShardId shard() override {
    return path_->replica.view() != nullptr ? path_->replica.view()->shard : ShardId();
  }
  bool out_of_memory() override { return is_full_; }
  bool is_open(std::optional<Slot> slot, bool write) override;
  bool is_source_of(Slot slot) override;
  void push(commands::Session& session, std::string_view message) override;
  void disconnect(commands::Session& session) override;
  void log(std::string_view /*line*/) override {}

  const Home home_;
  Stage& stage_;
  const bool& is_full_;
  const Duration longest_step_ = stage_.any_scale(1us, 200us);
  Instant now_ = home_.clock.now();
  std::pair<Epoch, bool> followed_view_;
  const node::Settings settings_ = settings();
  Data data_;
  std::list<Port> ports_;
  std::optional<Path> path_;
};

}  // namespace quorate::sim::requests
