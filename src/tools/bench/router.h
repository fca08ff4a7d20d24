// One thread's cluster client. It routes operations by slot, follows redirects, repeats what was refused, and
// never sends a write twice once its outcome is unknown.
#pragma once

#include <deque>
#include <future>
#include <list>
#include <memory>

#include "client/map_watcher.h"
#include "os/socket.h"
#include "tools/bench/connection.h"
#include "tools/bench/options.h"
#include "tools/bench/shards.h"
#include "tools/bench/traffic.h"

namespace quorate::tools::bench {

class Router : Connection::Listener {
 public:
  // Each submitted operation ends in exactly one succeeded() or failed(), which must not submit another.
  struct Observer {
    virtual void succeeded(const Operation& operation, Verdict verdict, const Answer& answer,
                           Instant now) = 0;
    virtual void failed(const Operation& operation, std::string_view cause, Instant now) = 0;
    virtual void retrying(std::string_view cause) = 0;
    virtual void sent(unsigned operations) = 0;  // In one pipeline.

   protected:
    ~Observer() = default;
  };

  struct Policy {
    unsigned pipeline;
    unsigned wait;
    Duration timeout;
    bool patient;  // For bulk work: a timeout counts from the shard's last answer, and anything is repeated.
    bool due_when_sent;  // For a closed loop, where time in the queue means nothing.
  };

  // `widths` holds the number of connections for each shard.
  Router(const Options& options, const Shards& shards, std::vector<unsigned> widths,
         client::MapWatcher& watcher, Traffic& traffic, Observer& observer);
  ~Router();

  void set_policy(const Policy& policy) { policy_ = policy; }
  void submit(const Operation& operation);
  // Sends what it can, waits for answers until `deadline` at most, and handles them.
  void turn(Instant deadline);

  std::int64_t outstanding() const { return outstanding_; }
  std::int64_t moving() const {
    return outstanding_ - stalled_load_;
  }                                 // Not counting shards that have stalled.
  bool backed_up(Slot slot) const;  // Its shard has stalled, with a full batch waiting for each connection.
  std::size_t connected() const;
  bool connecting() const;

 private:
  struct Link;
  // The connections to one node for one shard. Shards share none, so a stalled one cannot hold up another.
  struct Pool {
    std::size_t load() const { return queue.size() + refused.size() + in_flight; }

    Address address;
    unsigned shard;
    std::optional<os::Endpoint> endpoint;
    std::future<os::Endpoint> look_up;  // While one is under way.
    std::list<Link> links;
    std::deque<Link*> idle;
    std::deque<Operation> queue;
    std::deque<Operation> refused;  // To be tried again after a pause.
    std::size_t in_flight = 0;
    std::size_t slots = 0;
    Instant progress_at;
    Instant connect_at;
    bool reachable = true;
    bool stalled = false;
    bool listed = false;  // In sendable_.
    std::string trouble;  // The last refusal or failure.
  };

  void heard(Connection& connection) override;
  void answered(Connection& connection, Operation& operation, const Answer& answer) override;
  void became_idle(Connection& connection) override;
  void broke(Connection& connection, std::string_view cause) override;
  void handle_error(Pool& pool, Operation& operation, std::string_view error);
  void retry(Pool& pool, const Operation& operation, std::string_view cause);
  void lose(Pool& pool, const Operation& operation, std::string_view cause);
  void fail(const Operation& operation, std::string_view cause);
  void enqueue(const Operation& operation);
  void list_sendable(Pool& pool);
  void send_batches(Pool& pool);
  void drop(Link& link, std::string_view cause);

  // In upkeep.cpp.
  void tick();
  void follow_map();
  void route(Slot slot, Pool& pool);
  Pool& pool_for(unsigned shard, const Address& address);
  void reroute(Pool& pool);
  void expire(Pool& pool);
  static bool resolve(Pool& pool);
  void connect(Pool& pool, unsigned most);

  const Options& options_;
  const Shards& shards_;
  const std::vector<unsigned> widths_;
  client::MapWatcher& watcher_;
  Traffic& traffic_;
  Observer& observer_;
  Policy policy_{};

  net::Loop loop_;
  std::string output_;
  std::list<Link> dropped_;  // Until their callbacks have returned.
  std::list<Pool> pools_;
  std::vector<Pool*> routes_;  // By slot.
  std::vector<Pool*> sendable_;
  std::shared_ptr<const client::SlotMap> map_;  // Null when a redirect has changed routes_ since.
  std::uint64_t fetches_seen_ = 0;
  bool redirected_ = false;
  std::int64_t outstanding_ = 0;
  std::int64_t stalled_load_ = 0;
  Instant now_;
  Instant next_tick_;
  std::uint64_t ticks_ = 0;
};

struct Router::Link : Connection {
  Link(Pool& pool, net::Loop& loop, Listener& listener, unsigned greeting_replies, Instant now)
      : Connection(loop, listener, greeting_replies, now), pool(pool) {}

  Pool& pool;
  std::list<Link>::iterator place;
};

}  // namespace quorate::tools::bench
