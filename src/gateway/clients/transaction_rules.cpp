// MULTI and WATCH. The gateway queues a transaction itself, and sends all of it with its EXEC.
#include <fmt/core.h>

#include "base/testing.h"
#include "gateway/clients/counts.h"
#include "resp/errors.h"

namespace quorate::gateway {
namespace {

constexpr std::uint32_t kMaxQueuedCommands = 1 << 20;

// A failed WATCH has no effect, except on a transaction that was sent before the client could know.
void forget_failed_watches(Client& client) {
  const Client::Watches* const watches = client.watches.get();
  if (watches != nullptr && watches->count == 0 && !watches->failed &&
      client.position >= watches->failed_until)
    client.watches.reset();
}

void multi(Call& call) {
  if (call.client.transaction) {
    call.client.transaction->rejected = true;
    return call.fail("ERR Command 'multi' not allowed inside a transaction");
  }
  forget_failed_watches(call.client);
  if (Client::Watches* const watches = call.client.watches.get())
    watches->failed |= call.client.position < watches->failed_until;
  call.client.transaction =
      std::make_unique<Client::Transaction>(Client::Transaction{"*1\r\n$5\r\nMULTI\r\n"});
  call.client.transaction->denial = call.denial_of(call.command);
  call.reply.ok();
}

// A watch may be ended only when no WATCH is under way.
bool may_end(Call& call) { return !call.client.watches || call.await_quiet(); }

void discard(Call& call) {
  if (!call.client.transaction) return call.fail("ERR DISCARD without MULTI");
  if (!may_end(call)) return;
  end_transaction(call);
  call.reply.ok();
}

void unwatch(Call& call) {
  if (!may_end(call)) return;
  end_transaction(call);
  call.reply.ok();
}

// `version` and `keys` are encoded.
void keep_version(Client::Watches& watches, std::string_view version, std::string_view keys,
                  std::size_t count) {
  if (QUORATE_BROKEN("N7_version")) return;
  resp::append_header(watches.versions, '*', count + 3);
  watches.versions.append("$7\r\nGATEWAY\r\n$5\r\nSINCE\r\n").append(version).append(keys);
  ++watches.version_count;
}

void watch(Call& call) {
  Client& client = call.client;
  if (client.transaction) {
    client.transaction->rejected = true;
    return call.fail("ERR Command 'watch' not allowed inside a transaction");
  }
  forget_failed_watches(client);
  if (call.cross_slot || (client.watches && client.watches->slot != call.slot)) return call.fail(kCrossSlot);
  if (!client.watches) client.watches = std::make_unique<Client::Watches>(Client::Watches{call.slot});
  ++client.watches->count;
  Command& request = call.request();
  std::string keys;
  append_bulks(keys, call.args.subspan(1));
  request.arguments.insert(0, "$7\r\nGATEWAY\r\n");
  ++request.argument_count;
  call.send_all(std::array{&request}, [&client, keys = std::move(keys), count = call.size() - 1](
                                          std::span<const std::string> parts, resp::Writer& reply) {
    Client::Watches& watches = *client.watches;
    if (!parts.front().starts_with('-')) {
      keep_version(watches, parts.front(), keys, count);
      return reply.ok();
    }
    reply.raw(parts.front());
    --watches.count;
    watches.failed |= client.transaction != nullptr;
    watches.failed_until = client.socket->arrived();
    forget_failed_watches(client);
  });
}

void send_transaction(Call& call, std::span<Command* const> requests, PublishCounts counts) {
  if (!counts.changes_reply()) return call.send(*requests.front());
  call.send_all(requests, std::bind_front(&PublishCounts::write, std::move(counts)));
}

void exec(Call& call) {
  Client& client = call.client;
  if (!client.transaction) return call.fail("ERR EXEC without MULTI");
  Client::Transaction& transaction = *client.transaction;
  const Slot slot = client.watches ? client.watches->slot : transaction.slot;
  if ((client.watches || slot == kNoSlot) && !call.await_quiet()) return;
  call.slot = slot;
  PublishCounts counts(transaction.publishes == Publishes::kYes ? transaction.commands : std::string_view());
  if (!call.await_records(counts.channels()) || (transaction.has_once && !counts.await_for_once(call)))
    return;
  if (transaction.denial) {
    call.refuse({resp::Reason::kDiscarded, {*transaction.denial}});
  } else if (transaction.rejected) {
    call.refuse(resp::Reason::kAborted);
  } else if (transaction.cross_slot || (transaction.slot != kNoSlot && transaction.slot != slot)) {
    call.fail(kCrossSlot);
  } else if (client.watches && client.watches->failed) {
    call.refuse(resp::Reason::kWatchFailed);
  } else if (!call.may_publish(transaction.publishes)) {
    if (call.put_off) return;
  } else {
    Command& request = call.request();
    request.kind = transaction.writes || transaction.publishes == Publishes::kYes
                       ? Command::Kind::kWrite
                       : Command::Kind::kScriptedRead;
    request.may_only_read = !transaction.surely_writes;
    request.publishes = transaction.publishes == Publishes::kYes;
    if (transaction.publishes != Publishes::kNo) request.route = Command::kByKeys;
    std::vector requests{&request};
    counts.ask(call, requests);
    request.preamble = std::move(transaction.commands);
    request.preamble_commands = transaction.count;
    request.scripts = std::move(transaction.given);
    for (const auto& [sha, needed] : transaction.scripts) {
      if (needed) request.expectation.push_back(sha);
    }
    if (!request.expectation.empty()) request.expectation.insert(request.expectation.begin(), "SCRIPTS");
    PublishCounts::give(call, request);
    if (const std::unique_ptr<Client::Watches> watches = std::move(client.watches)) {
      request.preamble += watches->versions;
      request.preamble_commands += watches->version_count;
    }
    // A script with no key may touch any.
    if (slot == kNoSlot) call.run_alone();
    send_transaction(call, requests, std::move(counts));
  }
  end_transaction(call);
}

constexpr Rule kTransactionRules[] = {
    {"multi", multi},
    {"exec", exec},
    {"discard", discard},
    {"watch", watch, Rule::kSpansSlots},
    {"unwatch", unwatch, Rule::kQueueable},
};

}  // namespace

Rules transaction_rules() { return kTransactionRules; }

void enqueue(Call& call) {
  Client::Transaction& transaction = *call.client.transaction;
  const std::size_t limit = call.parts.dialler.options.max_request_bytes;
  if (transaction.commands.size() > limit || transaction.count > kMaxQueuedCommands) {
    transaction.rejected = true;
    return call.fail(fmt::format("ERR A transaction may queue {} bytes and {} commands at most", limit,
                                 kMaxQueuedCommands));
  }
  if (call.slot != kNoSlot) {
    transaction.cross_slot |= transaction.slot != kNoSlot && transaction.slot != call.slot;
    transaction.slot = call.slot;
  }
  const bool publishes = call.command.group == commands::Group::kPubSub;
  if (publishes) transaction.publishes = Publishes::kYes;
  transaction.writes |= call.command.has(commands::kWrite) || publishes;
  transaction.surely_writes |= call.command.has(commands::kWrite) && call.command.keys.inner_at == 0;
  append_to_transaction(call);
  if (call.put_off) return;
  ++transaction.count;
  call.reply.simple("QUEUED");
  call.minds_fate = true;
}

void end_transaction(Call& call) {
  Client& client = call.client;
  client.transaction.reset();
  client.watches.reset();
  client.counted.reset();
}

}  // namespace quorate::gateway
