#include "drill/lane_client.h"

#include <thread>

#include "check/model.h"
#include "os/clock.h"

namespace quorate::drill {
namespace {

using check::Operation;
using check::Outcome;

constexpr Duration kRetryPause = 5ms;
constexpr Duration kProofLasts = 1s;

constexpr Duration kTimeouts[] = {2s, 100ms, 2s, 3s, 30s, 90s};  // By role.

}  // namespace

LaneClient::LaneClient(Role role, Lane& lane, ClientContext& context, std::uint64_t seed)
    : role_(role),
      lane_(lane),
      context_(context),
      random_(seed),
      session_(context.access, kTimeouts[static_cast<int>(role)], context.connections_each) {}

// Clients wake on the same ticks, so that their requests overlap even at a low rate.
void LaneClient::run(const std::stop_token& stop, Duration interval) {
  for (Address known = lane_.primary(); !stop.stop_requested();) {
    const std::int64_t tick = os::now().time_since_epoch() / interval + 1;
    if (!redirected_to_) std::this_thread::sleep_until(Instant(tick * interval));
    // A stale answer shows only once the new primary has changed something.
    if (const Address before = std::exchange(known, lane_.primary());
        known != before && role_ == Role::kPatient) {
      std::this_thread::sleep_for(random_.between(0ms, 500ms));
    }

    if (role_ != Role::kPrying && role_ != Role::kHasty && random_.chance(0.05)) {
      send_pipeline();
      continue;
    }
    std::optional<Operation> next = choose_operation(tick);
    if (!next) continue;
    Operation& operation = *next;
    const std::string name = operation.commands[0][0];
    if (name == check::kWatched) {
      compare_and_set(choose_node(), std::move(operation));
    } else if (name == "ONCE") {
      charge(stop, std::move(operation));
    } else {
      const Address node = choose_node();
      attempt(node, operation, context_.fences && random_.chance(0.4));
      record(std::move(operation), node);
    }
  }
}

std::optional<Operation> LaneClient::choose_operation(std::uint64_t tick) {
  if (role_ == Role::kPrying) {
    redirected_to_.reset();
    failed_at_.reset();
    return lane_.next_prying_read(random_);
  }
  // Only the ledger shows that a shard takes writes, and slow disks outlast the hasty client's patience.
  const bool unproven = role_ == Role::kSteady && os::now() > lane_.last_write() + kProofLasts;
  if (role_ == Role::kHasty || random_.chance(unproven ? 0.75 : 0.15)) return lane_.next_ledger_entry();
  return lane_.next_operation(stale() ? random_() : Random(tick)(), random_);
}

Address LaneClient::choose_node() {
  if (role_ == Role::kTrusting) return *context_.gateway;
  const Address primary = lane_.primary();
  const Address any = context_.nodes[random_.below(context_.nodes.size())];
  const std::optional<Address> redirected_to = std::exchange(redirected_to_, std::nullopt);
  if (!stale()) return redirected_to.value_or(failed_at_ == primary ? any : primary);
  if (redirected_to && redirected_to != primary) return *redirected_to;

  session_.connect(primary);
  const std::vector<Address> former = lane_.former_primaries();
  if (!former.empty() && random_.chance(0.7)) {
    return random_.chance(0.7) ? former.back() : former[random_.below(former.size())];
  }
  return any != primary || context_.nodes.size() == 1 ? any : choose_node();
}

void LaneClient::attempt(const Address& node, Operation& operation, bool fenced) {
  session_.perform(node, operation, fenced);
  if (operation.outcome == Outcome::kDone) {
    failed_at_.reset();
    return;
  }
  if (!stale() || redirection(operation) != lane_.primary()) redirected_to_ = redirection(operation);
  if (node == lane_.primary()) failed_at_ = node;
  std::this_thread::sleep_for(kRetryPause);
}

void LaneClient::record(Operation operation, const Address& node) {
  if (role_ != Role::kTrusting) return lane_.record(std::move(operation), node);
  operation.behind_refusal = false;  // A gateway's refusal is of one command, after a long wait.
  lane_.record_through_gateway(std::move(operation));
}

void LaneClient::send_pipeline() {
  std::vector<Operation> pipeline;
  for (int i = 0; i < 4; ++i) {
    const std::optional<Operation> read =
        random_.chance(0.4) ? lane_.next_prying_read(random_) : std::nullopt;
    pipeline.push_back(read ? *read : lane_.next_ledger_entry());
  }
  const Address node = choose_node();
  session_.perform(node, pipeline, context_.fences && random_.chance(0.4));
  for (Operation& operation : pipeline) record(std::move(operation), node);
}

// Now and then the WATCH is held for long enough to span a change of primary.
void LaneClient::compare_and_set(const Address& node, Operation swap) {
  const std::string key = swap.commands[0][1];
  Operation read{.object = swap.object, .slot = swap.slot, .commands = {{"GET", key}}};
  const bool watching = session_.watch(node, key);
  attempt(node, read, false);
  if (watching && read.outcome == Outcome::kDone) {
    swap.commands[0][2] = read.replies.at(0);
    if (random_.chance(0.01)) std::this_thread::sleep_for(random_.between(0ms, 500ms));
    session_.perform(node, swap, context_.fences);
  } else {
    swap.outcome = Outcome::kRefused;
    swap.sent = swap.answered = read.answered;
    swap.replies = {"not sent"};
  }
  // A WATCH that was accepted must not bear on this connection's next transaction.
  if (watching && swap.outcome != Outcome::kDone && swap.replies[0] != "nil") session_.disconnect(node);
  record(std::move(read), node);
  record(std::move(swap), node);
}

// Sends it until it is answered, as an application would, and records all the tries as one operation.
void LaneClient::charge(const std::stop_token& stop, Operation operation) {
  const Instant start = os::now();
  Address node = choose_node();
  bool maybe_applied = random_.chance(0.1);
  if (maybe_applied) session_.send_and_hang_up(node, operation.commands[0], random_.between(0ms, 2ms));
  for (;; node = choose_node()) {
    attempt(node, operation, false);
    if (operation.outcome == Outcome::kDone) break;
    maybe_applied |= operation.outcome == Outcome::kUnknown;
    if (stale() || role_ == Role::kTrusting || stop.stop_requested()) break;
  }
  if (operation.outcome == Outcome::kDone) {
    ++context_.charges;
    context_.resent_charges += maybe_applied;
  } else if (maybe_applied) {
    operation.outcome = Outcome::kUnknown;
  }
  operation.sent = start;
  record(std::move(operation), node);
}

bool LaneClient::close_lane(Duration patience) {
  for (Operation& read : lane_.closing_reads()) {
    const Instant deadline = os::now() + patience;
    Address node;
    do {
      if (os::now() > deadline) return false;
      attempt(node = choose_node(), read, false);
    } while (read.outcome != Outcome::kDone);
    lane_.record(std::move(read), node);
  }
  return true;
}

}  // namespace quorate::drill
