#include "node/clients/checks.h"

#include "base/testing.h"
#include "commands/arguments.h"
#include "commands/parts.h"

namespace quorate::node {
namespace {

using commands::Group;
using resp::Reason;
using Offer = Checks::Offer;
using Verdict = Checks::Verdict;

// Of the requests with no key, those that neither show nor change any. DBSIZE lets an operator watch it.
bool runs_during_restore(const Offer& offer) {
  return !offer.has(commands::kRead | commands::kWrite | commands::kRunsOthers) ||
         offer.has(commands::kDuringRestore);
}

// It has no key, and its order matters to the requests for every slot. A gateway keeps that order itself.
bool spans_slots(const Offer& offer) {
  return !offer.need.slot && offer.need.confirmed() && !offer.client.gateway &&
         !offer.has(commands::kAdmin) && !runs_during_restore(offer);
}

// XREADGROUP waits only with BLOCK.
bool may_wait(const commands::Prepared& request) {
  if (request.command->group != Group::kStream) return true;
  for (std::size_t i = 1; i < request.args.size() && !commands::is_word(request.args[i], "streams"); ++i) {
    if (commands::is_word(request.args[i], "block")) return true;
    if (commands::is_word(request.args[i], "group")) i += 2;
  }
  return false;
}

// EXEC has the stake of the commands that it runs, which may have been queued long before.
LoginStake stake_in(const Offer& offer) {
  if (offer.client.blocked) return LoginStake::kNone;
  if (offer.client.in_multi && offer.has(commands::kRunsTransaction)) return offer.client.stake;
  return stake_of(offer.client, offer.request, offer.is_gated());
}

}  // namespace

// The checks are arguments of a template, so that they are inlined.
template <auto... kChecks>
[[gnu::always_inline]] inline Verdict Checks::first_objection(const Offer& offer) {
  Verdict verdict;
  static_cast<void>((std::holds_alternative<Run>(verdict = (this->*kChecks)(offer)) && ...));
  return verdict;
}

Verdict Checks::judge(const Offer& offer) {
  const Verdict verdict = run_checks(offer);
  if (const auto* const refusal = std::get_if<Refuse>(&verdict)) [[unlikely]]
    hold_back_followers(offer, refusal->reason);
  if (offer.client.in_multi && offer.client.is_behind_refused_write()) [[unlikely]]
    note_lost_transaction(offer, verdict);
  return verdict;
}

[[gnu::always_inline]] inline Verdict Checks::run_checks(const Offer& offer) {
  // clang-format off
  return first_objection<&Checks::check_output,
                         &Checks::check_protocol,
                         &Checks::check_quota,
                         &Checks::check_consumer,
                         &Checks::check_overload,
                         &Checks::check_withheld_messages,
                         &Checks::check_held_messages,
                         &Checks::check_publishing_order,
                         &Checks::check_earlier_messages,
                         &Checks::check_membership,
                         &Checks::check_role,
                         &Checks::check_login,
                         &Checks::check_coverage,
                         &Checks::check_gate,
                         &Checks::check_migration>(offer);
  // clang-format on
}

inline Verdict Checks::check_output(const Offer& offer) {
  const Connection& client = offer.client;
  if (is_congested(client) && client.state == Connection::State::kRunning && !client.blocked) [[unlikely]]
    return Wait{Connection::State::kCongested};
  return Run{};
}

// A web page can make a browser post commands to a node on its machine.
inline Verdict Checks::check_protocol(const Offer& offer) {
  if (offer.request.command != nullptr) [[likely]]
    return Run{};
  const std::string_view word = offer.request.args[0];
  if (!commands::is_word(word, "post") && !commands::is_word(word, "host:")) return Run{};
  return Refuse{.reason = Reason::kNotResp, .hangs_up = true};
}

inline Verdict Checks::check_quota(const Offer& offer) {
  if (offer.client.quota == Connection::Quota::kOrdinary || clients_.may_run(offer.client, &offer.request))
      [[likely]]
    return Run{};
  ++stats_.connections_rejected;
  return Refuse{.reason = Reason::kNoSeat, .hangs_up = true};
}

// TCP does not tell a consumer that has left from one that has only closed its sending side, so neither gets
// an element (N11). The requests behind the pop may rely on that element, so they do not run either.
inline Verdict Checks::check_consumer(const Offer& offer) {
  if (offer.has(commands::kBlocking) && offer.writes() && may_wait(offer.request) &&
      offer.client.peer_has_closed() && !QUORATE_BROKEN("N11_consumer")) [[unlikely]]
    return Refuse{.reason = Reason::kInputEnded, .hangs_up = true};
  return Run{};
}

// All the work in a stretch of input is refused, so none of it overtakes. What sets the connection up still
// runs, since the requests behind the stretch rely on it. A transaction is refused whole, at its EXEC.
inline Verdict Checks::check_overload(const Offer& offer) {
  Connection& client = offer.client;
  if (!client.is_being_shed()) [[likely]]
    return Run{};
  const bool is_work = offer.need.confirmed() || (offer.has(commands::kPublishes) && !client.in_multi);
  if (!is_work || offer.has(commands::kAdmin) || client.blocked || offer.need.only_repeats) return Run{};
  client.waiting_since = kNever;
  // Only the end of the connection can tell a client that has turned its replies off since.
  return Refuse{.reason = Reason::kOverloaded, .hangs_up = client.replies != Connection::Replies::kOn};
}

// While a subscriber's messages wait for a check of its login, it must keep that login and its subscriptions.
// Otherwise a revocation would find nothing to close, and the messages would leave.
inline Verdict Checks::check_withheld_messages(const Offer& offer) {
  if (offer.client.is_withheld() && (offer.has(commands::kNoAuth) || offer.is_in(Group::kPubSub) ||
                                     offer.is_in(Group::kTransactions))) [[unlikely]]
    return Wait{Connection::State::kBehindMessages};
  return Run{};
}

// A gateway that has heard of a new primary takes the answers to these for the end of this node's messages.
inline Verdict Checks::check_held_messages(const Offer& offer) {
  Connection& client = offer.client;
  const serving::Replies& replies = service_.replies;
  if (!client.subscriptions || !client.gateway || !offer.has(commands::kAwaitsMessages) ||
      replies.messages_ended() == replies.messages_begun() ||
      client.position < client.extras().past_messages_until) [[likely]]
    return Run{};
  client.extras().past_messages_until = client.input_end();
  client.extras().awaited_messages = replies.messages_begun();
  return Wait{Connection::State::kBehindMessages};
}

// Refuse a PUBLISH that follows a refused write, since it may announce that write. If the write was for the
// same slot, the gate gives both the same error. A script is stopped and rolled back when it comes to
// publish.
inline Verdict Checks::check_publishing_order(const Offer& offer) {
  Connection& client = offer.client;
  client.may_publish = !client.is_behind_refused_write();
  if (!client.may_publish && offer.has(commands::kPublishes) &&
      !(offer.request.slot && client.is_behind_refusal(offer.request.slot))) [[unlikely]]
    return Refuse{Reason::kBehindRefusedWrite};
  return Run{};
}

// A script's message is kept by its shard, whose heir could send it before those that only this node has
// (P3). A client that unsubscribes is owed its own messages, which a hub sends before it confirms them.
inline Verdict Checks::check_earlier_messages(const Offer& offer) {
  const HubWaits* const waits = offer.client.hub_waits();
  if (waits != nullptr && waits->has_messages() &&
      ((offer.has(commands::kRunsOthers) && offer.is_gated()) || offer.has(commands::kUnsubscribes)))
      [[unlikely]]
    return Wait{Connection::State::kBehindPublish};
  return Run{};
}

inline Verdict Checks::check_membership(const Offer& offer) {
  if (barred_ && offer.is_in(Group::kPubSub)) [[unlikely]]
    return Refuse{Reason::kBarred};
  return Run{};
}

// Messages do not pass between the sides of a pair, so a client must not take a standby's for the source's.
// Nor may a replica answer from its own copy what its primary would refuse.
inline Verdict Checks::check_role(const Offer& offer) {
  if (role_ == standby::NodeRole::kSource || offer.client.stale_reads || !offer.client.authenticated)
      [[likely]]
    return Run{};
  const bool is_passive = role_ == standby::NodeRole::kPassive;
  if (is_passive && offer.has(commands::kSubscribes)) return Refuse{Reason::kStandbyRead};
  // The roles may have changed since the message was queued.
  const bool has_queued_message = offer.has(commands::kRunsTransaction) && offer.client.in_multi &&
                                  (offer.client.transaction->flags & commands::kPublishes) != 0;
  if (is_passive && (offer.has(commands::kPublishes) || has_queued_message))
    return Refuse{Reason::kStandbyWrite};
  if (offer.has(commands::kOnReplicas) && offer.has(commands::kRead) && !offer.is_gated())
    return Refuse{is_passive ? Reason::kStandbyRead : Reason::kRoleUnchecked};
  return Run{};
}

[[gnu::always_inline]] inline Verdict Checks::check_login(const Offer& offer) {
  Connection& client = offer.client;
  if (!client.in_multi) client.stake = LoginStake::kNone;
  const LoginStake stake = stake_in(offer);
  if (stake == LoginStake::kNone) [[likely]]
    return Run{};
  client.stake = std::max(client.stake, stake);
  const LoginVerdict verdict = login_verdict(client, offer.now);
  if (verdict == LoginVerdict::kRun) return Run{};
  if (verdict == LoginVerdict::kRefuse) {
    return Refuse{client.stake == LoginStake::kOperation ? Reason::kOperatorUnproven
                                                         : Reason::kLoginUnconfirmed};
  }
  if (std::exchange(client.extras().login_check_position, client.position) != client.position)
    client.extras().login_check_since = offer.now;
  return Wait{Connection::State::kAwaitingLoginCheck};
}

// A comparison that took too long to vouch for the present still does so for a request that waited for it.
LoginVerdict Checks::login_verdict(const Connection& client, Instant now) const {
  const Connection::Extras* const extras = client.extras_or_null.get();
  const bool covered = extras != nullptr && extras->login_check_position == client.position &&
                       extras->login_check_since <= logins_trusted_until();
  return covered ? LoginVerdict::kRun : judge_login(client.stake, now);
}

inline Verdict Checks::check_coverage(const Offer& offer) {
  if (!offer.has(commands::kListsKeys | commands::kForEveryShard) ||
      (!offer.is_gated() && !offer.client.in_multi) ||
      !lost_slots_.could_mislead(offer.client, offer.request) ||
      !executor_.permits(offer.client, offer.request)) [[likely]]
    return Run{};
  return Refuse{lost_slots_.send_for_map(offer.client, offer.request, offer.now)};
}

[[gnu::always_inline]] inline Verdict Checks::check_gate(const Offer& offer) {
  if (!offer.is_gated()) return Run{};
  Connection& client = offer.client;
  client.need = {.slot = offer.need.slot,
                 .write = offer.writes(),
                 .during_restore = !offer.need.slot && runs_during_restore(offer),
                 .reads_lone_write = reads_lone_write(offer.request, offer.need),
                 .may_overtake = may_overtake(offer),
                 .keeps_own_order = client.gateway && offer.need.access == commands::Access::kRead,
                 .of_migration = client.is_of_migration(),
                 .may_be_stale = client.stale_reads || offer.need.access == commands::Access::kRoute,
                 .in_any_role = offer.has(commands::kInAnyRole),
                 .spans_slots = spans_slots(offer),
                 .counts_keys = offer.has(commands::kDuringRestore)};
  const serving::Decision decision = service_.admit(client, client.need, offer.now);
  if (std::holds_alternative<serving::Run>(decision)) [[likely]]
    return Run{};
  if (std::holds_alternative<serving::Wait>(decision)) return Wait{Connection::State::kParked};
  return Refuse{std::get<serving::Refusal>(decision).reason};
}

// A migration's write may arrive after its hold has ended, when the slot has other clients.
[[gnu::always_inline]] inline Verdict Checks::check_migration(const Offer& offer) {
  if (!offer.client.is_of_migration() || !offer.writes() || runs_during_restore(offer)) [[likely]]
    return Run{};
  const keyspace::Keyspace& data = executor_.parts().db;
  const SlotSet* const own =
      data.holds().slots_of(keyspace::Hold::Kind::kMigration, offer.client.extras().migration);
  const std::optional<Slot> slot = offer.need.slot;
  if (own != nullptr && (slot ? own->contains(*slot) : (data.served() - *own).empty())) return Run{};
  return Refuse{Reason::kNoMigration};
}

inline bool Checks::may_overtake(const Offer& offer) const {
  const Connection& client = offer.client;
  const commands::Prepared& request = offer.request;
  if (!offer.need.slot) return !offer.writes();
  return request.slot && client.is_behind_refusal(request.slot) &&
         request.fault == commands::Prepared::Fault::kNone &&
         (request.command->only_reads_or_deletes() || offer.need.repeats) && !client.in_multi &&
         !client.is_behind_refused_key(*request.slot, executor_.keys_to_read(request, offer.need.repeats));
}

// A refused message takes its whole transaction with it, whose commands on data may come before or after it.
void Checks::note_lost_transaction(const Offer& offer, const Verdict& verdict) {
  Connection& client = offer.client;
  if (!client.transaction->rejected && !std::holds_alternative<Refuse>(verdict)) return;
  for (const std::optional<Slot> slot : {client.transaction->slot, offer.need.slot}) {
    if (slot && !client.is_behind_refusal(slot)) client.note_refusal({Reason::kBehindRefusedWrite, slot});
  }
  const bool is_queued = !offer.has(commands::kUnqueued);
  const auto spans = [](commands::Flags flags, std::optional<Slot> slot) {
    return (flags & commands::kFlushes) != 0 || (!slot && (flags & commands::kRunsOthers) != 0);
  };
  if ((spans(client.transaction->flags, client.transaction->slot) ||
       (is_queued && spans(offer.flags, offer.need.slot))) &&
      !client.is_behind_refusal(std::nullopt))
    client.note_refusal({Reason::kBehindRefusedWrite});
}

// A script that was stopped for its message holds back its slot, as a transaction does.
void Checks::note_refused(const Offer& offer, Reason reason) {
  const commands::Executor::Parts& parts = executor_.parts();
  if (reason == Reason::kOutOfMemory || parts.stop_error.reason != Reason::kBehindRefusedWrite)
    return hold_back_followers(offer, reason);
  if (!offer.client.is_behind_refusal(offer.need.slot))
    offer.client.note_refusal({Reason::kBehindRefusedWrite, offer.need.slot});
}

// A refusal inside a transaction is one of all its commands. A gateway orders its clients' messages itself.
void Checks::hold_back_followers(const Offer& offer, Reason reason) {
  Connection& client = offer.client;
  const std::optional<Slot> slot = offer.need.slot;
  // Shedding refuses a whole stretch of input, and no request depends on a message.
  if (!offer.is_gated() || reason == Reason::kOverloaded || reason == Reason::kBehindRefusedWrite) return;
  if ((offer.writes() || client.in_multi) && !client.gateway) client.note_refused_write();
  if (!slot && !spans_slots(offer)) return;
  // If each refusal prolonged the one that caused it, a client that never pauses would be refused for good.
  if (!client.is_behind_refusal(slot) && !QUORATE_BROKEN("S6_followers")) client.note_refusal({reason, slot});
  if (reason == Reason::kOutOfMemory && (slot || offer.has(commands::kRunsOthers | commands::kFlushes)))
    client.note_refused_keys(slot, client.in_multi ? std::nullopt : executor_.keys_to_read(offer.request));
}

}  // namespace quorate::node
