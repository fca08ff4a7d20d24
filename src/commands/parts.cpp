#include "commands/parts.h"

#include <fmt/core.h>

#include <bitset>

#include "commands/lua/engine.h"
#include "keyspace/apply.h"
#include "keyspace/message_effects.h"
#include "keyspace/stream/stream_effects.h"
#include "resp/errors.h"

namespace quorate::commands {
namespace {

// Every poll of a consumer notes its time, and must not starve a producer that watches the stream.
bool fails_watches(keyspace::EffectCode code) { return code != keyspace::stream_effects::SetConsumer::kCode; }

}  // namespace

std::string fault_error(const Prepared& request) {
  constexpr std::size_t kShown = 128;
  switch (request.fault) {
    case Prepared::Fault::kUnknownSubcommand:
      return unknown_subcommand_error(request.args);
    case Prepared::Fault::kArity:
      return arity_error(*request.command);
    case Prepared::Fault::kCrossSlot:
      return std::string(text_of(resp::Reason::kCrossSlot));
    default:
      break;
  }
  std::string shown;
  for (const std::string_view argument : request.args.subspan(1)) {
    if (shown.size() >= kShown) break;
    shown += fmt::format("'{}' ", argument.substr(0, kShown - shown.size()));
  }
  return fmt::format("ERR unknown command '{}', with args beginning with: {}",
                     request.args[0].substr(0, kShown), shown);
}

std::string discarded_error(std::string_view why) {
  const bool plain = is_kind_of(resp::reason_of(why), resp::Reason::kError);
  return resp::Refusal(resp::Reason::kDiscarded, {plain ? why.substr(why.find(' ') + 1) : why}).text;
}

bool is_refusal(std::string_view reply) {
  return reply.starts_with('-') && invites_repeat(resp::reason_of(reply));
}

Executor::Parts::Parts(keyspace::Keyspace& keyspace, Host& server, Options settings,
                       const std::vector<Family>& families)
    : db(keyspace),
      host(server),
      options(std::move(settings)),
      table(families),
      stats(table.all().size()),
      users(table),
      waiters(keyspace),
      channels(*this, server) {}

Executor::Parts::~Parts() {
  if (listening) db.set_listener(nullptr);
}

std::optional<std::string> Executor::Parts::deny_restricted(const Session& session, const Command& command,
                                                            Args args, bool in_script) {
  const std::optional<Denial> denial = users.check(*session.user, command, args);
  if (!denial) return std::nullopt;
  const std::string_view context = in_script ? "lua" : session.in_multi ? "multi" : "toplevel";
  denials.add(*denial, context, session.user->name, host.describe(session), now_ms);
  return denial->error(*session.user);
}

void Executor::Parts::close_revoked(Session* own) {
  ++changes_of_users;
  // Subscriptions were checked when they were made, so those of a user whose rights shrank must end.
  const auto may_listen = [&](const Session& session) {
    for (std::uint8_t kind = 0; kind < kSubscriptionKinds; ++kind) {
      for (const std::string& name : session.subscriptions->names[kind]) {
        const std::string_view args[] = {verb_of(static_cast<ChannelKind>(kind)), name};
        if (users.check(*session.user, *table.find(args), args)) return false;
      }
    }
    return true;
  };
  for (Session* session : sessions) {
    Tracker::rights_changed(*session);
    if (!session->user->erased && (!session->subscriptions || may_listen(*session)) &&
        !tracker.has_lost_its_right(*session))
      continue;
    session == own ? void(session->closing = true) : host.disconnect(*session);
  }
}

resp::Reason Executor::Parts::note_lack_of_room() {
  const resp::Reason reason = host.shortage().value_or(resp::Reason::kOutOfMemory);
  current.out_of_memory = true;
  if (current.session != nullptr && current.session->in_multi) stop(reason);
  return reason;
}

// A request may store what it brought and a little more, which a shard that evicts makes room for later.
void Executor::Parts::begin_undo(const Call& call) {
  transactions.versions.begin_undo();
  constexpr std::size_t kLeeway = 32 << 20;
  const std::size_t brought =
      size_of(call.args) + (call.session.in_multi ? call.session.transaction->bytes() : 0);
  current.far_bytes = db.used_bytes() + 2 * brought + kLeeway;
  current.began_overfull = is_overfull();
  // A read changes only what has expired, which its client cannot help.
  const bool writes = call.command.has(kWrite | kRunsTransaction);
  current.effects_meet_room = writes && options.room_for_request < options.max_effect_bytes;
  db.begin_undo(current.effects_meet_room ? options.room_for_request : options.max_effect_bytes,
                writes ? &current.allowance : nullptr);
  messages_before_undo = messages.size();
}

std::size_t Executor::Parts::other_bytes() const {
  const auto growth = [](std::size_t before, std::size_t now) { return now - std::min(now, before); };
  return db.recorded_bytes() + growth(current.replies_before, current.replies->size()) +
         (lua ? growth(current.script_bytes_before, lua->used_bytes()) + lua->reply_bytes() : 0);
}

void Executor::Parts::run_inside(const Call& outer, const Command& command, Args args, resp::Writer& reply) {
  // The request's gate was that of one slot, and others may be stopped for a move.
  const bool whole_shard = command.has(kRead | kWrite) && !command.has(kRunsOthers) &&
                           command.keys.first == 0 && !command.keys.movable();
  if (whole_shard && current.slot && !host.is_open(std::nullopt, command.has(kWrite))) {
    stop(resp::Reason::kSlotsStopped);
  }
  if (command.has(kGrows) && db.used_bytes() > current.far_bytes && host.out_of_memory())
    stop(note_lack_of_room());
  // Overwrites add no data, but their effects take memory on every copy.
  if (command.has(kWrite) && db.undoable() && db.recorded_bytes() > current.far_bytes + db.used_bytes())
    stop(resp::plain_error("The request has written far more than this shard holds, so nothing was changed"));
  if (command.has(kIrrevocable)) check_growth();
  if (current.stopped) return reply.error(stop_error.text);
  Call call{command, args, db.slot(), db, reply, outer.now_ms, outer.session, outer.executor, false};
  run(call);
}

void Executor::Parts::decline(resp::Refusal error) {
  current.declined = true;
  if (!current.stopped) stop_error = std::move(error);
}

void Executor::Parts::stop(resp::Refusal error) {
  if (!std::exchange(current.stopped, true)) stop_error = std::move(error);
}

void Executor::Parts::stop_for_room() {
  current.out_of_memory = true;
  stop(resp::Reason::kMachineFull);
}

void Executor::Parts::stop_for_size() {
  if (current.may_have_grown) return stop_for_room();
  // OOM would tell the client to delete something, which may be just what it is trying to do.
  stop(resp::plain_error(
      "The request needs more memory than the node has left for one, so nothing was changed; ask for "
      "less at a time"));
}

void Executor::Parts::check_growth() {
  if (!current.began_overfull || !current.may_have_grown || current.stopped || !db.has_grown()) return;
  stop(note_lack_of_room());
}

void Executor::Parts::stop_for_long_reply() {
  stop(
      resp::plain_error(fmt::format("The reply would exceed {} bytes, so nothing was changed", reply_limit)));
}

void Executor::Parts::stop_script_at(std::string_view limit) {
  stop(resp::plain_error(
      fmt::format("The script was stopped at its limit of {}, so nothing was changed", limit)));
}

void Executor::Parts::check_time() {
  if (current.in_script) {
    if (current.script_budget.exceeds(options.script_time, host))
      stop_script_at(fmt::format("{} ms", to_millis(options.script_time)));
    return;
  }
  current.request_budget.start(host);
  if (current.request_budget.exceeds(options.request_time, host)) {
    stop(resp::plain_error(fmt::format("The request was stopped after {} ms of work, so nothing was changed",
                                       to_millis(options.request_time))));
  }
}

void Executor::Parts::conclude(const Call& call) {
  if (call.reply.overflowed()) stop_for_long_reply();
  check_growth();
  if (current.only_looks && !current.changed_data) [[unlikely]] {
    // The source may have put off a deadline that has passed here.
    std::erase_if(messages, [](const Message& message) { return message.reach == Message::Reach::kNode; });
    messages_before_undo = std::min(messages_before_undo, messages.size());
    if (!current.stopped) return db.roll_back(), transactions.versions.end_undo(true);
  }
  if (!current.stopped) {
    transactions.versions.end_undo(false);
    return db.commit();
  }
  if (db.undoable()) {
    db.roll_back();
    transactions.versions.end_undo(true);
    messages.resize(messages_before_undo);
  }
  // Keys that expired outside the undo log stay gone, so their notifications stand.
  std::erase_if(messages, [](const Message& message) { return message.reach != Message::Reach::kNode; });
  current.wrote = false;
}

void Executor::Parts::listen() {
  if (!std::exchange(listening, true)) db.set_listener(this);
}

void Executor::Parts::track(Session& session, Tracking tracking) {
  tracker.start(session, std::move(tracking));
  listen();
}

void Executor::Parts::end_watches_and_waits(SlotTest in) {
  transactions.fail_watches_in(in);
  waiters.wake_in(in);
}

void Executor::Parts::slots_rewritten(SlotTest rewritten) {
  end_watches_and_waits(rewritten);
  tracker.everything_changed();
}

void Executor::Parts::entries_applied(std::string_view entries) {
  if (!listening) return;
  std::bitset<kSlotCount> dropped;
  keyspace::visit_effects(entries, [&](Slot slot, std::string_view key, keyspace::EffectCode code) {
    if (slot == kLibrarySlot) return;
    if (code == keyspace::kDropSlot) {
      dropped.set(slot);
    } else if (keyspace::concerns_a_key(code)) {
      key_changed(slot, key);
      if (fails_watches(code)) transactions.key_changed(key);
      if (tracker.active()) tracker.key_changed(key, nullptr);
    }
  });
  if (dropped.any()) slots_rewritten([&](Slot slot) { return dropped[slot]; });
}

void Executor::Parts::key_changed(Slot slot, std::string_view key) {
  if (slot == kLibrarySlot) return;
  waiters.key_changed(key);
}

void Executor::Parts::effect_added(Slot slot, std::string_view key, keyspace::EffectCode code) {
  if (slot == kLibrarySlot) return;
  notifier.effect_added(key, code);
  using enum keyspace::Keyspace::Cause;
  if (db.cause() == kKeyExpiry || db.cause() == kFieldExpiry) {
    transactions.key_expired(key);
  } else if (fails_watches(code)) {
    transactions.key_changed(key);
  }
  // key_changed() would not do: it skips a second write, though a transaction may have read between the two.
  if (tracker.active()) tracker.key_changed(key, db.cause() == kCommand ? current.session : nullptr);
}

void Executor::Parts::slot_dropping(Slot slot) {
  if (db.served().contains(slot)) tracker.everything_changed();
  // Served slots go all together, so one pass over the watched keys does for all that a request drops.
  if (!db.served().contains(slot) || (current.session != nullptr && std::exchange(current.flushed, true)))
    return;
  transactions.keys_dropping(db);
  waiters.keys_dropping();
}

void Executor::Parts::push(Session& session, std::string_view message) {
  &session == current.session ? own_pushes.append(message) : host.push(session, message);
}

}  // namespace quorate::commands
