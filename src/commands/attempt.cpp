#include "commands/attempt.h"

#include "base/testing.h"
#include "commands/parts.h"

namespace quorate::commands {

using resp::Fate;
using resp::Reason;

// A ONCE with a fault in its own words is the same fault at every attempt, so it cannot have run.
void Attempt::look_for_tokens() {
  ends_transaction_ = session.in_multi && request.command->has(kRunsTransaction);
  bool absent = false;
  if (ends_transaction_) {
    const Transaction::Tokens& tokens = session.transaction->tokens;
    has_once_ = !tokens.empty();
    absent = tokens.hidden == 0 && std::ranges::all_of(tokens.keys, [&](const auto& token) {
               return is_absent(token.slot, token.key);
             });
  } else if (request.command->has(kRunsTransaction)) {
    has_once_ = session.stray_once;  // Its MULTI may have been refused.
  } else if (request.command->has(kBeginsTransaction)) {
    session.stray_once = false;
  } else if (is_once(*request.command) && request.fault == Prepared::Fault::kNone) {
    has_once_ = true;
    // A refusal must not show whether a key exists to a client that may not use it.
    const bool may_look = session.authenticated && executor.permits(session, request);
    absent = may_look && is_absent(*request.slot, request.args[1]);
    if (session.in_multi) session.transaction->tokens.add(*request.slot, request.args[1], may_look);
    session.stray_once |= !session.in_multi;
  }
  if (has_once_ && !absent) fate_ = Fate::kUnknown;
}

// A fenced cluster is as a standby: the write may have run at the side that took its place.
bool Attempt::is_absent(Slot slot, std::string_view token) const {
  const Executor::Parts& parts = executor.parts();
  return (parts.host.is_source_of(slot) || QUORATE_BROKEN("S23_source")) && !parts.options.read_only &&
         (used_token(parts, slot, token) == nullptr || QUORATE_BROKEN("S23_token"));
}

Reason Attempt::turn_away(const resp::Refusal& cause) {
  // The EXECABORT that follows is then part of the redirect, and cluster clients know it by its words.
  if (cause.reason == Reason::kMoved && has_once_ && session.in_multi && !ends_transaction_)
    session.transaction->tokens.take_back_last();
  if (cause.reason == Reason::kMoved || (session.gateway && is_left_to_gateway(cause.reason)))
    pass(Fate::kNotRun);
  const resp::Refusal told = as_told(cause, fate_);
  resp::write_refusal(out, told, session.takes_codes());
  return told.reason;
}

void Attempt::refuse(const resp::Refusal& cause, std::size_t start) {
  out.take_back(start);
  resp::Writer reply(out, session.protocol);
  if (!ends_transaction_) {
    if (is_kind_of(cause.reason, Reason::kNoPermission)) pass(Fate::kNotRun);
    return reply.error(as_told(cause, fate_).text);
  }
  // A gateway finds a lack of room in the error, and looks only one level deep.
  reply.error(fate_ == Fate::kUnknown ? resp::refused_repeat(cause.text).text : discarded_error(cause.text));
}

void Attempt::decline(const resp::Refusal& cause, std::size_t start) {
  out.take_back(start);
  resp::Writer reply(out, session.protocol);
  cause.reason == Reason::kWatchFailed&& fate_ == Fate::kNotRun ? reply.null_array()
                                                                : reply.error(as_told(cause, fate_).text);
}

// A primary of 0.3.1 stored a transaction's refusal as it was, and added the doubt only to the copy that it
// sent.
void Attempt::replay(std::string_view stored) {
  if (ends_transaction_ && fate_ == Fate::kUnknown && stored.starts_with('-')) {
    const Reason reason = resp::reason_of(stored);
    if (invites_repeat(reason) || is_kind_of(reason, Reason::kAborted)) {
      const std::string_view error = stored.substr(1, stored.size() - 3);
      return resp::Writer(out).error(resp::refused_repeat(resp::root_error(error)).text);
    }
  }
  out.append(stored);
  pass(Fate::kRan);
}

void Attempt::end_run(std::size_t start) {
  const Executor::Parts& parts = executor.parts();
  const Executor::Parts::Current& current = parts.current;
  if (parts.must_retry() || current.put_off) {
    if (session.gateway) pass(Fate::kNotRun);
    return decline(parts.stop_error, start);
  }
  if (current.stopped) return refuse(parts.stop_error, start);
  if (current.declined) return decline(parts.stop_error, start);
  if (fate_ == Fate::kUnknown && !current.answers_repeat)
    return decline(resp::plain_error("The request was refused"), start);
  const bool failed = out.view().substr(start).starts_with('-');
  if (fate_ == Fate::kUnknown || current.wrote || !(failed || current.blocked)) fate_ = Fate::kRan;
}

}  // namespace quorate::commands
