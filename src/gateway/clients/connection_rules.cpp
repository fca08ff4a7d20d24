// Commands about the client's own connection, which the gateway answers itself.
#include <fmt/core.h>

#include "commands/client_filter.h"
#include "commands/greeting.h"
#include "gateway/clients/clients.h"

namespace quorate::gateway {
namespace {

constexpr std::size_t kLongestPassword = 16 << 10;

// Null if the call is put off, or has failed.
std::shared_ptr<Login> check_login(Call& call, std::string_view user, std::string_view password,
                                   bool anonymous = false) {
  if (!anonymous && (user.empty() || user.size() > kLongestPassword || password.size() > kLongestPassword))
    return call.fail(text_of(resp::Reason::kWrongPass)), nullptr;
  if (call.client.broadcast && user != call.client.login->name())
    return call.fail("ERR Turn BCAST tracking off before you log in as another user"), nullptr;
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

void hello(Call& call) {
  const auto asked = commands::Hello::read(call.args, call.reply);
  if (!asked) return;
  if (call.client.tracking && asked->protocol != resp::Protocol::kResp3)
    return call.fail("ERR A gateway tracks keys only in RESP3, so turn tracking off first");
  std::shared_ptr<Login> login = asked->login ? check_login(call, asked->login->user, asked->login->password)
                                 : call.client.login ? call.client.login
                                                     : check_login(call, "", "", true);
  if (!login) return;
  if (asked->name) call.client.name = *asked->name;
  call.log_in(std::move(login), asked->protocol);
  commands::Hello::write_answer(call.client.id, true, call.reply);
}

void ping(Call& call) {
  if (call.size() > 2) return call.fail(commands::arity_error(call.command));
  if (call.client.subscribed() && !call.reply.resp3())
    return call.reply.bulks(std::array<std::string_view, 2>{"pong", call.size() == 2 ? call[1] : ""});
  call.size() == 2 ? call.reply.bulk(call[1]) : call.reply.simple("PONG");
}

void echo(Call& call) { call.reply.bulk(call[1]); }

void ok(Call& call) { call.reply.ok(); }

void stalereads(Call& call) {
  call.client.stale_reads = true;
  call.log_in(call.client.login, call.client.protocol);
  call.reply.ok();
}

void quit(Call& call) {
  call.client.closing = true;
  call.reply.ok();
}

void reset(Call& call) {
  end_transaction(call);
  call.client.subscriber.reset();
  call.client.clients.caches().stop(call.client);
  call.client.name.clear();
  call.client.stale_reads = false;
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
  if (!commands::check_client_name(call[2], call.reply)) return;
  call.client.name = call[2];
  call.reply.ok();
}

void setinfo(Call& call) {
  const auto field = commands::read_library_field(call.args, call.reply);
  if (!field) return;
  (field == commands::LibraryField::kName ? call.client.library_name : call.client.library_version) = call[3];
  call.reply.ok();
}

std::string describe(const Client& client, Instant now) {
  const auto count = [&](ChannelKind kind) { return client.subscriber ? client.subscriber->count(kind) : 0; };
  return fmt::format(
      "id={} addr={} laddr={} name={} age={} idle={} flags={}{} db=0 sub={} psub={} ssub={} multi={} "
      "tot-mem={} user={} resp={} lib-name={} lib-ver={}\n",
      client.id, client.endpoints.peer, client.endpoints.local.text(), client.name,
      to_millis(now - client.opened_at) / 1000, to_millis(now - client.active_at) / 1000,
      client.subscribed()  ? "P"
      : client.transaction ? "x"
      : client.blocking    ? "b"
      : client.tracking    ? ""
                           : "N",
      client.broadcast  ? "tB"
      : client.tracking ? "t"
                        : "",
      count(ChannelKind::kPlain), count(ChannelKind::kPattern), count(ChannelKind::kShard),
      client.transaction ? static_cast<int>(client.transaction->count) - 1 : -1, client.memory(),
      client.login->name(), static_cast<int>(client.protocol), client.library_name, client.library_version);
}

void info(Call& call) { call.reply.verbatim(describe(call.client, call.now)); }

// Each client sees only those that logged in as it did.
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
    {"stalereads", stalereads, Rule::kAfterOthers},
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
