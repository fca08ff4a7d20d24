// How a client's bytes become calls, and each call finds its handler.
#include <fmt/core.h>

#include "base/check.h"
#include "commands/parts.h"
#include "gateway/clients/clients.h"
#include "gateway/forwarding/errors.h"

namespace quorate::gateway {
namespace {

using Status = resp::RequestParser::Status;
using Wait = Client::Wait;
using overload::kReadAhead;

// A command with no rule of its own goes to its slot's shard, or to any if it has no key.
Rule default_rule(const commands::Command& command) {
  if (command.has(commands::kAdmin | commands::kBlocking)) return {command.name, refuse};
  return {command.name, forward, Rule::kQueueable};
}

// Whether a node gets the command before it has any effect or reply, and so applies the user's rules.
bool is_judged_by_node(const commands::Command& command, const Rule& rule) {
  return command.has(commands::kRead | commands::kWrite | commands::kPublishes |
                     commands::kRunsTransaction) ||
         rule.handler == forward;
}

// A web page can make a browser post commands to a port on its machine.
bool is_http(Args args) { return commands::is_word(args[0], "post") || commands::is_word(args[0], "host:"); }

// No node has judged the login that the client needs.
void refuse_unadmitted(Call& call, const resp::Refusal& cause) {
  call.refuse(cause);
  // The next try may succeed, and then what follows would run outside its transaction, or unwatched.
  call.client.closing |= call.command.group == commands::Group::kTransactions && !call.has_once;
}

// A ONCE whose keys are in several slots has the same fault at every attempt, so it cannot have run.
void note_once(Call& call) {
  Client& client = call.client;
  const bool is_once = call.command.keys.inner_at != 0 && !call.cross_slot;
  if (call.command.has(commands::kBeginsTransaction)) client.stray_once = false;
  // An EXEC with no transaction may be that of one whose MULTI was refused.
  bool& has_sent_once = client.transaction ? client.transaction->has_once : client.stray_once;
  has_sent_once |= is_once;
  call.has_once = is_once || (has_sent_once && call.command.has(commands::kRunsTransaction));
}

}  // namespace

Clients::Clients(Parts parts)
    : parts_(parts), options_(parts.dialler.options), anonymous_(parts.logins.find("", "")) {
  parts_.dialler.close_for_memory = [this](std::uint64_t id) {
    if (const auto found = clients_.find(id); found != clients_.end() && !found->second->closed)
      shed(*found->second);
  };
  const commands::Table& table = parts_.table;
  for (const commands::Command& command : table.all()) rules_.push_back(default_rule(command));
  for (const bool containers : {true, false}) {
    for (const Rules rules :
         {connection_rules(), server_rules(), spanning_rules(), inspection_rules(), blocking_rules(),
          durability_rules(), transaction_rules(), script_rules(), subscription_rules(), tracking_rules()}) {
      for (const Rule& rule : rules) {
        const commands::Command* const command = table.find_full_name(rule.name);
        if (command == nullptr || (command->subcommand_count != 0) != containers) continue;
        rules_[command->id] = rule;
        for (const commands::Command& subcommand : table.subcommands(*command)) rules_[subcommand.id] = rule;
      }
    }
  }
}

std::size_t Clients::read(Client& client, std::string_view input) {
  const Instant now = parts_.dialler.host.now();
  client.eager = now - std::exchange(client.active_at, now) < Eagerness::kWithin;
  const resp::RequestLimits limits{.argument_bytes = options_.max_request_bytes,
                                   .request_bytes = options_.max_request_bytes};
  std::string_view left = input;
  client.position = client.socket->position_after(0);
  client.extend_unawareness();
  turns_.begin_reading(client, input, now);
  while (!left.empty() && !client.closing && !client.doomed && client.wait == Wait::kNone &&
         !must_wait(client)) {
    const Status status =
        client.parser.parse(left, is_stranger(client) ? resp::kStrangerLimits : limits, request_);
    if (status == Status::kIncomplete || (status == Status::kComplete && turns_.must_yield(client))) break;
    const bool being_shed = client.is_being_shed();
    if (status == Status::kMalformed) {
      resp::Writer(own_reply_).error(request_.error);
      client.closing = true;
    } else if (!request_.args.empty()) {
      const std::string_view whole = left.substr(0, request_.size);
      if (!run(client, whole.starts_with('*') ? whole.substr(whole.find('\n') + 1) : "", now)) break;
      ++parts_.dialler.stats.commands;
    }
    left.remove_prefix(status == Status::kComplete ? request_.size : 0);
    client.position = client.socket->position_after(input.size() - left.size());
    turns_.note_request(client, request_.size, being_shed);
    if (own_reply_.empty()) continue;
    client.replies.append(own_reply_.view());
    own_reply_.capacity() > kReadAhead ? own_reply_.release() : own_reply_.clear();
  }
  parts_.forwarder.send_submitted(now);
  turns_.end_reading(client, input.size() - left.size(), left.size(), now);
  if (client.closing || client.doomed) left = {};
  if (client.needs_looks()) look_again(client);
  // One that does not read is still read, since many write a whole pipeline before they read any reply.
  if (client.wait != Wait::kNone && !is_slow_reader(client) && now < client.read_on_from &&
      left.size() > kReadAhead)
    client.socket->pause_input(true);
  count(client, client.socket->backlog_bytes() == 0 ? left.size() : 0,
        client.wait == Wait::kNone ? left.size() : 0);
  return input.size() - left.size();
}

// Returns false if the request is put off.
bool Clients::run(Client& client, std::string_view encoded, Instant now) {
  using Fault = commands::Prepared::Fault;
  const Args args = request_.args;
  resp::Writer reply(own_reply_, client.protocol);
  const commands::Command* const command = parts_.table.find(args);
  if (command == nullptr || !command->accepts(args.size()) || command->handler == nullptr) {
    const Fault fault = command == nullptr              ? Fault::kUnknown
                        : command->accepts(args.size()) ? Fault::kUnknownSubcommand
                                                        : Fault::kArity;
    const std::string error = commands::fault_error({command, args, {}, fault});
    if (client.transaction && command != nullptr && command->has(commands::kRunsTransaction)) {
      Call call{parts_, client, *command, args, encoded, kNoSlot, false, now, reply};
      note_once(call);
      if (client.watches && !call.await_quiet()) return false;
      end_transaction(call);
      if (client.tracking) caches_.request_ended(client, nullptr);
      return call.fail(commands::discarded_error(error)), true;
    }
    reply.error(error);
    if (client.transaction) client.transaction->rejected = true;
    client.closing = is_http(args);
    if (client.tracking) caches_.request_ended(client, nullptr);
    return true;
  }
  Call call{parts_, client, *command, args, encoded, kNoSlot, false, now, reply};
  parts_.table.for_each_key(*command, args, [&](std::string_view key) {
    const Slot slot = key_slot(key);
    call.cross_slot |= call.slot != kNoSlot && call.slot != slot;
    call.slot = slot;
  });
  if (command->group == commands::Group::kTransactions) note_once(call);
  dispatch(call);
  // Only a node can answer such a call, so any other reply is a refusal, however its handler has written it.
  if (call.has_once && !call.minds_fate && !own_reply_.empty()) [[unlikely]] {
    own_reply_.clear();
    call.refuse(resp::plain_error("The request was refused"));
  }
  QUORATE_CHECK(!call.put_off || own_reply_.empty());
  if (client.tracking && !call.put_off)
    caches_.request_ended(client, &call, own_reply_.view().starts_with('-'));
  return !call.put_off;
}

void Clients::dispatch(Call& call) {
  Client& client = call.client;
  const commands::Command& command = call.command;
  const Rule& rule = rules_[command.id];
  // Whatever goes to a node needs a link, and so a login.
  const bool needs_login = !command.has(commands::kNoAuth) || rule.handler == forward;
  if (!client.login && needs_login) {
    if (client.is_behind_refusal()) {
      if (const serving::Refusal* const earlier = client.refusals().refusal_before(client.position, {}))
        return refuse_unadmitted(call, error_behind(earlier->reason));
    }
    if (!call.await_verdict("", "")) return;
    std::shared_ptr<Login> login = std::move(client.candidate);
    if (!login->accepted() && resp::worth_retrying(login->reason)) {
      client.note_refusal(login->reason, kNoSlot, client.socket->arrived());
      client.refusals().add_write(client.refusals().end());
      return refuse_unadmitted(call, resp::Refusal::worded(login->reason, login->refusal));
    }
    if (!call.admits(*login)) return;
    call.log_in(std::move(login), client.protocol);
  }
  // What ONCE holds reaches a node as it is, so it must be fit for a transaction.
  if (const std::size_t at = command.keys.inner_at; at != 0) {
    const commands::Command* const inner = parts_.table.find(call.args.subspan(at));
    if (inner != nullptr && (rules_[inner->id].flags & Rule::kQueueable) == 0) {
      if (client.transaction) client.transaction->rejected = true;
      call.has_once = false;  // No gateway has let an earlier attempt pass.
      return call.fail("ERR This command is not allowed in ONCE");
    }
  }
  if (client.transaction && !command.has(commands::kUnqueued) && (rule.flags & Rule::kQueuesItself) == 0) {
    if ((rule.flags & Rule::kQueueable) != 0 && !command.has(commands::kNoMulti) && !call.cross_slot)
      return enqueue(call);
    client.transaction->rejected = true;
    if (call.cross_slot) return call.fail(kCrossSlot);
    return call.fail(fmt::format("ERR Command '{}' not allowed inside a transaction", command.name));
  }
  if (call.cross_slot && (rule.flags & Rule::kSpansSlots) == 0) return call.fail(kCrossSlot);
  if (client.subscriber && client.subscribed() && client.protocol == resp::Protocol::kResp2 &&
      !command.has(commands::kSubscribed)) {
    return call.fail(
        fmt::format("ERR Can't execute '{}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET "
                    "are allowed in this context",
                    command.name));
  }
  if ((rule.flags & Rule::kAfterOthers) != 0 && !call.await_quiet()) return;
  if (needs_login && !is_judged_by_node(command, rule)) {
    if (!call.await_rights(command)) return;
    if (const auto denial = call.denial_of(command)) {
      if (client.transaction) client.transaction->rejected = true;
      // What follows a refused MULTI must not run one by one, so the EXEC gets the error.
      if (!command.has(commands::kBeginsTransaction)) return call.fail(*denial);
    }
  }
  if (!turns_.admits(call)) return;
  rule.handler(call);
  if ((rule.flags & Rule::kAlone) != 0 && !call.put_off) call.run_alone();
}

}  // namespace quorate::gateway
