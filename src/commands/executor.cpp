// The path of a request through the Executor. executor_state.cpp has the rest of it.
#include "commands/executor.h"

#include <fmt/core.h>

#include "commands/attempt.h"
#include "commands/expectation.h"
#include "commands/listing.h"
#include "commands/once.h"
#include "commands/parts.h"
#include "commands/tagged.h"
#include "commands/unknown_time.h"
#include "keyspace/sorted_set/sorted_set.h"

namespace quorate::commands {
namespace {

using Fault = Prepared::Fault;
using Parts = Executor::Parts;

constexpr std::size_t kMaxQueuedCommands = 1 << 20;

bool is_exec(const Prepared& request) {
  return request.command != nullptr && request.command->has(kRunsTransaction);
}

bool is_queued(const Session& session, const Command& command) {
  return session.in_multi && !command.has(kUnqueued);
}

// Calls visit(command, slot, key) for each key.
template <typename Visit>
Prepared resolve_with(const Table& table, Args args, Visit visit) {
  Prepared request{table.find(args), args};
  if (request.command == nullptr) {
    request.fault = Fault::kUnknown;
  } else if (!request.command->accepts(args.size())) {
    request.fault = Fault::kArity;
  } else if (request.command->handler == nullptr) {
    request.fault = Fault::kUnknownSubcommand;
  } else {
    table.for_each_key(*request.command, args, [&](std::string_view key) {
      const Slot slot = key_slot(key);
      if (request.slot && *request.slot != slot) request.fault = Fault::kCrossSlot;
      request.slot = slot;
      visit(*request.command, slot, key);
    });
  }
  return request;
}

// A guess that holds for the common commands: a hash's fields follow its key, with their values, and any
// other member comes last.
void add_members(keyspace::Prefetcher& prefetcher, Group group, Args args) {
  if (group >= Group::kList && group <= Group::kStream) prefetcher.add_member(args.back());
  if (group != Group::kHash) return;
  const std::size_t end = std::min<std::size_t>(args.size(), 2 + 2 * keyspace::Prefetcher::kMaxMembers);
  for (std::size_t field = 2; field < end; field += 2) prefetcher.add_member(args[field]);
}

// Scripts can invent codes, so only so many are told apart.
void count_error(Parts& parts, std::string_view reply) {
  constexpr std::size_t kMaxCodes = 128;
  constexpr std::size_t kLongestCode = 32;
  if (reply.empty()) return;
  const std::string code(reply.substr(1, std::min(reply.find_first_of(" \r") - 1, kLongestCode)));
  const bool plain = is_printable_word(code) && code.find(':') == std::string::npos;
  ++parts.errors[plain && (parts.errors.size() < kMaxCodes || parts.errors.contains(code)) ? code : "ERR"];
}

bool would_exceed_memory(Parts& parts, const Command& command) {
  return (command.flags & (kGrows | kRunsOthers)) == kGrows && parts.out_of_memory();
}

// The reply to a write may be all that is left of a value. So a lack of room cuts it only if the write can be
// undone, or asks Call::reply_is_too_long() before it changes anything.
std::size_t longest_reply(const Options& options, const Command* command) {
  const bool leaves_no_trace =
      command != nullptr && command->has(kRead | kUndoable | kRunsOthers | kReturnsValue | kBlocking);
  if (!leaves_no_trace) return options.max_reply_bytes;
  // ONCE adds its reply to the data as well.
  constexpr std::size_t kAlwaysAllowed = 4 << 20;
  const std::size_t room = options.room_for_request;
  return std::min(
      {options.max_reply_bytes, room, is_once(*command) ? std::max(room / 2, kAlwaysAllowed) : room});
}

// What a request may add is in its working memory and in the data at once, and the allocator rounds it up.
// The limits of a request's parts add up to more than the room, so the parts also share three quarters of it.
Allowance allowance_for_request(const Parts& parts) {
  const std::size_t quarter = std::min(parts.options.room_for_request, SIZE_MAX / 9);
  constexpr std::size_t kAlwaysAllowed = 24 << 20;  // The least interpreter, and a write of 4 MiB.
  return {quarter * 9 / 4, parts, std::max(quarter * 3, kAlwaysAllowed)};
}

// Reading a sorted set can build its order, which an overfull shard has no room to keep.
void drop_orders(const Call& call) {
  call.executor.parts().table.for_each_key(call.command, call.args, [&](std::string_view key) {
    const keyspace::Item* const item = call.db.peek(call.slot, key);
    if (auto* const set = item != nullptr ? item->as<keyspace::SortedSet>() : nullptr) set->drop_order();
  });
}

// Why the request may be neither run nor queued, in the order in which Redis checks.
std::optional<resp::Refusal> objection(Parts& parts, const Session& session, const Prepared& request) {
  using resp::plain_error;
  using resp::Reason;
  using resp::Refusal;
  if (request.fault != Fault::kNone && request.fault != Fault::kCrossSlot)
    return Refusal::worded(Reason::kError, fault_error(request));
  const Command& command = *request.command;
  if (!session.authenticated && !command.has(kNoAuth)) return Reason::kNoAuth;
  if (session.in_multi && command.has(kNoMulti))
    return plain_error(fmt::format("Command '{}' not allowed inside a transaction", command.name));
  // A gateway has already sent the transaction's commands, which would otherwise run one by one.
  if (session.gateway && command.has(kBeginsTransaction)) return std::nullopt;
  std::optional<std::string> denial = parts.deny(session, command, request.args);
  // STALEREADS is a lasting mode, which a gateway also sets for its clients. So each use needs the right.
  if (!denial && session.stale_reads && command.has(kRead | kWrite | kRunsOthers) &&
      !command.has(kAdmin | kInAnyRole) && parts.db.is_passive(request.slot)) {
    constexpr std::string_view kMode[] = {"stalereads"};
    denial = parts.deny(session, *parts.table.find(kMode), kMode);
  }
  if (denial) return Refusal::worded(Reason::kNoPermission, *denial);
  if (request.fault == Fault::kCrossSlot) return Reason::kCrossSlot;
  // A gateway has answered QUEUED already, and a refusal here would spread to the link's other clients.
  const bool left_to_exec = session.gateway && session.in_multi;
  if (!left_to_exec && would_exceed_memory(parts, command)) return parts.note_lack_of_room();
  if (session.subscriptions && session.protocol == resp::Protocol::kResp2 && !command.has(kSubscribed)) {
    return plain_error(fmt::format(
        "Can't execute '{}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in "
        "this context",
        command.name));
  }
  if (is_queued(session, command) && session.transaction->bytes() > parts.options.max_transaction_bytes) {
    return plain_error(
        fmt::format("A transaction may queue {} bytes at most", parts.options.max_transaction_bytes));
  }
  if (is_queued(session, command) && session.transaction->queued.size() == kMaxQueuedCommands)
    return plain_error(fmt::format("A transaction may queue {} commands at most", kMaxQueuedCommands));
  if (session.blocked && session.blocked->end == Blocked::End::kError)
    return Refusal(Reason::kOther, {"UNBLOCKED client unblocked via CLIENT UNBLOCK"});
  return std::nullopt;
}

}  // namespace

Prepared Parts::resolve(Args args) const {
  return resolve_with(table, args, [](const Command&, Slot, std::string_view) {});
}

void Parts::run(Call& call) {
  monitors.show(call);
  const std::size_t mark = call.reply.mark();
  if (options.read_only && (call.command.flags & (kWrite | kRunsOthers)) == kWrite) [[unlikely]] {
    stop(resp::plain_error("This cluster is set to read-only, and refuses every write; see quorate unfence"));
    return call.fail(stop_error.text);
  }
  if (!db.undoable() && (call.command.has(kUndoable) || current.only_looks || may_be_too_large(call) ||
                         (call.command.has(kMayGrow) && is_overfull())))
    begin_undo(call);
  current.may_have_grown |= call.command.has(kGrows | kMayGrow) && !call.command.has(kRunsOthers);
  const Allowance allowance = current.allowance;
  const std::size_t bytes_before = db.used_bytes();
  try {
    if (!knows_time) [[unlikely]]
      require_time_for_keys(call);
    if ((call.command.flags & (kGrows | kRunsOthers)) == kGrows) {
      call.require_room(size_of(call.args));
      // A script that has written may pass maxmemory, but full disks have no such margin.
      current.began_overfull |= db.undoable() && host.shortage();
    }
    // A wait that has run out has had nothing to take, whatever its keys hold by now.
    const bool timed_out = call.session.blocked && call.session.blocked->end == Blocked::End::kTimeout;
    timed_out ? call.reply.null_array() : call.command.handler(call);
  } catch (const keyspace::TooManyEffects&) {
    if (current.effects_meet_room) stop_for_size();
    stop(resp::plain_error(fmt::format("One request may write {} bytes at most, so nothing was changed",
                                       options.max_effect_bytes)));
    call.fail(stop_error.text);
  } catch (const Allowance::Exceeded&) {
    stop_for_size();
    call.fail(stop_error.text);
  } catch (const Stopped&) {
    call.fail(stop_error.text);
  }
  current.allowance = allowance;  // The command has freed its working memory.
  if (db.used_bytes() > bytes_before && !call.command.has(kGrows) && is_overfull()) drop_orders(call);
  notifier.command_ended(call);
  if (call.session.tracking) [[unlikely]]
    tracker.command_ended(call);
  CommandStats& counted = stats[call.command.id];
  counted.calls += current.blocked ? 0 : 1;
  const bool declined = current.declined && stop_error.reason != resp::Reason::kWatchFailed;
  counted.failed += declined || call.reply.since(mark).starts_with('-') ? 1 : 0;
  if ((call.command.flags & (kWrite | kRunsOthers)) == kWrite && db.recorded())
    current.wrote = current.changed_data = true;
}

Prepared Executor::prepare(Args args) {
  keyspace::Prefetcher& prefetcher = parts_->prefetcher;
  const std::string_view* caller = nullptr;
  if (args.size() > 3 && is_word(args[0], "gateway") && is_word(args[1], "for")) {
    caller = &args[2];
    args = args.subspan(3);
  }
  const char* tag = nullptr;
  if (args.size() > kTaggedCommandAt && args[1].size() == sessions::Tag::kSize &&
      is_word(args[0], "tagged")) {
    tag = args[1].data();
    args = args.subspan(kTaggedCommandAt);
  }
  Prepared request =
      resolve_with(parts_->table, args, [&](const Command& command, Slot slot, std::string_view key) {
        if (prefetcher.full()) return;
        prefetcher.add(slot, key);
        add_members(prefetcher, command.group, args);
      });
  request.tag = tag;
  request.caller = caller;
  return request;
}

Need Executor::need(const Session& session, const Prepared& request) {
  const Need need = untagged_need(session, request);
  return request.tag == nullptr ? need : tagged_need(*this, session, request, need);
}

Need Executor::untagged_need(const Session& session, const Prepared& request) {
  if (request.fault != Fault::kNone || !session.authenticated) return {};
  const Command& command = *request.command;
  const Access access = access_for(command.flags);
  if (is_queued(session, command)) {
    const bool routed = access != Access::kNone && request.slot && !session.gateway;
    return {routed ? Access::kRoute : Access::kNone, request.slot};
  }
  // A replica's own copy may be behind, and a primary's is not whole until it leads. So neither will do for a
  // client that asks for the primary's answers by READONLY, or that takes this node for a primary. A write
  // counts only if the primary has it.
  if (command.has(kOnReplicas) && !parts_->tenure && !session.gateway &&
      !(access == Access::kRead ? session.readonly : parts_->host.forwards_writes()) &&
      !parts_->host.is_listed_as_primary())
    return {};
  if (command.refine == nullptr) return {access, request.slot};
  Need need{access, request.slot};
  command.refine(*this, session, request.args, need);
  return need;
}

bool Executor::permits(const Session& session, const Prepared& request) const {
  return session.user->unrestricted || !parts_->users.denial(*session.user, *request.command, request.args);
}

bool Executor::act_as(Session& session, std::string_view user) {
  session.user = parts_->users.find(user);
  return session.authenticated = session.user != nullptr && session.user->enabled;
}

Outcome Executor::execute(Session& session, const Prepared& request, resp::Buffer& out) {
  Attempt attempt(*this, session, request, out);
  Outcome outcome = request.tag != nullptr ? execute_tagged(attempt) : execute_untagged(attempt);
  outcome.fate = attempt.fate();
  outcome.has_once = attempt.has_once();
  return outcome;
}

Outcome Executor::refuse(Session& session, const Prepared& request, const resp::Refusal& cause,
                         resp::Buffer& out) {
  Attempt attempt(*this, session, request, out);
  ++parts_->errors[std::string(word_of(attempt.turn_away(cause)))];
  refused(session, request);
  return {.fate = attempt.fate(), .has_once = attempt.has_once()};
}

Outcome Executor::execute_untagged(Attempt& attempt) {
  Parts::Current& current = parts_->current;
  current.out_of_memory = false;
  if (!answer(attempt)) return {.out_of_memory = current.out_of_memory};
  // A script may have caught the refusal and gone on.
  const bool out_of_memory = current.out_of_memory && attempt.fate() != resp::Fate::kRan;
  return {parts_->db.end(), current.wrote,        current.blocked,
          out_of_memory,    parts_->must_retry(), current.stopped};
}

bool Executor::answer(Attempt& attempt) {
  Session& session = attempt.session;
  const Prepared& request = attempt.request;
  resp::Buffer& out = attempt.out;
  Parts& parts = *parts_;
  if (!parts.prefetcher.empty()) parts.prefetcher.run();
  const std::size_t start = out.size();
  parts.reply_limit = longest_reply(parts.options, request.command);
  resp::Writer reply(out, session.protocol, parts.reply_limit);

  if (request.slot && session.authenticated) parts.hot_keys.count(request, parts.now);
  const bool ordinary = request.fault == Fault::kNone && session.authenticated &&
                        session.user->unrestricted && !session.in_multi && !session.subscriptions &&
                        !session.blocked;
  if (!ordinary || would_exceed_memory(parts, *request.command)) {
    if (const auto error = objection(parts, session, request)) {
      attempt.refuse(*error, start);
      count_error(parts, out.view().substr(start));
      refused(session, request);
      return false;
    }
    if (is_queued(session, *request.command)) {
      if (!session.transaction->rejected) session.transaction->add(request);
      reply.raw("+QUEUED\r\n");
      attempt.pass(resp::Fate::kNotRun);
      return false;
    }
  }

  const bool was_blocked = session.blocked != nullptr;
  const bool may_block = was_blocked ? session.blocked->end == Blocked::End::kNotYet
                                     : request.command->has(kRead | kWrite) || !stores_reply(request);
  const std::size_t change_mark = parts.listening ? parts.waiters.change_mark() : 0;
  const Slot slot = request.slot.value_or(0);
  parts.current = {&session, request.slot};
  parts.current.allowance = allowance_for_request(parts);
  parts.current.replies = &out;
  parts.current.replies_before = start;
  parts.current.script_bytes_before = script_bytes();
  if (session.stale_reads) [[unlikely]]
    parts.current.only_looks =
        !request.command->has(kAdmin | kInAnyRole) && parts.db.is_passive(request.slot);
  parts.db.begin(slot, parts.now_ms);
  if (parts.current.only_looks) parts.db.hide_due_fields();
  Call call{*request.command, request.args, slot, parts.db, reply, parts.now_ms, session, *this, may_block};
  parts.run(call);
  parts.current.session = nullptr;
  if (session.gateway) put_off_if_large(call, out.size() - start);
  if (parts.db.undoable() || parts.current.stopped) {
    parts.conclude(call);
  } else if (reply.overflowed()) [[unlikely]] {
    out.take_back(start);
    resp::Writer(out).error(
        fmt::format("ERR The command ran, but its reply exceeds {} bytes", parts.reply_limit));
  }
  attempt.end_run(start);
  if (out.view().substr(start).starts_with('-') && !parts.current.put_off) [[unlikely]] {
    count_error(parts, out.view().substr(start));
  }

  if (parts.current.blocked) {
    parts.waiters.forget_changes(change_mark);
    parts.listen();
  } else if (was_blocked) {
    parts.waiters.remove(session);
  }
  if (parts.tracker.has_work()) [[unlikely]] {
    if (session.tracking && !parts.current.blocked)
      session.tracking->request_ended(request.command, session.in_multi);
    parts.tracker.collect(parts.messages);
  }
  if (!parts.own_pushes.empty()) [[unlikely]] {
    out.append(parts.own_pushes.view());
    parts.own_pushes.release();
  }
  return true;
}

replication::Footprint Executor::footprint(const Prepared& request, const Outcome& outcome) {
  return outcome.entries.empty() ? keys_to_read(request) : parts_->db.written_keys();
}

replication::Footprint Executor::keys_to_read(const Prepared& request, bool repeats) {
  Parts& parts = *parts_;
  parts.keys_read.clear();
  if (repeats && is_once(*request.command)) {
    parts.keys_read.add(request.args[1]);
    return parts.keys_read.footprint();
  }
  if (!request.slot || request.fault != Fault::kNone || request.command->has(kRunsOthers | kReadsOtherKeys))
    return std::nullopt;
  parts.table.for_each_key(*request.command, request.args,
                           [&](std::string_view key) { parts.keys_read.add(key); });
  return parts.keys_read.footprint();
}

bool Executor::is_bulky(const Prepared& request) const {
  constexpr std::size_t kLargeValue = 256 << 10;
  if (request.fault != Fault::kNone || !request.slot || request.command->keys.first == 0) return false;
  const auto first = static_cast<std::size_t>(request.command->keys.first);
  const keyspace::Item* item =
      first < request.args.size() ? parts_->db.peek(*request.slot, request.args[first]) : nullptr;
  if (item == nullptr || !item->boxed() || item->object().bytes() < kLargeValue) return false;
  return item->type() == keyspace::Type::kString || !request.command->has(kFast);
}

void Executor::refused(Session& session, const Prepared& request) {
  if (request.command != nullptr) ++parts_->stats[request.command->id].rejected;
  if (is_exec(request)) {
    const Expectation* const expected = session.expectation.get();
    const bool comes_again =
        request.tag != nullptr && expected != nullptr && expected->watched && !expected->in_force;
    comes_again ? Transactions::end_multi(session) : parts_->transactions.end(session);
  } else if (session.in_multi) {
    session.transaction->rejected = true;
  }
  if (session.blocked) parts_->waiters.remove(session);
  session.listing.reset();
  if (session.tracking) session.tracking->request_ended(request.command, session.in_multi);
}

Session* Executor::next_woken() { return parts_->waiters.next_woken(parts_->now); }

Prepared Executor::blocked_request(const Session& session) {
  Prepared request = parts_->resolve(session.blocked->args);
  if (!session.blocked->tag.empty()) request.tag = session.blocked->tag.data();
  return request;
}

Instant Executor::next_timeout() const { return parts_->waiters.next_timeout(); }

bool Executor::unblock(Session& session, bool with_error) {
  if (!session.blocked) return false;
  session.blocked->end = with_error ? Blocked::End::kError : Blocked::End::kTimeout;
  parts_->waiters.wake(session);
  return true;
}

}  // namespace quorate::commands
