// Commands about the connection itself.
#include <fmt/core.h>

#include "commands/families.h"
#include "commands/parts.h"

namespace quorate::commands {
namespace {

bool log_in(Call& call, std::string_view name, std::string_view password) {
  auto user = call.executor.parts().users.find(name);
  if (!user || !user->accepts(password)) {
    // A name that is no user's may be a password that was typed in the wrong place.
    call.executor.parts().denials.add({"auth", "AUTH"}, "toplevel", user ? name : "(unknown)",
                                      call.executor.host().describe(call.session), call.now_ms);
    call.fail(text_of(resp::Reason::kWrongPass));
    return false;
  }
  call.session.password = user->tag_of(password);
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

void describe_server(Call& call) {
  resp::Writer& reply = call.reply;
  reply.map(7);
  for (const std::string_view text :
       std::initializer_list<std::string_view>{"server", "quorate", "version", kRedisVersion, "proto"}) {
    reply.bulk(text);
  }
  reply.integer(static_cast<int>(reply.protocol()));
  reply.bulk("id");
  reply.integer(static_cast<std::int64_t>(call.session.id));
  for (const char* text :
       {"mode", "cluster", "role", call.executor.parts().tenure ? "master" : "replica", "modules"}) {
    reply.bulk(text);
  }
  reply.array(0);
}

void hello(Call& call) {
  resp::Protocol protocol = call.session.protocol;
  if (call.size() > 1) {
    const auto version = call.integer(1, "ERR Protocol version is not an integer or out of range");
    if (!version) return;
    if (*version != 2 && *version != 3) return call.fail("NOPROTO unsupported protocol version");
    protocol = static_cast<resp::Protocol>(*version);
  }
  std::size_t user_at = 0;
  std::size_t name_at = 0;
  for (std::size_t i = 2; i < call.size(); i += 2) {
    if (call.is(i, "auth") && i + 2 < call.size()) {
      user_at = ++i;
    } else if (call.is(i, "setname") && i + 1 < call.size()) {
      name_at = i + 1;
      if (!is_printable_word(call[name_at])) {
        return call.fail("ERR Client names cannot contain spaces, newlines or special characters.");
      }
    } else {
      return call.fail(fmt::format("ERR Syntax error in HELLO option '{}'", call[i].substr(0, 128)));
    }
  }
  if (user_at != 0 && !log_in(call, call[user_at], call[user_at + 1])) return;
  if (!call.session.authenticated) {
    return call.fail(
        "NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO <proto> AUTH "
        "<user> <pass> option can be used to authenticate the client and select the RESP protocol version at "
        "the same time");
  }
  if (name_at != 0) call.session.name = call[name_at];
  call.session.protocol = protocol;
  call.reply.set_protocol(protocol);
  describe_server(call);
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
    {"time", 1, kFast, Group::kServer, kNoKeys, time, "",
     "Returns the cluster's time in seconds and microseconds."},
};

}  // namespace

Family connection_commands() { return kConnectionCommands; }

}  // namespace quorate::commands
