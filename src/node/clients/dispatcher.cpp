#include "node/clients/dispatcher.h"

#include "base/prefetch.h"
#include "commands/arguments.h"
#include "commands/parts.h"
#include "net/http.h"
#include "os/clock.h"
#include "os/cluster_time.h"
#include "resp/errors.h"

namespace quorate::node {
namespace {

using commands::Access;
using commands::Prepared;
using resp::Reason;
using Status = resp::RequestParser::Status;

constexpr std::size_t kInputPerTurn = 128 << 10;
constexpr std::size_t kLargestPreview = 512;
constexpr std::size_t kLargestBrief = 512;
constexpr std::size_t kMaxTimedTogether = 8;
constexpr Duration kTimePerClient = 1ms;
// Past this, other clients wait for the next turn, so that slow commands cannot add up to a stall.
constexpr Duration kTimePerTurn = 10ms;
// With this much input waiting on the node, the socket is left unread, which slows the client down.
constexpr std::size_t kReadAhead = 1 << 20;

// A web page can make a browser post commands to a node on its machine.
bool is_http(const Prepared& request) {
  return commands::is_word(request.args[0], "post") || commands::is_word(request.args[0], "host:");
}

// Of the requests with no key, those that neither show nor change any. DBSIZE lets an operator watch it.
bool runs_during_restore(const Prepared& request) {
  using namespace commands;  // NOLINT(google-build-using-namespace)
  return request.command == nullptr || !request.command->has(kRead | kWrite | kRunsOthers) ||
         request.command->has(kDuringRestore);
}

// A migration's write may arrive after its hold has ended, when the slot has other clients.
bool writes_outside_hold(Connection& client, const Prepared& request, const keyspace::Keyspace& data) {
  if (!client.need.write || runs_during_restore(request)) return false;
  const SlotSet* const own =
      data.holds().slots_of(keyspace::Hold::Kind::kMigration, client.extras().migration);
  const std::optional<Slot> slot = client.need.slot;
  return own == nullptr || (slot ? !own->contains(*slot) : !(data.served() - *own).empty());
}

// A revocation would then find nothing to close, and the messages that were withheld would leave.
bool may_shed_login(const Prepared& request) {
  using enum commands::Group;
  const commands::Command* const command = request.command;
  return command != nullptr &&
         (command->has(commands::kNoAuth) || command->group == kPubSub || command->group == kTransactions);
}

// It would tell of a write that has not happened. A gateway sees to this for its own clients.
bool publishes_behind_refusal(Connection& client, const Prepared& request) {
  return client.extras_or_null && client.position < client.extras().publish_from &&
         request.command != nullptr && request.command->has(commands::kPublishes);
}

}  // namespace

Dispatcher::Dispatcher(const Settings& settings, commands::Executor& executor,
                       replication::ShardCopy& replica, serving::Service& service, Clients& clients,
                       SlowLog& slow_log, Stats& stats)
    : settings_(settings),
      executor_(executor),
      replica_(replica),
      service_(service),
      clients_(clients),
      slow_log_(slow_log),
      stats_(stats) {
  stats_.command_time.resize(executor_.commands().size());
}

void Dispatcher::read_clocks() {
  now_ = os::now();
  turn_ends_at_ = std::min(turn_ends_at_, now_ + kTimePerTurn);
  executor_.set_time(now_, os::cluster_micros(now_));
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
    service_.pacer.heard(now_ - std::exchange(client.active_at, now_));
    reading_ = &client;
    read_end_.reset();
    const bool browses = client.position == 0 && net::http::is_request(input);
    replies_.begin_pipeline(client);
    consumed = browses ? serve_http(client, input) : run_requests(client, input);
    replies_.end_pipeline();
    if (browses && consumed > 0 && client.seat == Connection::Seat::kOnTrial) clients_.reserve_seat(client);
    reading_ = nullptr;
    stats_.client_bytes_in += consumed;
  }
  if (client.ending()) consumed = input.size();
  // A congested client is still read, since many write a whole pipeline before they read any reply. So is a
  // blocked one, or the end of its input would stay unseen, and it could take an element. A stranger has no
  // such claim on memory.
  const bool read_on =
      (client.state == State::kCongested || client.state == State::kBlocked) && client.authenticated;
  const bool stalled = client.state != State::kRunning && !read_on;
  client.pause_reading(stalled && input.size() - consumed > (client.authenticated ? kReadAhead : 0));
  if (client.is_open()) clients_.count(client, client.backlog() == 0 ? input.size() - consumed : 0);
  return consumed;
}

