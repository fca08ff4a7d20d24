#include "commands/tagged.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include "commands/attempt.h"
#include "commands/expectation.h"
#include "commands/families.h"
#include "commands/parts.h"
#include "commands/scripts/library_slot.h"

namespace quorate::commands {
namespace {

using resp::Reason;
using sessions::Tag;
using Verdict = sessions::SessionTable::Verdict;

// No stamp may be further ahead than this, so that no client can push the horizon out of others' reach.
constexpr sessions::Stamp kCenturyMillis = 100ULL * 365 * 24 * 3600 * 1000;
constexpr std::string_view kCancelled = text_of(Reason::kCancelled);
constexpr std::string_view kBadTag = "The tag is not valid";

std::optional<resp::Refusal> objection(const Executor::Parts& parts, const Session& session,
                                       const Prepared& request, const Tag& tag) {
  if (!session.authenticated) return Reason::kNoAuth;
  const auto latest = std::max<sessions::Stamp>(parts.now_ms, parts.db.sessions().horizon());
  if (!tag.valid() || tag.stamp > latest + kCenturyMillis) return resp::Refusal(Reason::kError, {kBadTag});
  if (tag.slot >= kSlotCount && tag.slot != Tag::kNoSlot &&
      tag.slot != Tag::for_shard(parts.host.shard().value))
    return Reason::kOtherShard;
  if (session.in_multi && (request.command == nullptr || !request.command->has(kRunsTransaction)))
    return resp::Refusal(Reason::kError, {"Only EXEC may be tagged inside a transaction"});
  return std::nullopt;
}

resp::Refusal error_for(Verdict verdict, sessions::Stamp horizon) {
  switch (verdict) {
    case Verdict::kSettled:
      return Reason::kSettled;
    case Verdict::kForgotten:
      return {Reason::kForgotten, {std::to_string(horizon)}};
    case Verdict::kOutOfOrder:
      return Reason::kOutOfOrder;
    case Verdict::kForeign:
      return Reason::kForeignSession;
    default:
      return Reason::kTooManyReplies;
  }
}

// A reply lies in the same entry as the request's effects, if it had any in one slot.
Slot slot_for_reply(const Executor::Parts& parts, const Tag& tag) {
  if (parts.current.slot) return *parts.current.slot;
  const SlotSet& served = parts.db.served();
  if (served.contains(tag.slot)) return tag.slot;
  return served.empty() ? 0 : served.ranges().front().first;
}

bool has_expected_slots(const Executor::Parts& parts, const Session& session) {
  const Expectation* const expected = session.expectation.get();
  if (expected == nullptr || expected->slots.empty()) return true;
  return parts.tenure && (expected->slots - parts.db.served()).empty() &&
         (!expected->recovery || expected->recovery == parts.host.latest_recovery());
}

bool has_expected_scripts(const Executor::Parts& parts, const Session& session) {
  return !session.expectation ||
         std::ranges::all_of(session.expectation->scripts, [&](const std::string& sha) {
           return LibrarySlot(parts.db).get(LibrarySlot::Kind::kScript, sha).has_value();
         });
}

bool is_shed(Executor& executor, const Session& session, Prepared request) {
  request.tag = nullptr;
  if (!session.expectation || !session.expectation->only_repeat) return false;
  return !executor.need(session, request).only_repeats;
}

// In the same entry as the request's effects.
void cancel_fenced(Executor::Parts& parts, const Session& session, const Prepared& request) {
  if (!session.expectation) return;
  for (const std::string& bytes : session.expectation->fences) {
    const Tag tag = Tag::decode(bytes.data());
    if (tag.sequence != 0 && !objection(parts, session, request, tag) &&
        parts.db.sessions().judge(tag, session.user_name(), session.user->powerless).verdict == Verdict::kRun)
      parts.db.store_reply(tag, slot_for_reply(parts, tag), fmt::format("-{}\r\n", kCancelled),
                           session.user_name());
  }
}

void order_messages(const Expectation& expected, std::span<Message> messages) {
  for (Message& message : messages) {
    message.turn = expected.turn;
    message.after = expected.trail;
  }
}

// Reached only if the tag has the wrong size, or lies inside another.
void reject(Call& call) { call.fail(resp::Refusal(Reason::kError, {kBadTag}).text); }

void reject_caller(Call& call) { call.fail("ERR GATEWAY FOR must come first in its request"); }

// Its reply is stored like any other, and so the request whose tag it bears can no longer run.
void cancel(Call& call) { call.fail(kCancelled); }

constexpr Flags kTaggedFlags = kNoAuth | kNoScript | kNoMulti;
constexpr Command kTaggedCommands[] = {
    {"tagged", -3, kTaggedFlags | kSecret, Group::kConnection, kNoKeys, reject, "tag command [argument ...]",
     "For gateways: runs a command at most once, and gives every repeat the first reply."},
    {"gateway|cancel", 2, kTaggedFlags, Group::kConnection, kNoKeys, cancel, "",
     "For gateways: under a request's tag, gives that request's reply or else keeps it from running."},
    {"gateway|expect", -4, kTaggedFlags, Group::kConnection, kNoKeys, expect,
     "tag [FENCE tag ...] [WATCHED] [MESSAGES] [LARGE] [REPEAT] [TRACK] [STAMP] [WRITER number] [TURN turn] "
     "[TRAIL trail] [SCRIPT sha1 mark body ...] [COUNTS counts] [FLUSH number] [SLOTS ranges [recovery] | "
     "SCRIPTS sha1 [sha1 "
     "...]]",
     "For gateways: lets the request with this tag run only if the shard has these slots or scripts, and no "
     "fenced one after it."},
    {"gateway|for", -4, kTaggedFlags | kSecret, Group::kConnection, kNoKeys, reject_caller,
     "client command [argument ...]",
     "For gateways: runs a command, and names its client for the history and the slow log."},
};

}  // namespace

Family tagged_commands() { return kTaggedCommands; }

bool stores_reply(const Prepared& request) {
  return request.tag != nullptr && Tag::decode(request.tag).sequence != 0;
}

Need tagged_need(Executor& executor, const Session& session, const Prepared& request, Need untagged) {
  // READY shows the client nothing, so it need not wait for the write that caused it to be confirmed.
  if (Waiters::is_offered(session)) return {Access::kRoute, untagged.slot};
  const Tag tag = Tag::decode(request.tag);
  if (!session.authenticated || !tag.valid() || tag.sequence == 0) return untagged;
  // A shard that refuses writes still answers what only reads, and stores nothing for it. A message would
  // come twice.
  const Expectation* const expected = session.expectation.get();
  const bool may_publish = expected != nullptr && expected->tells_of_messages && !untagged.repeats &&
                           expected->tag == std::string_view(request.tag, Tag::kSize);
  Executor::Parts& parts = executor.parts();
  if (untagged.access == Access::kRead && !may_publish && !parts.host.is_open(untagged.slot, true) &&
      parts.host.is_open(untagged.slot, false) &&
      parts.db.sessions().judge(tag, session.user_name()).verdict != Verdict::kRepeat)
    return untagged;
  if (!untagged.slot && !untagged.confirmed() && tag.slot < kSlotCount) untagged.slot = tag.slot;
  return {Access::kWrite, untagged.slot};
}

void add_trail(const messaging::Trail& trail, std::size_t start, resp::Buffer& out) {
  out.replace(start, sessions::kFinalReply.size(), sessions::kFinalReplyWithTrail);
  resp::Writer(out).bulk(encoded(trail));
}

Outcome execute_tagged(Attempt& attempt) {
  Executor& executor = attempt.executor;
  Session& session = attempt.session;
  const Prepared& request = attempt.request;
  resp::Buffer& out = attempt.out;
  Executor::Parts& parts = executor.parts();
  if (Waiters::is_offered(session)) {
    attempt.turn_away(Reason::kReady);
    parts.waiters.remove(session);
    return {};
  }
  const Tag tag = Tag::decode(request.tag);
  const auto refuse = [&](const resp::Refusal& refusal) {
    attempt.turn_away(refusal);
    executor.refused(session, request);
    return Outcome();
  };
  if (session.expectation && session.expectation->tag != std::string_view(request.tag, Tag::kSize))
    session.expectation.reset();
  const absl::Cleanup spend = [&] {
    session.expectation.reset();
    if (session.offer != 0) parts.waiters.end_offer(session);
  };
  if (const auto error = objection(parts, session, request, tag)) return refuse(*error);
  const auto [verdict, stored, before] =
      parts.db.sessions().judge(tag, session.user_name(), session.user->powerless);
  if (verdict != Verdict::kRun && verdict != Verdict::kRepeat)
    return refuse(error_for(verdict, parts.db.sessions().horizon()));
  // Only the gateway knows whether the two share a key.
  if (before != nullptr && resp::found_no_room(before->bytes)) return refuse(Reason::kOutOfOrder);
  if (verdict == Verdict::kRun && !has_expected_slots(parts, session)) return refuse(Reason::kOtherSlots);

  if (session.expectation) session.expectation->in_force = true;
  if (session.tracks_for_gateway() && !session.tracking) parts.track(session, {Tracking::Mode::kOptIn});
  const bool stores = tag.sequence != 0 && executor.need(session, request).access == Access::kWrite;
  const std::size_t start = out.size();
  out.append(sessions::kFinalReply);
  const bool was_blocked = session.blocked != nullptr;
  // The gate has not seen the slot of a request that has a fault.
  parts.current = {nullptr, request.fault == Prepared::Fault::kNone ? request.slot : std::nullopt};
  parts.db.begin(request.slot.value_or(0), parts.now_ms);
  if (verdict == Verdict::kRepeat) {
    // It is stored anew, so that it leaves only once it is as safe as a write.
    attempt.replay(stored->bytes);
    executor.refused(session, request);
  } else if (is_shed(executor, session, request)) {
    attempt.decline(Reason::kOverloaded, out.size());
    executor.refused(session, request);
  } else if (!has_expected_scripts(parts, session)) {
    attempt.refuse(Reason::kNoScript, out.size());
    executor.refused(session, request);
  } else {
    executor.answer(attempt);
  }
  if (session.expectation) order_messages(*session.expectation, parts.messages);
  if (stores && !parts.must_retry()) cancel_fenced(parts, session, request);
  if (parts.current.blocked) {
    out.truncate(start);
    if (!was_blocked) parts.waiters.set_tag(session, {request.tag, Tag::kSize});
    return {parts.db.end(), parts.current.wrote, true};
  }
  if (parts.must_retry() || parts.current.put_off) {
    out.replace(start, sessions::kFinalReply.size(), {});
    return {.entries = parts.db.end(), .needed_stopped_slot = parts.must_retry()};
  }
  if (session.expectation && session.expectation->tells_of_messages &&
      (verdict == Verdict::kRepeat ||
       std::ranges::count(parts.messages, Message::Reach::kCluster, &Message::reach) != 0))
    out.replace(start, sessions::kFinalReply.size(), sessions::kFinalReplyAfterMessages);
  if (!stores) return {parts.db.end(), parts.current.wrote};
  const std::string_view reply = out.view().substr(start + sessions::kFinalReply.size());
  parts.db.store_reply(tag, slot_for_reply(parts, tag), reply, session.user_name());
  if (verdict == Verdict::kRepeat && session.expectation && session.expectation->trail)
    add_trail(parts.db.store().ledger().trail_of_all(), start, out);
  return {parts.db.end(), true};
}

}  // namespace quorate::commands
