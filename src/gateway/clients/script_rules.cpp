// Scripts and functions. Each shard has its own, so what manages them goes to every shard.
#include <algorithm>

#include "commands/keys/digest.h"
#include "gateway/clients/call.h"
#include "gateway/clients/counts.h"
#include "resp/errors.h"

namespace quorate::gateway {
namespace {

using PartReplies = std::span<const std::string>;

constexpr std::size_t kShaSize = 40;

bool numbers_flushes(const Call& call) { return call.parts.dialler.level >= kFifthProtocolLevel; }

// The script that a call runs, also from inside ONCE.
struct ScriptCall {
  bool by_hash = false;
  std::string_view given;         // Its hash or its body, or empty if the call runs no script.
  std::shared_ptr<Script> known;  // If the gateway keeps it.
};

// Null if the script is too large to keep, or if the user may not send it.
std::shared_ptr<Script> keep(const Call& call, const commands::Command& command, std::string_view body) {
  const Login& login = *call.client.login;
  return login.rights.deny(command) ? nullptr : call.parts.scripts.add(login.user, body);
}

// It may put the call off.
ScriptCall find_script(Call& call) {
  const std::size_t at = call.command.keys.inner_at;
  const Args inner = call.args.subspan(at);
  const commands::Command* const command = at == 0 ? &call.command : call.parts.table.find(inner);
  if (command == nullptr || !command->has(commands::kScriptByBody | commands::kScriptByHash) ||
      !command->accepts(inner.size()))
    return {};
  if (command->has(commands::kScriptByBody)) return {false, inner[1], keep(call, *command, inner[1])};
  call.parts.scripts.catch_up();
  ScriptCall script{true, inner[1], call.parts.scripts.find(inner[1])};
  // The script gets its mark with the answer to the client's own EVAL.
  if (script.known && script.known->senders.contains(call.client.id)) call.await_quiet();
  return script;
}

Publishes publishes(const Call& call, const ScriptCall& script) {
  const auto names_it = [](std::string_view word) {
    return commands::is_word(word, "publish") || commands::is_word(word, "spublish");
  };
  if (!call.command.has(commands::kRunsOthers)) return Publishes::kNo;
  if (std::ranges::any_of(call.args, names_it)) return Publishes::kYes;
  if (script.known) return script.known->publishes;
  const commands::Command* const command =
      call.parts.table.find(call.args.subspan(call.command.keys.inner_at));
  return command != nullptr && command->has(commands::kRunsOthers) ? Publishes::kPerhaps : Publishes::kNo;
}

void run_script(Call& call) {
  // With no key to order it by, it keeps its place among all of the client's commands.
  if (call.slot == kNoSlot && !call.await_quiet()) return;
  const ScriptCall script = find_script(call);
  if (call.put_off) return;
  const Publishes messages = publishes(call, script);
  if (messages == Publishes::kYes && !PublishCounts(call.args).await_for_once(call)) return;
  if (!call.may_publish(messages)) return call.put_off ? void() : call.client.counted.reset();
  if (call.slot == kNoSlot) call.run_alone();
  Command& request = call.request();
  request.publishes = messages == Publishes::kYes;
  if (request.publishes) request.kind = Command::Kind::kWrite;
  if (messages != Publishes::kNo) request.route = Command::kByKeys;
  PublishCounts::give(call, request);
  // If the gateway keeps no copy of a script, an EVALSHA must not overtake it.
  if (!script.by_hash && !script.given.empty() && !script.known) call.run_alone();
  if (!script.by_hash && script.known) request.scripts.emplace_back(script.known, call.client.id);
  call.send(request);
}

bool is_down_or_full(const std::string& part) {
  return (part.starts_with('-') && resp::worth_retrying(part)) ||
         is_error_of_kind(part, resp::Reason::kInDoubt) || resp::found_no_room(part);
}

// Such a shard must not keep clients from running scripts on the others.
std::vector<std::string> from_live_shards(PartReplies parts) {
  std::vector<std::string> answers;
  std::ranges::remove_copy_if(parts, std::back_inserter(answers), is_down_or_full);
  return answers.empty() ? std::vector{parts.front()} : answers;
}

// It fails unless every shard has the script, or will get it from the gateway with its first EVALSHA.
void load(Call& call) {
  const std::shared_ptr<Script> script = keep(call, call.command, call[2]);
  const auto combine = [&](PartReplies parts, resp::Writer& reply) {
    const std::vector<std::string> answers = from_live_shards(parts);
    if (write_first_error(answers, false, reply)) return;
    const bool brings_it = script && numbers_flushes(call) && call.client.fan_out->left.empty();
    if (brings_it || !write_first_error(parts, false, reply)) reply.raw(answers.front());
  };
  send_to_shards(call, combine, Cover::kShards, [&](Command& request) {
    if (script) request.scripts.emplace_back(script, call.client.id);
  });
}

// A shard answers 1 for a script that it has, and 2 for one that it would take from the gateway. A script
// that no shard has may be one that does not compile.
void exists(Call& call) {
  std::vector<bool> is_kept;
  std::vector<std::string> offers;
  for (const std::string_view sha : call.args.subspan(2)) {
    const std::shared_ptr<Script> script = numbers_flushes(call) ? call.parts.scripts.find(sha) : nullptr;
    is_kept.push_back(script && script->mark);
    if (is_kept.back()) offers.insert(offers.end(), {"SCRIPT", script->sha, encoded(*script->mark), ""});
  }
  const auto combine = [&](PartReplies parts, resp::Writer& reply) {
    const std::vector<std::string> answers = from_live_shards(parts);
    if (write_first_error(answers, false, reply)) return;
    std::vector<bool> everywhere =
        answers.size() == parts.size() ? std::vector(is_kept.size(), true) : is_kept;
    std::vector<bool> somewhere(everywhere.size());
    for (std::string_view answer : answers) {
      resp::Token token;
      resp::read_token(answer, token);
      for (std::size_t i = 0; i < everywhere.size(); ++i) {
        resp::read_token(answer, token);
        everywhere[i] = everywhere[i] && token.integer != 0;
        somewhere[i] = somewhere[i] || token.integer == 1;
      }
    }
    reply.array(everywhere.size());
    for (std::size_t i = 0; i < everywhere.size(); ++i) reply.integer(everywhere[i] && somewhere[i] ? 1 : 0);
  };
  send_to_shards(call, combine, Cover::kShards, [&](Command& request) {
    request.expectation.insert(request.expectation.begin(), offers.begin(), offers.end());
  });
}

void write_changed(PartReplies parts, resp::Writer& reply) {
  if (!write_first_error(parts, true, reply)) reply.raw(parts.front());
}

void change_everywhere(Call& call) { send_to_shards(call, write_changed, Cover::kShardsAndHeirs); }

// Gives a number that is above every shard's (K2), or 0 below level 5. With none, the call is put off or has
// failed.
std::optional<std::int64_t> choose_flush_number(Call& call) {
  if (!numbers_flushes(call)) return 0;
  const auto ask = [](Command& request) {
    request.kind = Command::Kind::kScriptedRead;
    request.argument_count = 2;
    request.arguments = "$7\r\nGATEWAY\r\n$9\r\nNEXTFLUSH\r\n";
  };
  if (!ask_shards(call, Cover::kSlots, ask)) return std::nullopt;
  const std::unique_ptr<Client::FanOut> asked = std::move(call.client.fan_out);
  if (write_first_error(asked->parts, false, call.reply)) return std::nullopt;
  std::int64_t number = 0;
  for (const std::string& part : asked->parts) number = std::max(number, integer_of(part));
  return number;
}

// Slots that move bring their shard's scripts, so a shard that gets some is flushed again.
void flush_scripts(Call& call) {
  std::unique_ptr<Client::FanOut>& fan_out = call.client.fan_out;
  if (!fan_out || !fan_out->flush_number) {
    const std::optional<std::int64_t> number = choose_flush_number(call);
    if (!number) return;
    fan_out = std::make_unique<Client::FanOut>(Client::FanOut{.flush_number = number});
  }
  send_to_shards(call, write_changed, Cover::kSlots, [number = *fan_out->flush_number](Command& request) {
    if (number != 0)
      request.expectation.insert(request.expectation.begin(), {"FLUSH", std::to_string(number)});
  });
}

constexpr Rule kScriptRules[] = {
    {"eval", run_script, Rule::kQueueable},
    {"eval_ro", run_script, Rule::kQueueable},
    {"evalsha", run_script, Rule::kQueueable},
    {"evalsha_ro", run_script, Rule::kQueueable},
    {"fcall", run_script, Rule::kQueueable},
    {"fcall_ro", run_script, Rule::kQueueable},
    {"once", run_script, Rule::kQueueable},
    {"script|load", load, Rule::kBarrier},
    {"script|exists", exists, Rule::kBarrier},
    {"script|flush", flush_scripts, Rule::kBarrier},
    {"function|load", change_everywhere, Rule::kBarrier},
    {"function|delete", change_everywhere, Rule::kBarrier},
    {"function|flush", change_everywhere, Rule::kBarrier},
    {"function|restore", change_everywhere, Rule::kBarrier},
};

}  // namespace

Rules script_rules() { return kScriptRules; }

void append_to_transaction(Call& call) {
  Client::Transaction& transaction = *call.client.transaction;
  const ScriptCall script = find_script(call);
  if (call.put_off) return;
  resp::append_request(transaction.commands, call.args);
  transaction.publishes = std::max(transaction.publishes, publishes(call, script));
  if (!script.by_hash && script.known) transaction.given.emplace_back(script.known, call.client.id);
  // From level 5 on, a node gives up a gateway's transaction by itself when it comes to a missing script.
  if (numbers_flushes(call) || script.given.empty() || (script.by_hash && script.given.size() != kShaSize))
    return;
  transaction.scripts.try_emplace(
      script.by_hash ? commands::lower(script.given) : commands::sha1_hex(script.given), script.by_hash);
}

}  // namespace quorate::gateway
