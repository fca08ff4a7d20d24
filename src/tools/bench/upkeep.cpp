// The router's periodic work: following the map, timeouts, and opening and closing connections.
#include "tools/bench/router.h"

namespace quorate::tools::bench {
namespace {

constexpr Duration kTick = 5ms;
constexpr unsigned kTicksPerRetry = 2;
constexpr unsigned kTicksPerSweep = 20;
constexpr Duration kLateAfter = 40ms;
constexpr Duration kStalledAfter = 100ms;
constexpr Duration kReconnectAfter = 20ms;
constexpr auto kDoubtNameAfter = 1s;      // Of silence, since the node may have a new address.
constexpr unsigned kConnectsPerTick = 4;  // For each pool.

bool is_name(const Address& address) { return !os::Endpoint::numeric(address); }

}  // namespace

void Router::tick() {
  next_tick_ = now_ + kTick;
  ++ticks_;
  if (watcher_.fetches() != fetches_seen_) follow_map();

  bool troubled = std::exchange(redirected_, false);
  stalled_load_ = 0;
  for (Pool& pool : pools_) {
    troubled |= !pool.refused.empty();
    if (ticks_ % kTicksPerSweep == 0) expire(pool);
    if (ticks_ % kTicksPerRetry == 0) {
      for (const Operation& operation : std::exchange(pool.refused, {})) {
        routes_[operation.slot]->queue.push_back(operation);
        list_sendable(*routes_[operation.slot]);
      }
    }
    pool.stalled = (pool.load() != 0 || pool.stalled) && now_ > pool.progress_at + kStalledAfter;
    if (pool.stalled) stalled_load_ += static_cast<std::int64_t>(pool.load());
    if (pool.slots != 0) {
      troubled |= !pool.reachable || (pool.stalled && !options_.lazy_map);
      // Nodes that freeze together stall one by one, and none of them should be asked for the map.
      if (!pool.reachable || pool.stalled || (pool.load() != 0 && now_ > pool.progress_at + kLateAfter))
        watcher_.in_trouble(pool.address);
      connect(pool, kConnectsPerTick);
    } else {
      reroute(pool);
      for (Link* link : std::exchange(pool.idle, {})) pool.links.erase(link->place);
    }
  }
  pools_.remove_if([](const Pool& pool) {
    return pool.slots == 0 && pool.links.empty() && pool.load() == 0 && !pool.listed;
  });
  if (troubled) watcher_.refresh();
}

void Router::follow_map() {
  fetches_seen_ = watcher_.fetches();
  const std::shared_ptr<const client::SlotMap> latest = watcher_.map();
  if (std::exchange(map_, latest) == latest) return;
  for (const client::SlotMap::Range& range : map_->ranges) {
    Pool* pool = nullptr;
    const unsigned last = std::min(range.slots.last, options_.slots.last);
    for (unsigned slot = std::max(range.slots.first, options_.slots.first); slot <= last; ++slot) {
      if (pool == nullptr || pool->shard != shards_.of_slot[slot])
        pool = &pool_for(shards_.of_slot[slot], range.primary);
      route(slot, *pool);
    }
  }
}

void Router::route(Slot slot, Pool& pool) {
  if (Pool* previous = std::exchange(routes_[slot], &pool)) --previous->slots;
  ++pool.slots;
}

Router::Pool& Router::pool_for(unsigned shard, const Address& address) {
  for (Pool& pool : pools_) {
    if (pool.shard == shard && pool.address == address) return pool;
  }
  return pools_.emplace_back(Pool{.address = address, .shard = shard, .progress_at = now_});
}

void Router::reroute(Pool& pool) {
  for (const Operation& operation : std::exchange(pool.queue, {})) enqueue(operation);
}

void Router::expire(Pool& pool) {
  for (auto next = pool.links.begin(); next != pool.links.end();) {
    Link& link = *next++;
    const bool astray = !link.greeted() && now_ > link.busy_since() + kDoubtNameAfter &&
                        is_name(pool.address) && os::is_unacknowledged(link.fd(), kDoubtNameAfter);
    if (astray || (!link.idle() && now_ > link.busy_since() + policy_.timeout)) drop(link, "timeout");
  }
  const bool answering = now_ < pool.progress_at + policy_.timeout;
  if (policy_.patient && answering) return;
  const auto give_up = [&](const Operation& operation) {
    if (!policy_.patient && now_ < operation.due + policy_.timeout) return false;
    // In a closed loop, a long queue is no fault of a shard that answers.
    if (policy_.due_when_sent && answering && operation.refusals == 0) return false;
    const bool troubled = pool.stalled && !pool.trouble.empty() && pool.trouble != "timeout";
    fail(operation, "timeout" + (troubled ? " after " + pool.trouble : ""));
    return true;
  };
  std::erase_if(pool.queue, give_up);
  std::erase_if(pool.refused, give_up);
}

// Returns whether the answer has come. Waiting for it would hold back requests that are ready to be sent, and
// a stopping node could close their connections meanwhile.
bool Router::resolve(Pool& pool) {
  if (!pool.look_up.valid()) {
    pool.look_up = std::async(is_name(pool.address) ? std::launch::async : std::launch::deferred,
                              os::Endpoint::resolve, pool.address);
  }
  if (pool.look_up.wait_for(0s) == std::future_status::timeout) return false;
  pool.endpoint = pool.look_up.get();
  return true;
}

// A node that could not be reached is probed with one connection at a time.
void Router::connect(Pool& pool, unsigned most) try {
  const std::size_t wanted = pool.reachable ? widths_[pool.shard] : 1;
  if (pool.links.size() >= wanted || now_ < pool.connect_at) return;
  if (!pool.reachable) pool.connect_at = now_ + kReconnectAfter;
  if ((!pool.endpoint || !pool.reachable) && !resolve(pool)) return;

  for (unsigned opened = 0; opened < most && pool.links.size() < wanted; ++opened) {
    os::Fd socket = os::start_connect(*pool.endpoint);
    os::checked(socket.get(), "connecting");
    std::string greeting;
    unsigned replies = client::append_login(greeting, options_.access);
    replies += traffic_.greet(greeting);
    Connection::Listener& listener = *this;
    Link& link = pool.links.emplace_back(pool, loop_, listener, replies, now_);
    link.place = std::prev(pool.links.end());
    link.open(std::move(socket), options_.access.secure(pool.address));
    link.send(greeting);
  }
} catch (const std::runtime_error& error) {
  pool.trouble = error.what();
  pool.reachable = false;
}

std::size_t Router::connected() const {
  std::size_t count = 0;
  for (const Pool& pool : pools_) count += std::ranges::count_if(pool.links, &Link::greeted);
  return count;
}

bool Router::connecting() const {
  return std::ranges::any_of(pools_, [&](const Pool& pool) {
    return pool.slots != 0 && pool.reachable && pool.idle.size() < widths_[pool.shard];
  });
}

}  // namespace quorate::tools::bench
