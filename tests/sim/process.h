// One run of a node: the real Agent, ShardCopy and Store on simulated threads, wired as the server wires
// them.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "cluster/agent.h"
#include "replication/shard_copy.h"
#include "sim/front.h"
#include "sim/lists.h"
#include "sim/machine.h"
#include "sim/socket.h"
#include "sim/tenant.h"
#include "sim/thread.h"
#include "storage/store.h"

namespace quorate::serving {
class FeedService;
}

namespace quorate::sim {

class World;

// Every node has the true time for its marks.
inline std::int64_t feed_time(Instant at) { return 1 + at.time_since_epoch() / 1ms; }

// The data thread: clients, links and the copy.
class DataSide final : private replication::Host {
 public:
  DataSide(World& world, Process& process, replication::Disk& disk);

  void submit(Command command);
  void update(cluster::RoutingUpdate update);
  void order(replication::Order order);
  // Reads an export as a backup does. It must end equal to the data.
  void begin_export();
  std::weak_ptr<serving::FeedService> open_feed(const feed::Request& request);  // Empty if it is refused.
  void close_feed(const std::shared_ptr<serving::FeedService>& feed) { std::erase(feeds_, feed); }
  Socket& accept();
  void ask_for(replication::AckAfter rule) { replica_.ask_for(rule); }
  void set_users(std::uint64_t digest) { replica_.set_users(digest); }
  void shut_down() { replica_.shut_down(); }
  Instant turn();

  const replication::ShardCopy& replica() const { return replica_; }
  void compact() { replica_.compact(); }
  const Lists& lists() const { return lists_; }
  std::vector<Socket*> sockets() const;

 private:
  struct Link {
    Socket* socket = nullptr;
    std::string received;
  };

  replication::LinkId connect(const Address& node) override;
  void send(replication::LinkId link, std::string_view head, std::string_view body) override;
  std::size_t unsent(replication::LinkId link) const override;
  replication::Delivery delivery(replication::LinkId link) const override;
  replication::PacketCounts packets(replication::LinkId link) const override;
  ProcessorWaits processor_waits() const override;
  void close(replication::LinkId link) override;
  void report(replication::Report report) override;
  bool set_aside(const replication::Overruled&) override;
  bool set_tail_aside(const replication::OverruledTail& tail) override;
  void release(const replication::Progress& progress) override;
  void abandon() override { tenant_ ? tenant_->abandon() : front_.abandon(); }

  replication::LinkId add_link();
  void read_link(replication::LinkId id);
  void read_export();
  void read_time();
  Instant serve_front();

  World& world_;
  Process& process_;
  Lists lists_;
  const std::unique_ptr<Tenant> tenant_;  // May be null.
  std::map<replication::LinkId, Link> links_;
  replication::LinkId last_link_;
  replication::ShardCopy replica_;
  replication::EntrySource tail_source_;
  std::string tail_entries_;
  Front front_;
  std::shared_ptr<replication::Export> export_;
  Lists exported_;
  std::vector<std::shared_ptr<serving::FeedService>> feeds_;
};

// It must outlive the simulation, though end() soon frees most of it.
class Process {
 public:
  using Answered = std::function<void(const cluster::Answer&)>;
  enum class Part { kData, kBus, kDisk, kLog, kAll };

  Process(World& world, Machine& machine);

  // Without power, its peers get no word, and a save in progress may or may not be on the disk.
  void end(bool powered);
  // What SIGTERM does, with or without handing over first.
  void stop(bool leave_first);
  // Calls `end_it` in the middle of the disk threads' work, just before that many changes have been made.
  void interrupt_disk_work(unsigned changes, Task end_it);
  void spare_disk_work();
  void pause(Part part);
  void resume(Part part);
  void set_lag(Duration lag);
  void disk_speed_changed();
  void cores_changed();
  void set_clock_rate(int percent);
  void ask_for(replication::AckAfter rule);
  void jump_clock(Duration ahead);

  void submit(Command command);
  void receive(const Address& from, std::string bytes);
  void refused(const Address& to);
  void request(std::string verb, std::string json, Answered answered);
  void set_vitals(const cluster::Vitals& vitals) {
    bus_thread_.post([this, vitals] { agent_->set_vitals(vitals, clock_.now()); });
  }

  bool alive() const { return alive_; }
  bool stopping() const { return stopping_; }
  NodeNumber number() const { return machine_.number; }
  const cluster::Agent& agent() const { return *agent_; }
  DataSide& data() { return *data_; }
  const Clock& clock() const { return clock_; }

 private:
  friend class DataSide;

  std::vector<Thread*> threads(Part part);
  Instant guarded(const std::function<Instant()>& step);
  Instant bus_turn();
  void check_routing(const cluster::RoutingUpdate& update);
  void save(cluster::Files files);
  void finish_save();
  void seal(std::string state);
  void finish_seal();
  void set_stuck(bool stuck);

  World& world_;
  Machine& machine_;
  bool alive_ = true;
  bool stopping_ = false;
  Clock clock_;
  Thread data_thread_;
  Thread bus_thread_;
  Thread table_thread_;
  Thread log_thread_;
  Thread snapshot_thread_;
  Channel orders_;
  Channel reports_;
  std::unique_ptr<Mount> mount_;
  std::unique_ptr<storage::Store> store_;
  std::unique_ptr<DataSide> data_;
  std::unique_ptr<cluster::Agent> agent_;
  std::unique_ptr<cluster::Routing> routing_;  // With every update so far.
  std::optional<cluster::Files> saving_;
  std::optional<std::string> sealing_;
  std::map<cluster::RequestId, Answered> requests_;
  cluster::RequestId last_request_ = 0;
  Task on_interrupt_;
  std::uint64_t roll_ = 0;
  unsigned data_stalls_ = 0;  // Odd while the data thread alone is paused.
};

}  // namespace quorate::sim
