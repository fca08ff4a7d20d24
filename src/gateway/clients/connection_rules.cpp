// Commands about the client's own connection, which the gateway answers itself.
#include <fmt/core.h>

#include "commands/client_filter.h"
#include "commands/executor.h"
#include "gateway/clients/clients.h"

namespace quorate::gateway {
namespace {

constexpr std::string_view kBadName =
    "ERR Client names cannot contain spaces, newlines or special characters.";
constexpr std::size_t kLongestPassword = 16 << 10;

bool is_label(std::string_view text) {
  return text.size() <= 1024 && std::ranges::all_of(text, [](char c) { return c > ' ' && c <= '~'; });
}

// Null if the call is put off, or has failed.
std::shared_ptr<Login> check_login(Call& call, std::string_view user, std::string_view password,
                                   bool anonymous = false) {
  if (!anonymous && (user.empty() || user.size() > kLongestPassword || password.size() > kLongestPassword))
    return call.fail("WRONGPASS invalid username-password pair or user is disabled."), nullptr;
  if (!call.await_verdict(user, password)) return nullptr;
  std::shared_ptr<Login> login = std::move(call.client.candidate);
  return call.admits(*login) ? login : nullptr;
}

void auth(Call& call) {
  if (call.size() > 3) return call.fail(commands::kSyntaxError);
  std::shared_ptr<Login> login = check_login(call, call.size() == 3 ? call[1] : "default", call.args.back());
  if (!login) return;
  call.log_in(std::move(login), call.client.protocol);
  call.reply.ok();
}

void describe_server(Call& call) {
  resp::Writer& reply = call.reply;
  reply.map(7);
  for (const std::string_view text : std::initializer_list<std::string_view>{
           "server", "quorate", "version", commands::kRedisVersion, "proto"})
    reply.bulk(text);
  reply.integer(static_cast<int>(reply.protocol()));
  reply.bulk("id");
  reply.integer(static_cast<std::int64_t>(call.client.id));
  for (const char* text : {"mode", "cluster", "role", "master", "modules"}) reply.bulk(text);
  reply.array(0);
}

void hello(Call& call) {
  resp::Protocol protocol = call.client.protocol;
  if (call.size() > 1) {
    const auto version = commands::parse_integer(call[1]);
    if (!version) return call.fail("ERR Protocol version is not an integer or out of range");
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
      if (!is_label(call[name_at])) return call.fail(kBadName);
    } else {
      return call.fail(fmt::format("ERR Syntax error in HELLO option '{}'", call[i].substr(0, 128)));
    }
  }
  std::shared_ptr<Login> login = user_at != 0        ? check_login(call, call[user_at], call[user_at + 1])
                                 : call.client.login ? call.client.login
                                                     : check_login(call, "", "", true);
  if (!login) return;
  if (name_at != 0) call.client.name = call[name_at];
  call.log_in(std::move(login), protocol);
  describe_server(call);
}

void ping(Call& call) {
  if (call.size() > 2) return call.fail(commands::arity_error(call.command));
  if (call.client.subscribed() && !call.reply.resp3())
    return call.reply.bulks(std::array<std::string_view, 2>{"pong", call.size() == 2 ? call[1] : ""});
  call.size() == 2 ? call.reply.bulk(call[1]) : call.reply.simple("PONG");
}

void echo(Call& call) { call.reply.bulk(call[1]); }

void ok(Call& call) { call.reply.ok(); }

void quit(Call& call) {
  call.client.closing = true;
  call.reply.ok();
}

void reset(Call& call) {
  end_transaction(call);
  call.client.subscriber.reset();
  call.client.name.clear();
  call.log_in(nullptr, resp::Protocol::kResp2);
  call.reply.simple("RESET");
}

void select(Call& call) {
  const auto index = commands::parse_integer(call[1]);
  if (!index) return call.fail(commands::kNotInteger);
  *index == 0 ? call.reply.ok() : call.fail("ERR SELECT is not allowed in cluster mode");
}

void id(Call& call) { call.reply.integer(static_cast<std::int64_t>(call.client.id)); }

void getname(Call& call) { call.client.name.empty() ? call.reply.null() : call.reply.bulk(call.client.name); }

void setname(Call& call) {
  if (!is_label(call[2])) return call.fail(kBadName);
  call.client.name = call[2];
  call.reply.ok();
}

void setinfo(Call& call) {
  const bool name = call.is(2, "lib-name");
  if (!name && !call.is(2, "lib-ver"))
    return call.fail(fmt::format("ERR Unrecognized option '{}'", call[2].substr(0, 64)));
  if (!is_label(call[3]))
    return call.fail(fmt::format("ERR {} cannot contain spaces, newlines or special characters.", call[2]));
  (name ? call.client.library_name : call.client.library_version) = call[3];
  call.reply.ok();
}

std::string describe(const Client& client, Instant now) {
  const auto count = [&](ChannelKind kind) { return client.subscriber ? client.subscriber->count(kind) : 0; };
  return fmt::format(
      "id={} addr={} laddr={} name={} age={} idle={} flags={} db=0 sub={} psub={} ssub={} multi={} "
      "tot-mem={} user={} resp={} lib-name={} lib-ver={}\n",
      client.id, client.endpoints.peer, client.endpoints.local.text(), client.name,
      to_millis(now - client.opened_at) / 1000, to_millis(now - client.active_at) / 1000,
      client.subscribed()  ? 'P'
      : client.transaction ? 'x'
      : client.blocking    ? 'b'
                           : 'N',
      count(ChannelKind::kPlain), count(ChannelKind::kPattern), count(ChannelKind::kShard),
      client.transaction ? static_cast<int>(client.transaction->count) - 1 : -1, client.memory(),
      client.login->name(), static_cast<int>(client.protocol), client.library_name, client.library_version);
}

void info(Call& call) { call.reply.verbatim(describe(call.client, call.now)); }

// The gateway knows no user's rights, so each sees only the clients that logged in as it did.
void list(Call& call) {
  const auto filter = commands::ClientFilter::read(call.args, false, call.reply);
  if (!filter) return;
  std::string text;
  for (const auto& entry : call.client.clients.all()) {
    const Client& client = *entry.second;
    if (!client.closed && client.login == call.client.login &&
        filter->passes({client.id, [&] { return client.endpoints.peer; },
                        [&] { return client.endpoints.local.text(); }, client.login->name(), client.name,
                        to_millis(call.now - client.opened_at) / 1000, client.subscribed(),
                        &client == &call.client}))
      text += describe(client, call.now);
  }
  call.reply.verbatim(text);
}

constexpr Rule kConnectionRules[] = {
    {"auth", auth, Rule::kAfterOthers},
    {"hello", hello, Rule::kAfterOthers},
    {"reset", reset, Rule::kAfterOthers},
    {"ping", ping, Rule::kQueueable},
    {"echo", echo, Rule::kQueueable},
    {"select", select, Rule::kQueueable},
    {"quit", quit},
    {"asking", ok},
    {"readonly", ok},
    {"readwrite", ok},
    {"client", refuse},
    {"client|id", id},
    {"client|getname", getname},
    {"client|setname", setname},
    {"client|setinfo", setinfo},
    {"client|info", info},
    {"client|list", list},
    {"client|no-evict", ok},
    {"client|no-touch", ok},
    {"tagged", refuse},
    {"gateway", refuse},
};

}  // namespace

Rules connection_rules() { return kConnectionRules; }

}  // namespace quorate::gateway
