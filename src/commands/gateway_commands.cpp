// What a gateway sets or asks on its links, apart from its tagged requests.
#include "commands/expectation.h"
#include "commands/families.h"
#include "commands/parts.h"

namespace quorate::commands {
namespace {

// A gateway sends a blocking command anew now and then, which must not put it at the back of the queue.
void place(Call& call) {
  if (!call.session.gateway) return call.fail(kNotGateway);
  const auto earlier = call.integer_between(2, 0, INT64_MAX / 2);
  if (!earlier) return;
  call.session.place = *earlier != 0 ? *earlier : call.executor.parts().waiters.last_place(call.now_ms);
  call.reply.integer(static_cast<std::int64_t>(call.session.place));
}

void limit(Call& call) {
  if (!call.session.gateway) return call.fail(kNotGateway);
  const auto bytes = call.non_negative(2);
  if (!bytes) return;
  call.session.largest_reply = *bytes;
  call.reply.ok();
}

void pace(Call& call) {
  if (!call.session.gateway) return call.fail(kNotGateway);
  const auto patient = call.integer_between(2, 0, 1);
  if (!patient) return;
  call.session.patient = *patient == 1;
  call.reply.ok();
}

void run(Call& call) {
  if (!call.session.gateway) return call.fail(kNotGateway);
  call.session.hears_turns = true;
  call.executor.parts().questioned_at = call.executor.now();
  call.reply.integer(static_cast<std::int64_t>(call.executor.options().seed >> 1));
}

void served(Call& call) {
  if (!call.session.gateway) return call.fail(kNotGateway);
  const auto slot = call.integer_between(2, -1, kSlotCount - 1);
  if (!slot) return;
  const Executor::Parts& parts = call.executor.parts();
  const SlotSet& slots = parts.db.served();
  call.reply.integer(parts.tenure && (*slot < 0 ? !slots.empty() : slots.contains(*slot)) ? 1 : 0);
}

void resume(Call& call) {
  if (!call.session.gateway) return call.fail(kNotGateway);
  const auto epoch = call.non_negative(2);
  if (!epoch) return;
  call.session.resumes_from = Epoch(*epoch);
  call.reply.ok();
}

void delivered(Call& call) {
  if (!call.session.gateway) return call.fail(kNotGateway);
  if (const auto through = call.non_negative(2))
    call.reply.integer(static_cast<std::int64_t>(call.executor.host().undelivered(*through)));
}

void audience(Call& call) {
  if (!call.session.gateway) return call.fail(kNotGateway);
  const std::array<std::string_view, 3> publish{"publish", call[2], ""};
  if (!call.session.authenticated ||
      !call.executor.permits(call.session, call.executor.parts().resolve(publish)))
    return call.fail("NOPERM This user may not publish to the channel");
  const auto shard = call.integer_between(3, 0, UINT16_MAX);
  if (shard)
    call.reply.integer(
        static_cast<std::int64_t>(call.executor.host().audience_beyond(ShardId(*shard), call[2])));
}

// The gateway refuses the named command if it is listed, so that goes into the log as any other denial does.
void denied(Call& call) {
  if (!call.session.authenticated) return call.fail(text_of(resp::Reason::kNoAuth));
  if (call.size() > 3) return call.fail(kSyntaxError);
  Executor::Parts& parts = call.executor.parts();
  std::vector<std::string_view> names;
  for (const Command& command : parts.table.all()) {
    if (call.session.user->unrestricted) break;
    if (command.has(kNoAuth) || call.session.user->commands[command.id]) continue;
    names.push_back(command.name);
    if (call.size() == 3 && call[2] == command.name) parts.deny(call.session, command, {}, false);
  }
  call.reply.bulks(names);
}

constexpr Flags kFlags = kNoAuth | kNoScript | kNoMulti;
constexpr Command kGatewayCommands[] = {
    {"gateway|audience", 4, kFlags, Group::kConnection, kNoKeys, audience, "channel shard",
     "For gateways: at a channel's hub, counts its subscribers at the primaries of all other shards than "
     "this."},
    {"gateway|delivered", 3, kFlags, Group::kConnection, kNoKeys, delivered, "number",
     "For gateways: gives 0 if this node's messages up to that one, or with 0 all, have arrived, and else "
     "the number to ask about again."},
    {"gateway|denied", -2, kFlags, Group::kConnection, kNoKeys, denied, "[command]",
     "For gateways: lists the commands that this connection's user may not run, and logs a denial if that "
     "one is among them."},
    {"gateway|limit", 3, kFlags, Group::kConnection, kNoKeys, limit, "bytes",
     "For gateways: refuses this link's requests whose replies are larger."},
    {"gateway|pace", 3, kFlags, Group::kConnection, kNoKeys, pace, "0|1",
     "For gateways: says whether this link's clients are independent, so that rounds may be spaced out."},
    {"gateway|place", 3, kFlags, Group::kConnection, kNoKeys, place, "place",
     "For gateways: gives the next blocking command this place in the queue, or with 0 the last, and returns "
     "it."},
    {"gateway|resume", 3, kFlags, Group::kConnection, kNoKeys, resume, "epoch",
     "For gateways: has the next SSUBSCRIBE bring what was published since its channel left the primary of "
     "that epoch, or fail. With 0 it is a new one."},
    {"gateway|run", 2, kFlags | kAwaitsMessages, Group::kConnection, kNoKeys, run, "",
     "For gateways: gives a number that changes when this node restarts, and adds turns to this link's "
     "messages."},
    {"gateway|served", 3, kFlags, Group::kConnection, kNoKeys, served, "slot",
     "For gateways: says whether this node serves the slot, or with -1 any."},
};

}  // namespace

Family gateway_link_commands() { return kGatewayCommands; }

}  // namespace quorate::commands
