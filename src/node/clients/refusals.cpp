// The dispatcher's answers to requests that do not run (S6).
#include "node/clients/dispatcher.h"

namespace quorate::node {

using commands::Prepared;
using replication::Gate;

Instant Dispatcher::hold_deadline(const Connection& client, Gate gate, const commands::Need& need) {
  if (stopped_ || (client.extras_or_null && client.position < client.extras_or_null->impatient_until))
    return now_;
  const Duration patience = client.input_ended() ? kHoldAfterEndOfInput : settings_.hold_time;
  return std::min(std::min(client.waiting_since, now_) + patience, router_.hold_until(gate, need, now_));
}

bool Dispatcher::turn_away(Connection& client, const Prepared& request, const commands::Need& need,
                           Gate gate) {
  const bool waited = client.waiting_since != kNever;
  if (now_ < hold_deadline(client, gate, need)) {
    if (!waited) {
      client.waiting_since = now_;
      ++stats_.requests_held;
    }
    client.need = need;
    wait(client, State::kParked);
    return false;
  }
  const std::string error = router_.refusal(gate, need);
  if (waited && !error.starts_with("MOVED")) client.extras().impatient_until = input_end(client);
  if (need.slot) remember_refusal(client, *need.slot, error);
  refuse(client, request, error);
  return true;
}

void Dispatcher::refuse(Connection& client, const Prepared& request, std::string_view error) {
  const bool moved = error.starts_with("MOVED");
  ++(moved ? stats_.redirects : stats_.refusals);
  if (moved) last_redirect_ = now_;
  const std::size_t mark = client.out().size();
  resp::Writer(client.out()).error(error);
  executor_.refused(client, request);
  client.waiting_since = kNever;
  apply_reply_mode(client, mark);
  held_.pass(client, client.out().size() - mark);
}

// Where the input ends that has reached this machine.
std::uint64_t Dispatcher::input_end(const Connection& client) {
  if (&client != reading_) return client.position + client.backlog() + client.unread();
  if (!std::exchange(unread_counted_, true)) read_end_ += client.unread();
  return read_end_;
}

void Dispatcher::remember_refusal(Connection& client, Slot slot, std::string_view error) {
  client.extras().refusals[slot] = {input_end(client), std::string(error)};
  client.extras().refusals_until = input_end(client);
  client.has_refusals = true;
}

bool Dispatcher::follows_refusal(Connection& client, const Prepared& request, Slot slot) {
  Connection::Extras& extras = client.extras();
  if (client.position >= extras.refusals_until) {
    client.has_refusals = false;
    extras.refusals = {};
    return false;
  }
  const auto earlier = extras.refusals.find(slot);
  if (earlier == extras.refusals.end() || client.position >= earlier->second.until) return false;
  std::string error = router_.redirect(slot);
  if (error.empty()) error = earlier->second.error;
  if (error.starts_with("MOVED") && router_.redirect(slot).empty()) {
    error = "TRYAGAIN An earlier command for this slot was redirected";
  }
  refuse(client, request, error);
  return true;
}

void Dispatcher::abandon() {
  held_.abandon([this](Connection& client, std::optional<Slot> slot) {
    std::string error = router_.refusal(Gate::kWait, {commands::Access::kRead, slot});
    ++(error.starts_with("MOVED") ? stats_.redirects : stats_.refusals);
    if (slot) remember_refusal(client, *slot, error);
    return error;
  });
}

}  // namespace quorate::node
