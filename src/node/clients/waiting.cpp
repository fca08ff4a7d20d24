// The dispatcher's clients that cannot go on at once, and how they resume.
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "node/clients/dispatcher.h"

namespace quorate::node {
namespace {

constexpr Duration kAnswerAfterHangUp = 1s;
constexpr Duration kOutage = 250ms;  // At a closed gate.
constexpr Duration kPatienceAtClose = 10s;
constexpr Duration kAskAboutLoginsEvery = 5ms;
// With many clients waiting, passes over them are spaced out to take a small share of the thread's time.
constexpr std::size_t kClientsPerMicrosecond = 4;
constexpr std::size_t kFewClients = 256;

}  // namespace

void Dispatcher::wait(Connection& client, State state) {
  leave_queue(client);
  client.state = state;
  if (state == State::kCongested || state == State::kClosing) client.turn_after_writes();
  if (!std::exchange(client.listed, true)) waiting_.push_back(&client);
}

// An answer may go on for months, as a feed does, so its command needs its rights before every poll. The
// command has begun, and may be amid a reply, so only the end of the connection can tell its client.
void Dispatcher::defer(Connection& client, LateAnswer answer) {
  if (&client == executing_) {
    const resp::Args args = executed_request_->args;
    answer = [this, &client, command = executed_request_->command, inner = std::move(answer),
              words = std::vector<std::string>(args.begin(), args.end())](resp::Writer& reply, Instant now) {
      const absl::InlinedVector<std::string_view, 4> request(words.begin(), words.end());
      if (executor_.permits(client, {command, request})) return inner(reply, now);
      client.closing = true;
      return std::optional<Instant>();
    };
  }
  client.extras().late_answer = std::move(answer);
  wait(client, State::kDeferred);
}

messaging::Ticket Dispatcher::ticket() {
  if (executing_ == nullptr) return {};
  return {executing_->id, executing_->extras().last_hub_wait + 1};
}

void Dispatcher::await_hubs(std::size_t waits, std::size_t message_bytes) {
  hub_waits_ += waits;
  hub_bytes_ += message_bytes;
}

void Dispatcher::settle(messaging::Ticket ticket, bool succeeded) {
  if (const auto client = clients_.all().find(ticket.client); client != clients_.all().end())
    client->second->settle(ticket.reply, succeeded);
}

std::size_t Dispatcher::deferred() const {
  return std::ranges::count(waiting_, State::kDeferred, &Connection::state);
}

void Dispatcher::finish(Connection& client) {
  if (!client.ending()) wait(client, State::kClosing);
}

void Dispatcher::on_end_of_input(Connection& client) {
  if (client.state == State::kQueued && scheduler_.note_hang_up(*client.claim, clock.now())) {
    leave_queue(client);
    client.claim->shed(client.position, client.arrived(), clock.now());
    give_turn(client);
    if (client.state == State::kQueued) join(client);
  }
  if (client.state != State::kRunning && client.state != State::kBlocked) return;
  const bool pops = client.blocked && client.last_command->has(commands::kWrite);
  pops ? fail(client, text_of(resp::Reason::kInputEnded)) : finish(client);
  clients_.end_session(client);
}

void Dispatcher::on_broken(Connection& client) {
  leave_queue(client);
  clients_.drop(client);
  clients_.end_session(client);
}

Instant Dispatcher::resume(Instant now) {
  now_ = now;
  turn_ends_at_ = kNever;
  if (checks_.set_barred(!service_.router.routing().barred.empty())) clients_.drop_subscribers();
  if (now >= executor_.next_timeout()) read_clocks();
  run_woken();
  Instant due = waiting_.empty() ? kNever : now < next_pass_ ? next_pass_ : pass_over_waiting();
  if (!withheld_.empty()) due = std::min(due, release_withheld(now));
  if (!scheduler_.empty()) due = std::min(due, run_queued());
  if (scheduler_.empty() && writes_held_since_ != kNever) writes_held_until();
  turn_ends_at_ = kNever;
  return std::min(due, executor_.next_timeout());
}

void Dispatcher::guard_message(Connection& subscriber) {
  if (!has_revocable_login(subscriber) || subscriber.is_withheld() || subscriber.ending() ||
      checks_.judge_login(LoginStake::kSecrecy, clock.now()) == LoginVerdict::kRun)
    return;
  subscriber.extras().withheld = std::make_unique<Connection::Withheld>();
  withheld_.push_back(subscriber.id);
}

// News of a revocation comes before the verdict, and has closed its subscribers. A comparison that took too
// long to vouch for the present still does so for what had come by its start.
Instant Dispatcher::release_withheld(Instant now) {
  const LoginVerdict verdict = checks_.judge_login(LoginStake::kSecrecy, now);
  const Instant trusted_until = verdict == LoginVerdict::kRun ? kNever : checks_.logins_trusted_until();
  std::erase_if(withheld_, [&](std::uint64_t id) {
    const auto found = clients_.all().find(id);
    if (found == clients_.all().end()) return true;
    Connection& client = *found->second;
    if (verdict == LoginVerdict::kRefuse || client.ending()) return clients_.drop(client), true;
    const auto& parts = client.extras().withheld->parts;
    while (!parts.empty() && parts.front().first <= trusted_until) client.let_oldest_withheld_go();
    if (verdict == LoginVerdict::kWait && client.unreleased() > 0) return false;
    client.extras().withheld.reset();
    return true;
  });
  return withheld_.empty() ? kNever : now + kAskAboutLoginsEvery;
}

Instant Dispatcher::pass_over_waiting() {
  read_clocks();
  Instant due = kNever;
  std::size_t stayed = 0;
  polled_.swap(waiting_);
  auto next = polled_.begin();
  for (; next != polled_.end() && now_ < turn_ends_at_; ++next) {
    Connection& client = **next;
    if (const std::optional<Instant> again = poll(client)) {
      polled_[stayed++] = &client;
      due = std::min(due, *again);
    } else {
      client.listed = false;
      go_on(client);
    }
  }
  if (next != polled_.end()) on_backlog(now_);
  // Those that have gone on, and wait again, come last.
  waiting_.insert(waiting_.begin(), polled_.data(), polled_.data() + stayed);
  waiting_.insert(waiting_.begin(), next, polled_.end());
  polled_.clear();
  run_woken();
  next_pass_ = stayed > kFewClients ? now_ + Duration(stayed / kClientsPerMicrosecond) : Instant();
  return waiting_.size() > stayed ? now_ : due;
}

std::optional<Instant> Dispatcher::poll(Connection& client) {
  switch (client.state) {
    case State::kCongested:
      return checks_.is_congested(client) ? std::optional(kNever) : std::nullopt;
    case State::kAwaitingLoginCheck:
      return checks_.login_verdict(client, now_) == LoginVerdict::kWait
                 ? std::optional(now_ + kAskAboutLoginsEvery)
                 : std::nullopt;
    case State::kBehindMessages:
      if (client.is_withheld()) return now_ + kAskAboutLoginsEvery;
      return replies_.messages_ended() < client.extras().awaited_messages ? std::optional(kNever)
                                                                          : std::nullopt;
    case State::kBehindPublish:
      return client.hub_waits() != nullptr && client.hub_waits()->has_messages() ? std::optional(kNever)
                                                                                 : std::nullopt;
    case State::kParked:
      return poll_parked(client);
    case State::kRelaying:
      return poll_relay(client);
    case State::kDeferred:
      return poll_deferred(client);
    case State::kClosing:
    case State::kLingering:
      return poll_closing(client);
    default:
      return std::nullopt;
  }
}

std::optional<Instant> Dispatcher::poll_parked(Connection& client) {
  const replication::Gate gate = service_.gate(client.need, now_);
  // The client of a request that was held for long, and has since closed its end, has given up on it.
  const bool given_up =
      client.input_ended() && now_ - client.waiting_since > serving::Admission::kHoldAfterHangUp;
  if (given_up && gate == replication::Gate::kOpen) {
    client.state = State::kClosing;
    return poll_closing(client);
  }
  if (now_ - client.waiting_since > kOutage) scheduler_.excuse(now_);
  const Instant until = service_.admission.hold_until(client, client.need, gate, now_);
  return now_ < until ? std::optional(until) : std::nullopt;
}

std::optional<Instant> Dispatcher::poll_deferred(Connection& client) {
  const std::size_t mark = client.out().size();
  resp::Writer reply(client.out(), client.protocol);
  const std::optional<Instant> next = client.extras().late_answer(reply, now_);
  if (!next) {
    ++work_done_;
    client.extras().late_answer = nullptr;
    apply_reply_mode(client, mark);
    replies_.pass(client, client.out().size() - mark);
    return std::nullopt;
  }
  if (!client.input_ended()) return next;
  if (now_ < client.active_at + kAnswerAfterHangUp)
    return std::min(*next, client.active_at + kAnswerAfterHangUp);
  client.state = State::kClosing;
  return poll_closing(client);
}

void Dispatcher::relay(Connection& client, std::unique_ptr<Relay> relay) {
  relay->on_replies = [this, &client](std::string_view bytes) {
    if (client.ending()) return;
    client.out().append(bytes);
    replies_.pass(client, bytes.size());
  };
  relay->turn_after_writes();
  client.turn_after_writes();
  client.extras().relay = std::move(relay);
  wait(client, State::kRelaying);
}

std::optional<Instant> Dispatcher::poll_relay(Connection& client) {
  Relay& relay = *client.extras().relay;
  if (!relay.is_open() || client.input_ended()) {
    relay.close();
    client.state = State::kClosing;
    return poll_closing(client);
  }
  relay.pause_reading(client.unsent() > Relay::kMostUnsent);
  client.offer_backlog();
  return kNever;
}

std::optional<Instant> Dispatcher::poll_closing(Connection& client) {
  clients_.end_session(client);
  if (client.is_withheld()) return clients_.drop(client), std::nullopt;
  client.turn_after_writes();
  client.pause_reading(false);
  if (!client.has_held_replies() && client.hub_waits() == nullptr && client.unreleased() > 0)
    client.release(client.unreleased());
  if (client.unsent() > 0) return kNever;
  if (std::exchange(client.state, State::kLingering) == State::kClosing) client.end_output();
  if (!client.extras().linger.over(client, kPatienceAtClose, now_)) return now_ + net::Linger::kAskEvery;
  clients_.drop(client);
  return std::nullopt;
}

void Dispatcher::go_on(Connection& client) {
  if (client.ending() || client.state == State::kBlocked) return;
  if (client.closing) return finish(client);
  if (client.blocked) return run_blocked(client);
  client.state = State::kRunning;
  client.pause_reading(false);
  client.offer_backlog();
  if (client.input_ended()) on_end_of_input(client);
}

void Dispatcher::run_woken() {
  while (commands::Session* session = executor_.next_woken()) {
    auto& client = static_cast<Connection&>(*session);
    if (client.ending()) clients_.end_session(client);
    if (client.state != State::kBlocked) continue;
    if (reading_ == nullptr) read_clocks();
    run_blocked(client);
  }
}

// Its later requests wait for the next pass, since another client's may be in the middle of being run.
void Dispatcher::run_blocked(Connection& client) {
  client.state = State::kRunning;
  // The push that woke it may have been read before its close.
  if (client.peer_has_closed()) return on_end_of_input(client);
  client.active_at = now_;
  run(client, executor_.blocked_request(client));
  if (client.state == State::kRunning) wait(client, State::kWoken);
  if (client.state == State::kBlocked && client.input_ended()) on_end_of_input(client);
}

}  // namespace quorate::node
