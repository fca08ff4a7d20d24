#include "tools/bench/router.h"

#include "os/clock.h"
#include "resp/errors.h"

namespace quorate::tools::bench {
namespace {

constexpr unsigned kQuickRedirects = 3;
constexpr Duration kFullFor = 1s;

}  // namespace

Router::Router(const Options& options, const Shards& shards, std::vector<unsigned> widths,
               client::MapWatcher& watcher, Traffic& traffic, Observer& observer)
    : options_(options),
      shards_(shards),
      widths_(std::move(widths)),
      watcher_(watcher),
      traffic_(traffic),
      observer_(observer),
      routes_(kSlotCount),
      now_(os::now()) {
  follow_map();
}

Router::~Router() = default;

void Router::submit(const Operation& operation) {
  ++outstanding_;
  enqueue(operation);
}

void Router::enqueue(const Operation& operation) {
  Pool& pool = *routes_[operation.slot];
  if (pool.load() == 0 && !pool.stalled) pool.progress_at = std::max(now_, operation.due);
  if (pool.stalled) ++stalled_load_;
  queue_by_age(pool.queue, operation);
  list_sendable(pool);
}

bool Router::backed_up(Slot slot) const {
  const Pool& pool = *routes_[slot];
  return pool.stalled && pool.queue.size() + pool.refused.size() >= widths_[pool.shard] * policy_.pipeline;
}

void Router::list_sendable(Pool& pool) {
  if (!std::exchange(pool.listed, true)) sendable_.push_back(&pool);
}

void Router::turn(Instant deadline) {
  now_ = os::now();
  if (now_ >= next_tick_) tick();
  while (!sendable_.empty()) {
    Pool& pool = *sendable_.back();
    sendable_.pop_back();
    pool.listed = false;
    send_batches(pool);
  }
  loop_.turn(std::min(deadline, next_tick_));
  dropped_.clear();
}

void Router::send_batches(Pool& pool) {
  while (!pool.queue.empty() && !pool.idle.empty()) {
    Link& link = *pool.idle.front();
    pool.idle.pop_front();
    if (policy_.due_when_sent) now_ = os::now();
    unsigned size = 0;
    for (; size < policy_.pipeline && !pool.queue.empty(); ++size) {
      Operation& operation = pool.queue.front();
      if (policy_.due_when_sent && operation.refusals == 0) operation.due = now_;
      traffic_.send(operation, now_, output_);
      if (policy_.wait != 0 && operation.write()) {
        const std::string copies = std::to_string(policy_.wait);
        const std::string millis = std::to_string(to_millis(policy_.timeout) / 2 + 1);
        options_.wait_for_disks ? resp::append_request(output_, {"WAITAOF", "1", copies, millis})
                                : resp::append_request(output_, {"WAIT", copies, millis});
      }
      link.add(operation, policy_.wait != 0, now_);
      pool.queue.pop_front();
      ++pool.in_flight;
    }
    observer_.sent(size);
    link.send(output_);
    output_.clear();
  }
}

void Router::heard(Connection& /*connection*/) { now_ = os::now(); }

void Router::became_idle(Connection& connection) {
  Link& link = static_cast<Link&>(connection);
  link.pool.reachable = true;
  link.pool.idle.push_back(&link);
  list_sendable(link.pool);
}

void Router::broke(Connection& connection, std::string_view cause) {
  now_ = os::now();
  drop(static_cast<Link&>(connection), cause);
}

void Router::drop(Link& link, std::string_view cause) {
  Pool& pool = link.pool;
  pool.trouble = cause;
  if (!link.greeted()) {
    // A node that serves some connections and turns others away is full, and dialling again only burdens it.
    const bool full = std::ranges::any_of(pool.links, &Link::greeted);
    if (full) pool.connect_at = now_ + kFullFor;
    pool.reachable = full;
  }
  for (const Operation& operation : link.unanswered()) {
    --pool.in_flight;
    lose(pool, operation, cause);
  }
  std::erase(pool.idle, &link);
  link.close();
  dropped_.splice(dropped_.end(), pool.links, link.place);
  if (pool.slots != 0) watcher_.refresh();
}

void Router::answered(Connection& connection, Operation& operation, const Answer& answer) {
  Pool& pool = static_cast<Link&>(connection).pool;
  --pool.in_flight;
  if (!answer.error.empty()) return handle_error(pool, operation, answer.error);
  if (operation.write() && answer.confirmed < policy_.wait) return lose(pool, operation, "WAIT fell short");
  pool.progress_at = now_;
  --outstanding_;
  observer_.succeeded(operation, traffic_.answered(operation, answer.reply, now_), answer, now_);
}

void Router::handle_error(Pool& pool, Operation& operation, std::string_view error) {
  const std::string_view code = resp::error_code(error);
  const resp::Reason reason = resp::reason_of(error);
  if (is_kind_of(reason, resp::Reason::kInDoubt)) return lose(pool, operation, code);
  if (!worth_retrying(reason)) {
    traffic_.in_doubt(operation);
    return fail(operation, error);
  }
  traffic_.refused(operation);
  const std::optional<resp::Redirect> redirect = resp::parse_redirect(error);
  if (redirect) {
    Pool& heir = pool_for(pool.shard, redirect->owner);
    route(operation.slot, heir);
    if (heir.links.empty()) connect(heir, 1);
    map_.reset();
    redirected_ = true;
  }
  if (!redirect || operation.refusals >= kQuickRedirects) {
    pool.trouble = code;
    return retry(pool, operation, code);
  }
  observer_.retrying(code);
  ++operation.refusals;
  enqueue(operation);
}

void Router::retry(Pool& pool, const Operation& operation, std::string_view cause) {
  if (!policy_.patient && now_ >= operation.due + policy_.timeout) {
    return fail(operation, cause == "timeout" ? "timeout" : "timeout after " + std::string(cause));
  }
  observer_.retrying(cause);
  std::uint8_t& refusals = pool.refused.emplace_back(operation).refusals;
  refusals = std::min(refusals + 1U, kQuickRedirects);
}

void Router::lose(Pool& pool, const Operation& operation, std::string_view cause) {
  traffic_.in_doubt(operation);
  if (!operation.write() || policy_.patient) return retry(pool, operation, cause);
  fail(operation, "write in doubt: " + std::string(cause));
}

void Router::fail(const Operation& operation, std::string_view cause) {
  --outstanding_;
  observer_.failed(operation, cause, now_);
}

}  // namespace quorate::tools::bench
