// WAITSTANDBY, and the requests on which quorate standby, quorate promote and the other side's nodes rely.
#include "base/numbers.h"
#include "base/testing.h"
#include "commands/arguments.h"
#include "commands/parts.h"
#include "keyspace/foreign_entries.h"
#include "node/commands/backup_commands.h"
#include "node/commands/families.h"
#include "node/commands/feed_command.h"
#include "node/standby/pair_keeper.h"
#include "os/entropy.h"

namespace quorate::node {
namespace {

using namespace commands;  // NOLINT(google-build-using-namespace)

standby::PairKeeper& keeper_of(const Call& call) { return families_of(call).standby.keeper; }

// A gateway's client may have written by any link. A receipt for a new entry also shows that this node still
// led when it was asked, and so has those writes.
standby::Written everything_so_far(replication::ShardCopy& replica) {
  replica.executed(kGroupClosing, replication::Footprint(std::in_place));
  standby::Written written;
  written.note(replica.view()->shard, replica.end());
  return written;
}

void waitstandby(Call& call) {
  const std::optional<Instant> deadline = deadline_at(call, 1);
  if (!deadline) return;
  Connection& client = client_of(call);
  const Expectation* const expected = client.expectation.get();
  if (expected != nullptr && expected->in_force && expected->replaced &&
      *expected->replaced < keeper_of(call).replaced().value)
    return call.fail(text_of(resp::Reason::kWritesReplaced));
  if (client.gateway) client.written = everything_so_far(families_of(call).standby.replica);
  if (!client.written.any() && !client.doubted && !client.written.doubted)
    return call.fail(text_of(resp::Reason::kNothingWritten));
  answer_when(call,
              [&keeper = keeper_of(call), &client, deadline = *deadline](
                  resp::Writer& reply, Instant now) -> std::optional<Instant> {
                client.written.doubted |= std::exchange(client.doubted, false);
                if (keeper.was_replaced(client.written)) {
                  client.written = {.doubted = true};
                  return reply.error(text_of(resp::Reason::kWritesReplaced)), std::nullopt;
                }
                const std::optional<bool> confirmed = keeper.confirms(client.written);
                if (!confirmed && now < deadline) return deadline;
                client.written.confirmed = confirmed.value_or(QUORATE_BROKEN("B4_no_receipt"));
                reply.integer(client.written.confirmed ? 1 : 0);
                return std::nullopt;
              });
}

void waitstandby_needs(Executor&, const Session& session, Args, Need& need) {
  if (session.gateway) need.access = Access::kWrite;
}

std::string_view deed_of(standby::Step::Kind kind) {
  using enum standby::Step::Kind;
  switch (kind) {
    case kJoin:
      return "made this cluster a standby";
    case kLead:
      return "gave this cluster a standby";
    case kStop:
      return "prepared this cluster for a change of roles";
    case kTake:
      return "promoted this cluster";
    case kSeize:
      return "promoted this cluster without its source";
    case kTurn:
      return "made this former source a standby";
    case kResume:
      return "let this standby follow its recovered source";
    case kRetire:
      return "unpaired this cluster from its standby";
    case kRecopy:
      return "let this standby copy slots again in place";
  }
  return {};
}

void take_standby_step(Call& call) {
  const std::optional<standby::Step> step = decoded<standby::Step>(call[3]);
  if (!step) return call.fail(kSyntaxError);
  const standby::Pairings before = call.db.pairings();
  // A restore that began when this cluster was last the source knows nothing of the other side's runs since.
  if (step->kind == standby::Step::Kind::kTake || step->kind == standby::Step::Kind::kSeize) {
    const SlotSet promoted = before.where(std::mem_fn(&standby::Pairing::is_standby), call.db.served());
    if (!promoted.empty()) overtake_restores(call, promoted);
  }
  if (const std::string_view refusal = keeper_of(call).take(*step); !refusal.empty())
    return call.fail(resp::Refusal(resp::Reason::kError, {refusal}).text);
  call.executor.parts().current.wrote = true;
  if (call.db.pairings() != before)
    recorder_of(call).record(cluster::EventKind::kPromote, deed_of(step->kind));
  call.reply.bulk(encoded(keeper_of(call).report()));
}

void report_to_tool(Call& call) {
  standby::Report report = keeper_of(call).report();
  report.functions = keyspace::functions_in(call.db.store(), report.slots);
  call.reply.bulk(encoded(report));
}

void administer_standby(Call& call) {
  if (call.size() == 3 && call.is(2, "report")) return report_to_tool(call);
  if (call.size() == 4 && call.is(2, "step")) return take_standby_step(call);
  if (call.size() == 3 && call.is(2, "contact"))
    return call.reply.integer(keeper_of(call).has_contact() ? 1 : 0);
  if (call.size() != 5 || !call.is(2, "contact")) return call.fail(kSyntaxError);
  const auto version = parse_decimal<std::uint64_t>(call[3]);
  const auto contact = decoded<standby::Contact>(call[4]);
  if (!version || !contact) return call.fail(kSyntaxError);
  if (!keeper_of(call).set_contact(*contact, *version)) return call.fail(text_of(resp::Reason::kSuperseded));
  call.reply.ok();
}

void standby_needs(Executor&, const Session&, Args args, Need& need) {
  if (is_word(args[2], "report")) need.access = Access::kRead;
  if (is_word(args[2], "step")) need.access = Access::kWrite;
}

std::optional<Slot> slot_asked_by(Args args) {
  const auto slot = args.size() == 4 && is_word(args[2], "ask") ? parse_decimal<Slot>(args[3]) : std::nullopt;
  return slot && *slot < kSlotCount ? slot : std::nullopt;
}

void report_to_peer(Call& call) {
  standby::Report report = keeper_of(call).report();
  if (call.session.user_name() == standby::kDeposedUser) {
    report.pairings.change(report.slots, [choice = os::entropy()](standby::Pairing& slot) {
      slot = standby::shown_to_deposed(slot, choice);
    });
  }
  call.reply.bulk(encoded(report));
}

// An address may have passed to a node of a third cluster, whose data no standby may take for its source's.
void serve_peer(Call& call) {
  standby::PairKeeper& keeper = keeper_of(call);
  if (slot_asked_by(call.args)) return report_to_peer(call);
  if (call.size() == 5 && call.is(2, "feed")) {
    if (call[4] != std::to_string(keeper.side().value))
      return call.fail("ERR This node is in another cluster");
    return export_feed(call, call[3]);
  }
  const auto receipt =
      call.size() == 4 && call.is(2, "receipt") ? decoded<standby::Receipt>(call[3]) : std::nullopt;
  if (!receipt) return call.fail(kSyntaxError);
  keeper.note(*receipt);
  call.reply.ok();
}

void peer_needs(Executor&, const Session&, Args args, Need& need) {
  if (const std::optional<Slot> slot = slot_asked_by(args)) need = {Access::kRead, slot};
}

constexpr Flags kPairFlags = kNoMulti | kAdmin | kInAnyRole;
constexpr Command kStandbyCommands[] = {
    {"waitstandby", 2, kBlocking | kNoMulti | kNoScript | kInAnyRole, Group::kConnection, kNoKeys,
     waitstandby, "timeout",
     "Gives 1 once the standby cluster has committed all of this connection's writes, or else 0.",
     waitstandby_needs},
    {"quorate|standby", -3, kPairFlags | kSecret, Group::kCluster, kNoKeys, administer_standby,
     "REPORT | STEP step | CONTACT [version contact]",
     "Shows or changes what this primary's slots are to another cluster.", standby_needs},
    {"quorate|peer", -4, kPairFlags, Group::kCluster, kNoKeys, serve_peer,
     "ASK slot | FEED request side | RECEIPT receipt", "For the nodes of this cluster's standby or source.",
     peer_needs},
};

}  // namespace

Family standby_commands() { return kStandbyCommands; }

}  // namespace quorate::node
