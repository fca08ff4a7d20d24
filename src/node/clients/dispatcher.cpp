#include "node/clients/dispatcher.h"

#include "base/prefetch.h"
#include "base/testing.h"
#include "commands/parts.h"
#include "net/http.h"
#include "resp/errors.h"

namespace quorate::node {
namespace {

using commands::Access;
using commands::Prepared;
using resp::Fate;
using resp::Reason;
using Status = resp::RequestParser::Status;

constexpr std::size_t kLargestPreview = 512;
constexpr std::size_t kGatewaysWords = 5;  // GATEWAY FOR and TAGGED, with their arguments.
constexpr std::size_t kLargestBrief = 512;
constexpr std::size_t kMaxTimedTogether = 8;
constexpr Duration kCostWorthTelling = 30us;

}  // namespace

Dispatcher::Dispatcher(const Settings& settings, commands::Executor& executor,
                       replication::ShardCopy& replica, serving::Service& service, Clients& clients,
                       SlowLog& slow_log, Stats& stats, Clock& clock)
    : clock(clock),
      settings_(settings),
      executor_(executor),
      replica_(replica),
      service_(service),
      clients_(clients),
      slow_log_(slow_log),
      stats_(stats),
      resends_(executor.parts().table),
      checks_(executor, replica, service, clients, stats) {
  stats_.command_time.resize(executor_.commands().size());
}

void Dispatcher::read_clocks() {
  now_ = clock.now();
  turn_ends_at_ = std::min(turn_ends_at_, now_ + overload::kTimePerRound);
  const auto [known, micros] = clock.cluster_time(now_);
  executor_.set_time(now_, micros, known);
  service_.set_time(micros / 1000, known);
}

// It builds the result in its place: copying one that has just been written stalls the processor.
void Dispatcher::prepare(resp::Args args, Prepared& request) {
  new (&request) Prepared(executor_.prepare(args));
  prefetch(&stats_.slot_commands[request.slot.value_or(0)]);
}

// Lone requests from many clients get what a pipeline gets: their keys are fetched side by side.
void Dispatcher::on_preview(const Connection& client, std::string_view input) {
  if (input.size() > kLargestPreview || !client.authenticated) return;
  resp::Request& request = requests_[0];
  const bool lone =
      resp::RequestParser().parse(input, {}, request) == Status::kComplete && request.size == input.size();
  if (lone && !request.args.empty()) prepare(request.args, prepared_[0]);
}

std::size_t Dispatcher::on_input(Connection& client, std::string_view input) {
  std::size_t consumed = 0;
  if (client.state == State::kRunning) {
    read_clocks();
    ++stats_.client_reads;
    const Duration silence = now_ - std::exchange(client.active_at, now_);
    const std::uint64_t commands_before = stats_.commands;
    if (client.claim && client.authenticated) resends_.scan(*client.claim, client.user_name(), input, now_);
    reading_ = &client;
    read_end_.reset();
    const bool browses = client.position == 0 && net::http::is_request(input);
    replies_.begin_pipeline(client);
    consumed = browses ? serve_http(client, input) : run_requests(client, input);
    if (client.takes_load_notices() && (client.told_exempt || !settings_.never_shed.empty()) &&
        client.is_open())
      tell_of_exemption(client);
    replies_.end_pipeline();
    if (browses && consumed > 0 && client.quota == Connection::Quota::kOnTrial)
      clients_.admit_to_reserve(client);
    reading_ = nullptr;
    stats_.client_bytes_in += consumed;
    client.patient ? service_.pacer.heard_of_patient_clients(
                         static_cast<std::int64_t>(stats_.commands - commands_before))
                   : service_.pacer.heard(silence);
    if (client.state == State::kQueued) [[unlikely]] {
      const bool was_unread = client.gateway && client.claim->pressure.overflows();
      client.claim->note_backlog(client.position, was_unread ? client.arrived() : client.taken_in(), now_);
      if (&client != in_turn_) join(client);
    }
  } else if (client.state == State::kRelaying) {
    consumed = client.extras().relay->pass_on(input);
  } else if (client.state == State::kQueued) {
    const Instant now = clock.now();
    client.claim->pressure.note_input({input, client.taken_in()}, now);
    if (client.authenticated) resends_.scan(*client.claim, client.user_name(), input, now);
    if (client.claim->must_narrow(scheduler_)) client.narrow_input(overload::kNarrowSocket);
  }
  if (client.ending()) consumed = input.size();
  if (client.claim) client.claim->cursor.advance(consumed, now_);
  // A congested client is still read, since many write a whole pipeline before they read any reply. So is a
  // blocked one, or the end of its input would stay unseen, and it could take an element. A stranger has no
  // such claim on memory.
  const bool read_on =
      (client.state == State::kCongested || client.state == State::kBlocked) && client.authenticated;
  const bool stalled = client.state != State::kRunning && !read_on;
  client.pause_reading(stalled &&
                       input.size() - consumed > (client.authenticated ? overload::kReadAhead : 0));
  if (client.is_open()) clients_.count(client, client.backlog() == 0 ? input.size() - consumed : 0);
  return consumed;
}

std::size_t Dispatcher::run_requests(Connection& client, std::string_view input) {
  const resp::RequestLimits limits{.arguments = resp::kMaxArguments + (client.gateway ? kGatewaysWords : 0),
                                   .argument_bytes = settings_.largest_request(),
                                   .request_bytes = settings_.largest_request()};
  // Writers that have waited go before one that comes just as their hold ends.
  if (!scheduler_.empty() && !scheduler_.has_next()) scheduler_.hold_writes(now_ < writes_held_until());
  const Instant yield_at = &client == in_turn_      ? now_ + scheduler_.time_per_turn()
                           : !scheduler_.has_next() ? std::min(now_ + overload::kTimePerTurn, turn_ends_at_)
                                                    : now_;
  std::size_t consumed = client.extras_or_null ? std::exchange(client.extras().answered_input, 0) : 0;
  client.position = client.position_after(consumed);
  if (consumed != 0) [[unlikely]] {
    note_answered_elsewhere(client);
    if (client.ending()) return consumed;
  }
  while (consumed < input.size()) {
    const bool shedding = client.is_being_shed();
    if (shedding && (!client.tracking || client.gateway) &&
        now_ + overload::time_to_move(consumed) < yield_at) [[unlikely]] {
      if (const std::size_t end = refuse_plain_requests(client, input, consumed);
          std::exchange(consumed, end) != end)
        continue;
    }
    // A stranger's limits may change with each request.
    const std::size_t most = client.authenticated && now_ < yield_at && !shedding ? kBatch : 1;
    std::size_t count = 0;
    Status status = Status::kComplete;
    for (std::size_t at = consumed; count < most && at < input.size(); at += requests_[count++].size) {
      resp::Request& request = requests_[count];
      status = client.parser.parse(input.substr(at), client.authenticated ? limits : resp::kStrangerLimits,
                                   request);
      if (status != Status::kComplete) break;
      if (!request.args.empty()) prepare(request.args, prepared_[count]);
    }
    for (std::size_t i = 0; i < count; ++i) {
      timed_with_next_ = i + 1 < count && prepared_[i + 1].command == prepared_[i].command &&
                         (i + 1) % kMaxTimedTogether != 0 && requests_[i].size <= kLargestBrief;
      if (now_ + overload::time_to_move(consumed) >= yield_at ||
          (!scheduler_.empty() && &client != in_turn_ && !requests_[i].args.empty() &&
           writes(client, prepared_[i]))) [[unlikely]] {
        enqueue(client, requests_[i].args.empty() ? nullptr : &prepared_[i]);
      } else if (!requests_[i].args.empty() && client.may_forward(prepared_[i]) &&
                 forwards(client, prepared_[i], input.substr(consumed), requests_[i].size)) {
        // The requests stay in the input until the primary has answered them.
      } else if (requests_[i].args.empty() || run(client, prepared_[i])) {
        consumed += requests_[i].size;
        client.position = client.position_after(consumed);
        if (shedding) [[unlikely]]
          client.claim->pass(client.position, client.in_multi, [&] { return client.arrived(); });
        run_woken();
      }
      if (client.state != State::kRunning) {
        client.parser.reset();
        return consumed;
      }
    }
    if (status == Status::kMalformed) fail(client, requests_[count].error);
    if (status != Status::kComplete) break;
  }
  return consumed;
}

bool Dispatcher::forwards(Connection& client, const Prepared& request, std::string_view input,
                          std::size_t size) {
  const bool lists = request.command != nullptr && request.command->has(commands::kListsKeys);
  if ((replica_.leading() && !lists) || checks_.is_congested(client)) return false;
  LateAnswer answer;
  if (lists && (client.quota == Connection::Quota::kOrdinary || clients_.may_run(client, &request)))
    answer = list_keys(client, request, input.substr(0, size), now_);
  if (!answer && !replica_.leading()) answer = forward_reads(client, input, now_);
  if (!answer) return false;
  defer(client, std::move(answer));
  return true;
}

// A replica reports no changes, so nothing that its primary has answered may stay in a cache.
void Dispatcher::note_answered_elsewhere(Connection& client) {
  if (client.tracking) client.tracking->request_ended(nullptr, client.in_multi);
  if (!client.readonly) return;
  client.tracking ? executor_.tracker().drop_cache(client) : executor_.tracker().note_untracked_read();
}

bool Dispatcher::run(Connection& client, const Prepared& request) {
  if (request.command != nullptr && request.command->has(commands::kForEveryShard)) [[unlikely]] {
    if (LateAnswer answer = ask_about_change(client, request, now_))
      return defer(client, std::move(answer)), false;
  }
  Checks::Offer offer{client, request, executor_.need(client, request), now_};
  // A client that only ever picks replicas would never get as far as the primary's NOPERM.
  if (client.readonly && offer.need.access == Access::kRead && !executor_.permits(client, request))
    offer.need = {};
  const Checks::Verdict verdict = checks_.judge(offer);
  if (std::holds_alternative<Checks::Run>(verdict)) [[likely]] {
    execute(offer);
    if (client.claim && now_ < client.claim->hears_costs_until && now_ > offer.now + kCostWorthTelling &&
        client.is_open()) [[unlikely]]
      tell(client, {resp::LoadNotice::Kind::kTook, (now_ - offer.now).count()});
  } else if (const auto* const refusal = std::get_if<Checks::Refuse>(&verdict)) {
    refuse(offer, *refusal);
  } else {
    const State state = std::get<Checks::Wait>(verdict).state;
    const bool paced =
        state == State::kParked && offer.writes() && !client.blocked && now_ < writes_held_until();
    paced ? enqueue(client, &request) : wait(client, state);
    return false;
  }
  return true;
}

void Dispatcher::execute(const Checks::Offer& offer) {
  Connection& client = offer.client;
  const Prepared& request = offer.request;
  const commands::Need& need = offer.need;
  if (!settings_.evictable_keys.empty()) [[unlikely]] {
    if (const std::string_view entries = executor_.make_room(request); !entries.empty())
      hold_messages(replica_.executed(entries, executor_.written_keys()));
  }
  resp::Buffer& out = client.out();
  const std::size_t mark = out.size();
  const bool woken = client.blocked != nullptr;  // Its arguments end with the wait.
  client.last_command = request.command;
  client.waiting_since = kNever;
  executing_ = &client;
  executed_request_ = &request;
  commands::Outcome outcome = executor_.execute(client, request, out);
  if (executor_.has_messages()) [[unlikely]]
    outcome.entries = executor_.route_messages(outcome.entries, mark, out);
  executing_ = nullptr;
  ++work_done_;
  if (need.slot && need.confirmed()) ++stats_.slot_commands[*need.slot];
  replication::Barrier barrier =
      need.confirmed()
          ? replica_.executed(outcome.entries, executor_.footprint(woken ? Prepared() : request, outcome))
          : barrier_for_tokens(outcome);
  client.doubted |= outcome.fate == Fate::kUnknown && !client.gateway;
  if (outcome.wrote) first_write_.wrote(barrier);
  // B5: a write that finds its work done, or gets a stored reply, relies on an earlier one.
  if (outcome.wrote || need.repeats || (offer.writes() && (outcome.fate == Fate::kRan || outcome.blocked))) {
    if (replica_.leading() && !client.gateway) client.written.note(replica_.view()->shard, replica_.end());
  }
  if (executor_.has_messages()) [[unlikely]]
    barrier = replies_.barrier_for_messages(client, barrier);

  if (!woken) record_time(client, request, outcome.entries.empty() && out.size() - mark <= kLargestBrief);
  if (outcome.out_of_memory || outcome.needed_stopped_slot) [[unlikely]] {
    checks_.note_refused({client, woken ? Prepared() : request, need, now_},
                         outcome.needed_stopped_slot ? Reason::kBehindRedirect : Reason::kOutOfMemory);
  }
  if (client.replies != Connection::Replies::kOn && !outcome.blocked && client.state != State::kDeferred)
      [[unlikely]] {
    if (request.fault == Prepared::Fault::kNone && request.command->has(commands::kResetsSession))
      client.replies = Connection::Replies::kOn;
    apply_reply_mode(client, mark);
    client.doubted |=
        (outcome.out_of_memory || outcome.needed_stopped_slot || outcome.undone) && out.size() == mark;
  }
  if (hub_waits_ != 0) [[unlikely]]
    client.await_hubs(out.size() - mark, std::exchange(hub_waits_, 0), std::exchange(hub_bytes_, 0));
  if (out.size() > mark || outcome.wrote)
    replies_.hold(client, out.size() - mark, barrier,
                  {need.slot, outcome.wrote || (outcome.has_once && !QUORATE_BROKEN("S23_abandon"))}, now_);
  if (outcome.blocked && !client.ending()) client.state = State::kBlocked;
  if (client.closing) [[unlikely]]
    finish(client);
  if (executor_.has_messages()) [[unlikely]]
    hold_messages(barrier);
}

// A command that a replica has passed on has no connection here.
Sender Dispatcher::sender(const commands::Session& session) const {
  return executing_ != nullptr ? Sender::of(*executing_, *executed_request_)
                               : Sender{std::string(session.user_name())};
}

void Dispatcher::hold_messages(const replication::Barrier& barrier) {
  std::vector<commands::Message> messages = executor_.take_messages();
  if (messages.empty()) return;
  std::size_t bytes = 0;
  for (const commands::Message& message : messages) bytes += message.bytes();
  replies_.hold_messages(barrier, bytes, [this, messages = std::move(messages)](bool send) {
    for (const commands::Message& message : messages)
      send ? executor_.send(message) : executor_.drop(message);
  });
}

void Dispatcher::refuse(const Checks::Offer& offer, Checks::Refuse verdict) {
  Connection& client = offer.client;
  if (client.tracking && !verdict.hangs_up && offer.request.command != nullptr &&
      offer.request.fault == Prepared::Fault::kNone) {
    executor_.tracker().refusing(client, *offer.request.command, offer.request.args);
    if (!client.is_open()) return;
  }
  const std::size_t mark = client.out().size();
  const bool may_write = offer.writes() || client.in_multi || verdict.reason == Reason::kBehindRefusedWrite;
  // A gateway reports those that it passes on.
  if (verdict.reason == Reason::kOverloaded && !client.gateway)
    ++stats_.requests_shed[std::string(client.user_name())];
  const commands::Outcome outcome = executor_.refuse(
      client, offer.request, service_.router.error({verdict.reason, offer.need.slot}), client.out());
  if (!verdict.hangs_up) apply_reply_mode(client, mark);
  const std::size_t size = client.out().size() - mark;
  // Only WAIT can tell a client that gets no replies.
  client.doubted |= (outcome.fate == Fate::kUnknown && !client.gateway) || (may_write && size == 0);
  replies_.hold(client, size, barrier_for_tokens(outcome), {offer.need.slot, !QUORATE_BROKEN("S23_abandon")},
                now_);
  if (verdict.hangs_up) finish(client);
}

// To say that a token is absent is to read it, so that word waits for a round as any read does.
replication::Barrier Dispatcher::barrier_for_tokens(const commands::Outcome& outcome) {
  if (!outcome.rests_on_tokens() || QUORATE_BROKEN("S23_round")) [[likely]]
    return {};
  ++work_done_;
  return replica_.executed({}, replication::Keys());
}

void Dispatcher::write_refusal(Connection& client, const serving::Refusal& refusal) {
  const resp::Refusal error = service_.router.error(refusal);
  ++executor_.errors()[std::string(word_of(error.reason))];
  resp::write_refusal(client.out(), error, client.takes_codes());
}

std::uint64_t Dispatcher::input_end(const Connection& client) {
  if (&client != reading_) return client.arrived();
  if (!read_end_) read_end_ = client.arrived();
  return *read_end_;
}

// Reading the clock costs a sixth of a GET. So in a run of one command that cannot have been slow, the last
// is charged for all.
void Dispatcher::record_time(const Connection& client, const Prepared& request, bool did_little) {
  const bool brief = did_little && request.command != nullptr && request.command->has(commands::kFast);
  const Instant started = now_;
  if (!std::exchange(timed_with_next_, false) || !brief) now_ = clock.now();
  const Duration took = now_ - started;
  ++stats_.commands;
  if (request.command == nullptr) return;
  stats_.command_time[request.command->id].add(took);
  if (static_cast<std::uint64_t>(took.count()) >= settings_.slowlog_log_slower_than) [[unlikely]] {
    slow_log_.add(executor_.parts().table, client, request, took);
  }
}

void Dispatcher::apply_reply_mode(Connection& client, std::size_t mark) {
  using enum Connection::Replies;
  if (client.replies == kOn) return;
  // Confirmations of subscriptions are pushes, though RESP2 writes them as arrays.
  const std::string_view reply = client.out().view().substr(mark);
  const bool confirms = reply.starts_with('*') && client.last_command != nullptr &&
                        client.last_command->has(commands::kSubscribes | commands::kUnsubscribes);
  if (!reply.starts_with('>') && !confirms) client.out().truncate(mark);
  if (client.replies != kOff) client.replies = client.replies == kSkipNext ? kSkipThis : kOn;
}

void Dispatcher::fail(Connection& client, std::string_view error) {
  const std::size_t mark = client.out().size();
  resp::Writer(client.out()).error(error);
  replies_.pass(client, client.out().size() - mark);
  finish(client);
}

void Dispatcher::push(Connection& client, std::string_view message) {
  if (client.ending()) return;
  // One that gets an invalidation for each read at most may be amid a large reply.
  const bool unbounded = client.subscriptions || !client.tracking ||
                         client.tracking->mode == commands::Tracking::Mode::kBroadcast;
  if (unbounded && client.unsent() > settings_.subscriber_backlog) {
    ++stats_.clients_closed_for_memory;
    return clients_.drop(client);
  }
  stream(client, message);
}

void Dispatcher::stream(Connection& client, std::string_view bytes) {
  client.out().append(bytes);
  replies_.pass(client, bytes.size());
  clients_.count(client, 0, executing_);
}

}  // namespace quorate::node
