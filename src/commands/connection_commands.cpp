// Commands about the connection itself.
#include "commands/families.h"
#include "commands/greeting.h"
#include "commands/parts.h"
#include "keyspace/pairing_steps.h"

namespace quorate::commands {
namespace {

bool log_in(Call& call, std::string_view name, std::string_view password) {
  auto user = call.executor.parts().users.find(name);
  // B14: a deposed source that runs 0.3.0 knows only the name under which it was given its password.
  if (name == standby::kPeerUser && !(user && user->accepts(password))) {
    if (auto deposed = call.executor.parts().users.find(standby::kDeposedUser)) user = std::move(deposed);
  }
  if (!user || !user->accepts(password)) {
    // A name that is no user's may be a password that was typed in the wrong place.
    call.executor.parts().denials.add({"auth", "AUTH"}, "toplevel", user ? name : "(unknown)",
                                      call.executor.host().describe(call.session), call.now_ms);
    call.fail(text_of(resp::Reason::kWrongPass));
    return false;
  }
  call.session.password = user->tag_of(password);
  if (call.session.user != user) Tracker::rights_changed(call.session);
  call.session.user = std::move(user);
  call.session.authenticated = true;
  return true;
}

void auth(Call& call) {
  if (call.size() > 3) return call.fail(kSyntaxError);
  if (call.size() == 2 && call.executor.parts().users.find(kDefaultUser)->any_password) {
    return call.fail(
        "ERR AUTH <password> called without any password configured for the default user. Are you sure your "
        "configuration is correct?");
  }
  if (log_in(call, call.size() == 3 ? call[1] : kDefaultUser, call.args.back())) call.reply.ok();
}

void hello(Call& call) {
  const std::optional<Hello> asked = Hello::read(call.args, call.reply);
  if (!asked || (asked->login && !log_in(call, asked->login->user, asked->login->password))) return;
  if (!call.session.authenticated) {
    return call.fail(
        "NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO <proto> AUTH "
        "<user> <pass> option can be used to authenticate the client and select the RESP protocol version at "
        "the same time");
  }
  if (asked->name) call.session.name = *asked->name;
  call.session.protocol = asked->protocol;
  call.reply.set_protocol(asked->protocol);
  Hello::write_answer(call.session.id, static_cast<bool>(call.executor.parts().tenure), call.reply);
}

void ping(Call& call) {
  if (call.size() > 2) return call.fail_arity();
  if (call.session.subscriptions && !call.reply.resp3()) {
    return call.reply.bulks(std::array<std::string_view, 2>{"pong", call.size() == 2 ? call[1] : ""});
  }
  call.size() == 2 ? call.reply.bulk(call[1]) : call.reply.raw("+PONG\r\n");
}

void echo(Call& call) { call.reply.bulk(call[1]); }

void quit(Call& call) {
  call.session.closing = true;
  call.reply.ok();
}

void reset(Call& call) {
  call.executor.close(call.session);
  call.executor.open(call.session);
  call.reply.simple("RESET");
}

void select(Call& call) {
  const auto index = call.integer(1);
  if (index) *index == 0 ? call.reply.ok() : call.fail("ERR SELECT is not allowed in cluster mode");
}

void asking(Call& call) { call.reply.ok(); }

template <bool kReadOnly>
void set_readonly(Call& call) {
  call.session.readonly = kReadOnly;
  call.reply.ok();
}

void allow_stale_reads(Call& call) {
  call.session.stale_reads = true;
  call.reply.ok();
}

void time(Call& call) {
  const std::int64_t micros = call.executor.parts().now_us;
  call.reply.array(2);
  call.reply.bulk_integer(micros / 1'000'000);
  call.reply.bulk_integer(micros % 1'000'000);
}

constexpr Flags kAnyone = kNoAuth | kNoScript | kFast;
constexpr Group kConnectionGroup = Group::kConnection;
constexpr Command kConnectionCommands[] = {
    {"auth", -2, kAnyone | kSecret | kLogsIn, kConnectionGroup, kNoKeys, auth, "[user] password", "Logs in."},
    {"hello", -1, kAnyone | kSecret | kGreets, kConnectionGroup, kNoKeys, hello,
     "[2 | 3 [AUTH user password] [SETNAME name]]", "Chooses the protocol, and describes the server."},
    {"ping", -1, kFast | kSubscribed, kConnectionGroup, kNoKeys, ping, "[message]",
     "Returns PONG or the message."},
    {"echo", 2, kFast, kConnectionGroup, kNoKeys, echo, "message", "Returns the message."},
    {"quit", -1, kAnyone | kUnqueued | kSubscribed, kConnectionGroup, kNoKeys, quit, "",
     "Closes the connection."},
    {"reset", 1, kAnyone | kUnqueued | kSubscribed | kResetsSession, kConnectionGroup, kNoKeys, reset, "",
     "Makes the connection as it was when it opened."},
    {"select", 2, kFast, kConnectionGroup, kNoKeys, select, "0", "Chooses the only database."},
    {"asking", 1, kFast, kConnectionGroup, kNoKeys, asking, "",
     "Does nothing: slots move without an ASK phase."},
    {"readonly", 1, kFast | kNoScript, kConnectionGroup, kNoKeys, set_readonly<true>, "",
     "Lets a replica answer reads, which are as fresh as the primary's."},
    {"readwrite", 1, kFast | kNoScript, kConnectionGroup, kNoKeys, set_readonly<false>, "",
     "Undoes READONLY."},
    {"stalereads", 1, kFast | kNoScript | kNoMulti, kConnectionGroup, kNoKeys, allow_stale_reads, "",
     "Lets a standby cluster answer reads, which may be old. RESET undoes it."},
    {"time", 1, kFast, Group::kServer, kNoKeys, time, "",
     "Returns the cluster's time in seconds and microseconds."},
};

}  // namespace

Family connection_commands() { return kConnectionCommands; }

}  // namespace quorate::commands
