// MULTI, EXEC and WATCH. Whatever refuses a transaction does so before its first command, or undoes it.
#include <fmt/core.h>

#include <array>
#include <set>

#include "commands/families.h"
#include "commands/parts.h"

namespace quorate::commands {
namespace {

void multi(Call& call) {
  call.executor.parts().transactions.of(call.session);
  call.session.in_multi = true;
  call.reply.ok();
}

void discard(Call& call) {
  if (!call.session.in_multi) return call.fail("ERR DISCARD without MULTI");
  call.executor.parts().transactions.end(call.session);
  call.reply.ok();
}

bool has_expired(const Executor::Parts& parts, Slot slot, std::string_view key) {
  const keyspace::Item* item = parts.db.peek(slot, key);
  return item != nullptr && item->expired(parts.now_ms);
}

// WATCH tells the client nothing about data, so it waits for no round unless it has to delete an expired key.
void refine_watch(Executor& executor, const Session& /*session*/, Args args, Need& need) {
  for (const std::string_view key : args.subspan(1)) {
    if (has_expired(executor.parts(), *need.slot, key)) need.access = Access::kRead;
  }
}

// Deletes a key that has expired. Returns whether it will be put back, since the request reads a standby.
bool expire_before_watch(Call& call, std::string_view key) {
  const keyspace::Item* const item = call.db.peek(call.slot, key);
  if (item == nullptr || !call.db.is_due(*item)) return false;
  call.db.find(key);
  return call.executor.parts().current.only_looks;
}

void watch(Call& call) {
  Executor::Parts& parts = call.executor.parts();
  Transaction& transaction = parts.transactions.of(call.session);
  if (transaction.bytes() > parts.options.max_transaction_bytes) {
    transaction.watch_failed = true;
    return call.fail("ERR too many watched keys");
  }
  for (const std::string_view key : call.args.subspan(1)) {
    parts.transactions.watch(call.session, call.slot, key, expire_before_watch(call, key));
  }
  parts.listen();
  call.reply.ok();
}

// GATEWAY WATCH and GATEWAY SINCE need the rights that a WATCH would. `args` are one word and then the keys.
bool may_watch(Call& call, Args args) {
  Executor::Parts& parts = call.executor.parts();
  const std::optional<std::string> denial =
      call.session.authenticated
          ? parts.deny(call.session, *parts.table.find(std::array{std::string_view("watch")}), args)
          : std::string(text_of(resp::Reason::kNoAuth));
  if (denial) call.fail(*denial);
  return !denial;
}

void refine_watch_by_version(Executor& executor, const Session& session, Args args, Need& need) {
  refine_watch(executor, session, args.subspan(1), need);
}

void watch_by_version(Call& call) {
  if (!may_watch(call, call.args.subspan(1))) return;
  Executor::Parts& parts = call.executor.parts();
  // A standby's expired key stays hidden until the request ends, so a second look would not find it due.
  const Args names = call.args.subspan(2);
  for (const std::string_view key : std::set(names.begin(), names.end()))
    parts.transactions.versions.watch(call.slot, key, parts.now, expire_before_watch(call, key));
  parts.listen();
  call.reply.bulk(parts.transactions.versions.version());
}

// From here to the EXEC they are ordinary watches.
void present_version(Call& call) {
  if (!call.session.in_multi) return call.fail("ERR GATEWAY SINCE without MULTI");
  Executor::Parts& parts = call.executor.parts();
  Transaction& transaction = *call.session.transaction;
  if (!may_watch(call, call.args.subspan(2))) return void(transaction.rejected = true);
  transaction.watch_failed |= transaction.bytes() > parts.options.max_transaction_bytes;
  for (const std::string_view key : call.args.subspan(3)) {
    if (transaction.watch_failed && !transaction.watches.empty()) break;
    parts.transactions.watch(call.session, call.slot, key, parts.transactions.versions.was_due(key));
    transaction.watch_failed |= !parts.transactions.versions.unchanged_since(call[2], key);
  }
  call.reply.ok();
}

void unwatch(Call& call) {
  Transactions& transactions = call.executor.parts().transactions;
  call.session.in_multi ? transactions.unwatch(call.session) : transactions.end(call.session);
  call.reply.ok();
}

// Calls visit(command, args) for each queued command.
template <typename Visit>
void for_each_queued(const Transaction& transaction, std::vector<std::string_view>& args, Visit visit) {
  const char* text = transaction.text.data();
  const std::uint32_t* size = transaction.sizes.data();
  for (const Transaction::Queued& queued : transaction.queued) {
    args.clear();
    for (; args.size() < queued.argument_count; text += *size++) args.emplace_back(text, *size);
    visit(*queued.command, Args(args));
  }
}

Flags flags_of(Executor& executor, const Transaction& transaction) {
  Flags flags = transaction.flags;
  if (!transaction.has_once) return flags;
  for_each_queued(transaction, executor.parts().queued_args, [&](const Command& command, Args args) {
    if (is_once(command)) flags |= flags_of_once(executor, *transaction.slot, args);
  });
  return flags;
}

void refine_exec(Executor& executor, const Session& session, Args /*args*/, Need& need) {
  if (!session.in_multi) return;
  const Transaction& transaction = *session.transaction;
  if (transaction.rejected || transaction.cross_slot) return;
  need = {access_for(flags_of(executor, transaction)), transaction.slot};
  need.repeats = need.access == Access::kRead && has_used_token(executor.parts(), transaction);
  need.only_repeats = need.repeats && (transaction.flags & (kRead | kPublishes | kRunsOthers)) == 0;
  if (!transaction.watches.empty()) need.access = std::max(need.access, Access::kRead);
}

bool watches_hold(Call& call, const Transaction& transaction) {
  const Expectation* const expected = call.session.expectation.get();
  if (expected != nullptr && expected->in_force && expected->watched && transaction.watches.empty())
    return false;
  for (const Transaction::Watch& watch : transaction.watches) {
    if (transaction.watch_failed) break;
    // A slot that is stopped for a move may already be taking writes at its new owner.
    if (watch.slot != transaction.slot && !call.executor.host().is_open(watch.slot, false)) return false;
    const Slot own = call.db.use_slot(watch.slot);
    call.db.find(watch.key);  // Its expiry counts as a change.
    call.db.use_slot(own);
  }
  return !transaction.watch_failed;
}

void run_queued(Call& call, const Transaction& transaction) {
  Executor::Parts& parts = call.executor.parts();
  if (transaction.rejected) return parts.decline(resp::Reason::kAborted);
  if (transaction.cross_slot) return parts.decline(resp::Reason::kCrossSlot);
  const Flags flags = flags_of(call.executor, transaction);
  const bool may_be_given_up = transaction.slot || (flags & (kWrite | kRunsOthers)) != 0;
  if (transaction.data_after_lasting && may_be_given_up) {
    return parts.decline({resp::Reason::kDiscarded,
                          {fmt::format("'{}' cannot be undone, so it must come after the commands on data",
                                       transaction.lasting->name)}});
  }
  if ((flags & kGrows) != 0 && parts.out_of_memory()) return call.fail(parts.refuse_for_memory());
  parts.current.slot = transaction.slot;
  call.slot = transaction.slot.value_or(0);
  call.db.begin(call.slot, call.now_ms);
  if (parts.current.only_looks && call.db.is_passive(transaction.slot)) call.db.hide_due_fields();
  if (!watches_hold(call, transaction)) return parts.decline(resp::Reason::kWatchFailed);

  parts.current.answers_repeat = true;  // Each ONCE has an element of its own.
  parts.transactions.unwatch(call.session);
  if ((flags & kWrite) != 0) parts.begin_undo(call);
  call.reply.array(transaction.queued.size());
  for_each_queued(transaction, parts.queued_args, [&](const Command& command, Args args) {
    if (call.reply.overflowed() && call.db.undoable()) parts.stop_for_long_reply();
    const bool may_be_slow =
        command.has(kRead | kWrite) && !command.has(kFast) && command.group != Group::kScripting;
    if (may_be_slow && !transaction.data_after_lasting) parts.check_time();
    // Permissions may have changed since it was queued.
    if (const auto denial = parts.deny(call.session, command, args)) return call.fail(*denial);
    parts.run_inside(call, command, args, call.reply);
  });
}

void exec(Call& call) {
  if (!call.session.in_multi) return call.executor.parts().decline(resp::plain_error("EXEC without MULTI"));
  const auto mode = [&] { return std::pair(call.session.protocol, call.session.subscription_counts()); };
  const auto before = mode();
  run_queued(call, *call.session.transaction);
  call.executor.parts().monitors.show_exec(call);
  // Only data can be taken back, and the client would not know how to read what follows.
  if ((call.executor.parts().current.stopped || call.reply.overflowed()) && mode() != before)
    call.session.closing = true;
  call.executor.parts().transactions.end(call.session);
}

constexpr Flags kControl = kUnqueued | kNoScript;
constexpr Group kTransactionGroup = Group::kTransactions;
constexpr Command kTransactionCommands[] = {
    {"multi", 1, kControl | kNoMulti | kFast | kBeginsTransaction, kTransactionGroup, kNoKeys, multi, "",
     "Starts a transaction."},
    {"exec", 1, kControl | kRunsOthers | kRunsTransaction, kTransactionGroup, kNoKeys, exec, "",
     "Runs the queued commands as one write, unless a watched key has changed.", refine_exec},
    {"discard", 1, kControl | kFast, kTransactionGroup, kNoKeys, discard, "", "Drops the queued commands."},
    {"watch", -2, kControl | kNoMulti | kRouted | kFast, kTransactionGroup, kAllKeys, watch, "key [key ...]",
     "Makes the next EXEC fail if one of the keys changes first.", refine_watch},
    {"unwatch", 1, kNoScript | kFast, kTransactionGroup, kNoKeys, unwatch, "", "Forgets all watched keys."},
    {"gateway|watch", -3, kControl | kNoAuth | kNoMulti | kRouted | kFast, Group::kConnection, Keys{2, -1},
     watch_by_version, "key [key ...]",
     "For gateways: watches the keys for no connection, and gives a version for GATEWAY SINCE.",
     refine_watch_by_version},
    {"gateway|since", -4, kControl | kNoAuth | kFast, Group::kConnection, Keys{3, -1}, present_version,
     "version key [key ...]",
     "For gateways: makes this transaction fail if one of the keys may have changed since that version."},
};

}  // namespace

bool has_used_token(Executor::Parts& parts, const Transaction& transaction) {
  bool used = false;
  if (!transaction.has_once) return used;
  for_each_queued(transaction, parts.queued_args, [&](const Command& command, Args args) {
    used |= is_once(command) && used_token(parts, *transaction.slot, args[1]) != nullptr;
  });
  return used;
}

Family transaction_commands() { return kTransactionCommands; }

}  // namespace quorate::commands