std::size_t Dispatcher::run_requests(Connection& client, std::string_view input) {
  const resp::RequestLimits limits{.argument_bytes = settings_.largest_request(),
                                   .request_bytes = settings_.largest_request()};
  const Instant yield_at = std::min(now_ + kTimePerClient, turn_ends_at_);
  std::size_t consumed = client.extras_or_null ? std::exchange(client.extras().answered_input, 0) : 0;
  client.position = client.position_after(consumed);
  while (consumed < input.size()) {
    // A stranger's limits may change with each request.
    const std::size_t most = client.authenticated ? kBatch : 1;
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
      if (!requests_[i].args.empty() && must_queue(client, prepared_[i])) [[unlikely]] {
        enqueue(client);
      } else if (now_ >= yield_at || consumed >= kInputPerTurn) [[unlikely]] {
        wait(client, State::kYielded);
      } else if (!requests_[i].args.empty() && client.may_forward(prepared_[i]) &&
                 forwards(client, input.substr(consumed))) {
        // The requests stay in the input until the primary has answered them.
      } else if (requests_[i].args.empty() || run(client, prepared_[i])) {
        consumed += requests_[i].size;
        client.position = client.position_after(consumed);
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

bool Dispatcher::forwards(Connection& client, std::string_view input) {
  if (replica_.leading() || is_congested(client)) return false;
  LateAnswer answer = forward_reads(client, input, now_);
  if (!answer) return false;
  defer(client, std::move(answer));
  return true;
}

bool Dispatcher::run(Connection& client, const Prepared& request) {
  if (is_congested(client) && client.state == State::kRunning && !client.blocked) [[unlikely]] {
    wait(client, State::kCongested);
    return false;
  }
  if (request.command == nullptr && is_http(request)) [[unlikely]] {
    fail(client, "ERR This port speaks the Redis protocol, and not HTTP beyond GET and HEAD");
    return true;
  }
  if (client.seat != Connection::Seat::kOrdinary && !clients_.may_run(client, &request)) [[unlikely]] {
    ++stats_.connections_rejected;
    fail(client, Clients::kFull);
    return true;
  }
  if ((client.is_withheld() && may_shed_login(request)) ||
      (client.gateway && client.subscriptions && awaits_messages(client, request))) [[unlikely]]
    return wait(client, State::kBehindMessages), false;
  commands::Need need = executor_.need(client, request);
  if (publishes_behind_refusal(client, request) &&
      !client.is_behind_refusal(request.slot.value_or(kSlotCount))) [[unlikely]] {
    client.need = {need.slot, true};
    return refuse(client, request, Reason::kBehindRefusedWrite), true;
  }
  if (barred_ && request.command != nullptr && request.command->group == commands::Group::kPubSub)
      [[unlikely]]
    return refuse(client, request, {Reason::kTryAgain, {service_.router.routing().barred}}), true;
  // A client that only ever picks replicas would never get as far as the primary's NOPERM.
  if (client.readonly && need.access == Access::kRead && !executor_.permits(client, request)) need = {};
  if (!client.in_multi) client.stake = LoginStake::kNone;
  if (const LoginStake stake = stake_in(client, request, need); stake != LoginStake::kNone) [[unlikely]] {
    client.stake = std::max(client.stake, stake);
    const LoginVerdict verdict = judge_request(client);
    if (verdict == LoginVerdict::kWait) {
      if (std::exchange(client.extras().doubted_position, client.position) != client.position)
        client.extras().doubted_since = now_;
      return wait(client, State::kDoubted), false;
    }
    if (verdict == LoginVerdict::kRefuse) {
      client.need = {need.slot, need.access == Access::kWrite};
      serving::Admission::spread(client, {resp::Reason::kUnconfirmed, need.slot});
      return refuse(client, request, Reason::kLoginUnconfirmed), true;
    }
  }
  if (need.access != Access::kNone) {
    client.need = {need.slot,
                   need.access == Access::kWrite,
                   !need.slot && runs_during_restore(request),
                   reads_lone_write(request, need),
                   may_overtake(client, request),
                   client.gateway && need.access == Access::kRead,
                   client.is_of_migration()};
    if (lost_slots_.could_mislead(client, request)) [[unlikely]] {
      client.map_fetched_at = now_;
      return refuse(client, request, Reason::kSlotsChanging), true;
    }
    const serving::Decision decision = service_.admit(client, client.need, now_);
    if (std::holds_alternative<serving::Wait>(decision)) {
      wait(client, State::kParked);
      return false;
    }
    if (const auto* refusal = std::get_if<serving::Refusal>(&decision)) {
      if (client.need.write && !client.gateway) client.extras().publish_from = input_end(client);
      using enum resp::Reason;
      if (refusal->reason == kOutOfMemory) note_refused_keys(client, request, *need.slot);
      const bool in_doubt = need.repeats && refusal->reason != kMoved;
      client.doubted |= in_doubt;
      refuse(client, request,
             service_.router.error(in_doubt ? serving::Refusal{kUnconfirmedWrite, need.slot} : *refusal));
      return true;
    }
    if (client.need.of_migration && writes_outside_hold(client, request, executor_.parts().db)) [[unlikely]]
      return refuse(client, request, resp::Reason::kNoMigration), true;
  }
  execute(client, request, need);
  return true;
}

// A gateway that has heard of a new primary takes the answers to these for the end of this node's messages.
bool Dispatcher::awaits_messages(Connection& client, const Prepared& request) {
  if (request.command == nullptr || !request.command->has(commands::kAwaitsMessages) ||
      replies_.messages_ended() == replies_.messages_begun() ||
      client.position < client.extras().past_messages_until)
    return false;
  client.extras().past_messages_until = input_end(client);
  client.extras().awaited_messages = replies_.messages_begun();
  return true;
}

// An operator's command may, since a backup makes a second copy.
bool Dispatcher::reads_lone_write(const Prepared& request, const commands::Need& need) {
  return need.access == Access::kRead && replica_.has_lone_writes() &&
         !request.command->has(commands::kAdmin) &&
         replica_.has_lone_writes(executor_.keys_to_read(request, need.repeats));
}

bool Dispatcher::may_overtake(Connection& client, const Prepared& request) {
  return request.slot && client.is_behind_refusal(*request.slot) && request.fault == Prepared::Fault::kNone &&
         !request.command->has(commands::kGrows) && request.command->group <= commands::Group::kStream &&
         !client.in_multi &&
         !client.extras().refused_keys.touch(*request.slot, executor_.keys_to_read(request), client.position);
}

// A refusal inside a transaction is one of all its commands.
void Dispatcher::note_refused_keys(Connection& client, const Prepared& request, Slot slot) {
  client.extras().refused_keys.add(slot, client.in_multi ? std::nullopt : executor_.keys_to_read(request),
                                   client.position, input_end(client));
}

// EXEC has the stake of the commands that it runs, which may have been queued long before.
LoginStake Dispatcher::stake_in(const Connection& client, const Prepared& request,
                                const commands::Need& need) const {
  if (client.blocked) return LoginStake::kNone;
  if (client.in_multi && request.command != nullptr && request.command->has(commands::kRunsTransaction))
    return client.stake;
  return stake_of(client, request, need.access != Access::kNone);
}

void Dispatcher::execute(Connection& client, const Prepared& request, const commands::Need& need) {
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
  const commands::Outcome outcome = executor_.execute(client, request, out);
  executing_ = nullptr;
  ++work_done_;
  if (need.slot && need.confirmed()) ++stats_.slot_commands[*need.slot];
  replication::Barrier barrier;
  if (need.confirmed()) {
    barrier = replica_.executed(outcome.entries, executor_.footprint(woken ? Prepared() : request, outcome));
  }
  if (outcome.wrote) first_write_.wrote(barrier);
  if (executor_.has_messages()) [[unlikely]]
    barrier = replies_.barrier_for_messages(client, barrier);

  if (!woken) record_time(client, request, outcome.entries.empty() && out.size() - mark <= kLargestBrief);
  if (outcome.out_of_memory && need.slot) [[unlikely]] {
    serving::Admission::spread(client, {resp::Reason::kOutOfMemory, need.slot});
    note_refused_keys(client, woken ? Prepared() : request, *need.slot);
  }
  if (outcome.needed_stopped_slot && need.slot) [[unlikely]]
    serving::Admission::spread(client, {resp::Reason::kBehindRedirect, need.slot});
  if ((outcome.out_of_memory || outcome.needed_stopped_slot) && need.slot && need.access == Access::kWrite &&
      !client.gateway) [[unlikely]]
    client.extras().publish_from = input_end(client);
  if (client.replies != Connection::Replies::kOn && !outcome.blocked && client.state != State::kDeferred)
      [[unlikely]] {
    if (request.fault == Prepared::Fault::kNone && request.command->has(commands::kResetsSession))
      client.replies = Connection::Replies::kOn;
    apply_reply_mode(client, mark);
    client.doubted |=
        (outcome.out_of_memory || outcome.needed_stopped_slot || outcome.undone) && out.size() == mark;
  }
  if (LateAnswer ready = reply_delay_ ? std::exchange(reply_delay_, {}) : nullptr; ready && !barrier.round) {
    withhold_reply(client, out.size() - mark, std::move(ready));
  } else if (out.size() > mark || outcome.wrote) {
    replies_.hold(client, out.size() - mark, barrier, {need.slot, outcome.wrote || need.repeats}, now_);
  }
  if (outcome.blocked && !client.ending()) client.state = State::kBlocked;
  if (client.closing) [[unlikely]]
    finish(client);
  if (executor_.has_messages()) [[unlikely]]
    hold_messages(barrier);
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

void Dispatcher::refuse(Connection& client, const Prepared& request, const resp::Refusal& error) {
  const std::size_t mark = client.out().size();
  const bool may_write = client.need.write || client.in_multi;
  write_error(client, error);
  executor_.refused(client, request);
  apply_reply_mode(client, mark);
  // Only WAIT can tell a client that gets no replies.
  client.doubted |= may_write && client.out().size() == mark;
  replies_.pass(client, client.out().size() - mark);
}

void Dispatcher::write_refusal(Connection& client, const serving::Refusal& refusal) {
  write_error(client, service_.router.error(refusal));
}

void Dispatcher::write_error(Connection& client, const resp::Refusal& error) {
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
  if (!std::exchange(timed_with_next_, false) || !brief) now_ = os::now();
  const Duration took = now_ - started;
  ++stats_.commands;
  if (request.command == nullptr) return;
  stats_.command_time[request.command->id].add(took);
  if (static_cast<std::uint64_t>(took.count()) >= settings_.slowlog_log_slower_than) [[unlikely]] {
    slow_log_.add(client, request, took);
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
  if (client.unsent() > settings_.subscriber_backlog) {
    ++stats_.clients_closed_for_memory;
    return clients_.drop(client);
  }
  client.out().append(message);
  replies_.pass(client, message.size());
  clients_.count(client, 0, executing_);
}

}  // namespace quorate::node
