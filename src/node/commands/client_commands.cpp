// CLIENT.
#include <fmt/core.h>

#include <algorithm>

#include "commands/client_filter.h"
#include "commands/greeting.h"
#include "commands/tracking.h"
#include "node/commands/families.h"
#include "os/clock.h"
#include "os/socket.h"

namespace quorate::node {
namespace {

using namespace commands;  // NOLINT(google-build-using-namespace)

const FamilyParts::Client& client_parts(const Call& call) { return families_of(call).client; }

std::string peer_text(const Connection& client) {
  return os::Endpoint::peer_of(client.fd()).address().text();
}
std::string local_text(const Connection& client) {
  return os::Endpoint::local_of(client.fd()).address().text();
}
long long seconds_since(Instant then) { return to_millis(os::now() - then) / 1000; }

std::string describe(const Connection& client) {
  std::string flags = client.monitoring ? "O" : "";
  if (client.subscriptions) flags += 'P';
  if (client.in_multi) flags += 'x';
  if (client.blocked || client.state == Connection::State::kDeferred) flags += 'b';
  if (client.ending()) flags += 'c';
  if (client.readonly) flags += 'r';
  const Tracking* const tracking = client.tracking.get();
  if (tracking != nullptr) flags += 't';
  if (tracking != nullptr && tracking->redirect_broken) flags += 'R';
  if (tracking != nullptr && tracking->mode == Tracking::Mode::kBroadcast) flags += 'B';
  const Session::SubscriptionCounts subscribed = client.subscription_counts();
  const Connection::Extras* const extras = client.extras_or_null.get();
  return fmt::format(
      "id={} addr={} laddr={} fd={} name={} age={} idle={} flags={} db=0 sub={} psub={} ssub={} multi={} "
      "watch={} "
      "qbuf={} qbuf-free=0 argv-mem=0 multi-mem=0 obl=0 oll=0 omem={} tot-mem={} events=r cmd={} user={} "
      "redir={} resp={} "
      "lib-name={} lib-ver={}\n",
      client.id, peer_text(client), local_text(client), client.fd(), client.name,
      seconds_since(client.opened_at), seconds_since(client.active_at), flags.empty() ? "N" : flags,
      subscribed.channels, subscribed.patterns, subscribed.shard_channels, client.queued_commands(),
      client.watched_keys(), client.backlog(), client.unsent(), sizeof client + Clients::memory_of(client),
      client.last_command != nullptr ? client.last_command->name : "NULL", client.user_name(),
      tracking != nullptr ? static_cast<std::int64_t>(tracking->redirect) : -1,
      static_cast<int>(client.protocol), extras != nullptr ? extras->library_name : "",
      extras != nullptr ? extras->library_version : "");
}

// The clients that pass the filters from argument 2 on, oldest first.
std::optional<std::vector<Connection*>> select(const Call& call, bool skip_caller) {
  const auto filter = ClientFilter::read(call.args, skip_caller, call.reply);
  if (!filter) return std::nullopt;
  std::vector<Connection*> chosen;
  for (const auto& entry : client_parts(call).clients.all()) {
    Connection& client = *entry.second;
    if (!client.ending() &&
        filter->passes({client.id, [&] { return peer_text(client); }, [&] { return local_text(client); },
                        client.user_name(), client.name, seconds_since(client.opened_at),
                        client.subscriptions != nullptr, &client == &client_of(call)}))
      chosen.push_back(&client);
  }
  std::ranges::sort(chosen, {}, &Connection::id);
  return chosen;
}

void list(Call& call) {
  const auto chosen = select(call, false);
  if (!chosen) return;
  std::string text;
  for (const Connection* client : *chosen) text += describe(*client);
  call.reply.verbatim(text);
}

// A client that is reading gets the replies that it is owed.
void close_client(const Call& call, Connection& client) {
  const auto& parts = client_parts(call);
  const bool stuck =
      client.unsent() > client.unreleased() && client.congested() && &client != &client_of(call);
  stuck ? parts.clients.drop(client) : client.dispatcher.finish(client);
}

void kill(Call& call) {
  if (call.size() == 3) {
    for (const auto& [id, client] : client_parts(call).clients.all()) {
      if (peer_text(*client) != call[2]) continue;
      close_client(call, *client);
      return call.reply.ok();
    }
    return call.fail("ERR No such client");
  }
  const auto chosen = select(call, true);
  if (!chosen) return;
  for (Connection* client : *chosen) close_client(call, *client);
  call.reply.integer(std::ssize(*chosen));
}

void id(Call& call) { call.reply.integer(static_cast<std::int64_t>(call.session.id)); }

void client_info(Call& call) { call.reply.verbatim(describe(client_of(call))); }

void getname(Call& call) {
  call.session.name.empty() ? call.reply.null() : call.reply.bulk(call.session.name);
}

void setname(Call& call) {
  if (!check_client_name(call[2], call.reply)) return;
  call.session.name = call[2];
  call.reply.ok();
}

void setinfo(Call& call) {
  const std::optional<LibraryField> field = read_library_field(call.args, call.reply);
  if (!field) return;
  Connection::Extras& extras = client_of(call).extras();
  (field == LibraryField::kName ? extras.library_name : extras.library_version) = call[3];
  call.reply.ok();
}

void reply_mode(Call& call) {
  using enum Connection::Replies;
  Connection::Replies& replies = client_of(call).replies;
  if (call.is(2, "on") || call.is(2, "off")) {
    replies = call.is(2, "on") ? kOn : kOff;
  } else if (!call.is(2, "skip")) {
    return call.fail(kSyntaxError);
  } else if (replies != kOff) {
    replies = kSkipNext;
  }
  call.reply.ok();
}

void unblock(Call& call) {
  if (call.size() > 4) return call.fail_arity();
  const bool with_error = call.size() == 4 && call.is(3, "error");
  if (call.size() == 4 && !with_error && !call.is(3, "timeout"))
    return call.fail("ERR CLIENT UNBLOCK reason should be TIMEOUT or ERROR");
  const auto target = call.integer(2);
  if (!target) return;
  const Clients::ById& clients = client_parts(call).clients.all();
  const auto found = clients.find(*target);
  call.reply.integer(found != clients.end() && call.executor.unblock(*found->second, with_error) ? 1 : 0);
}

void accept_switch(Call& call) {
  call.is(2, "on") || call.is(2, "off") ? call.reply.ok() : call.fail(kSyntaxError);
}

constexpr Group kClientGroup = Group::kConnection;
constexpr std::string_view kFilters =
    "[ID id ...] [TYPE type] [USER user] [NAME name] [ADDR address] [LADDR address] [MAXAGE seconds] [SKIPME "
    "yes | no]";
constexpr Command kClientCommands[] = {
    {"client|id", 2, kNoScript, kClientGroup, kNoKeys, id, "", "Returns the connection's id."},
    {"client|info", 2, kNoScript, kClientGroup, kNoKeys, client_info, "", "Describes the connection."},
    {"client|getname", 2, kNoScript, kClientGroup, kNoKeys, getname, "", "Returns the connection's name."},
    {"client|setname", 3, kNoScript, kClientGroup, kNoKeys, setname, "name", "Names the connection."},
    {"client|setinfo", 4, kNoScript, kClientGroup, kNoKeys, setinfo, "LIB-NAME name | LIB-VER version",
     "Names the client's library."},
    {"client|reply", 3, kNoScript | kNoMulti, kClientGroup, kNoKeys, reply_mode, "ON | OFF | SKIP",
     "Turns replies on or off."},
    {"client|list", -2, kAdmin, kClientGroup, kNoKeys, list, kFilters, "Describes this node's clients."},
    {"client|kill", -3, kAdmin | kIrrevocable, kClientGroup, kNoKeys, kill, kFilters,
     "Closes clients, once they have their replies."},
    {"client|unblock", -3, kAdmin | kIrrevocable, kClientGroup, kNoKeys, unblock, "id [TIMEOUT | ERROR]",
     "Ends a client's blocking command."},
    {"client|no-evict", 3, kAdmin, kClientGroup, kNoKeys, accept_switch, "ON | OFF",
     "Does nothing: the memory limit holds for every client."},
    {"client|no-touch", 3, kNoScript, kClientGroup, kNoKeys, accept_switch, "ON | OFF",
     "Does nothing: keys have no access times."},
};

}  // namespace

std::string describe_client(const Connection& client) { return describe(client); }

Family client_commands() { return kClientCommands; }

}  // namespace quorate::node
