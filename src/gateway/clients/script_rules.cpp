// Scripts and functions. Each shard has its own, so what manages them goes to every shard.
#include <algorithm>

#include "base/testing.h"
#include "commands/keys/digest.h"
#include "gateway/clients/call.h"
#include "resp/errors.h"

namespace quorate::gateway {
namespace {

using PartReplies = std::span<const std::string>;

constexpr std::size_t kShaSize = 40;
constexpr Duration kLongestScriptCheck = 2s;

// The script that a call runs, also from inside ONCE.
struct ScriptCall {
  bool by_hash = false;
  std::string_view given;                 // Its hash or its body, or empty if the call runs no script.
  ScriptCache::Use* use = nullptr;        // If the gateway knows it.
  std::vector<std::string_view> as_eval;  // The call's arguments, if its shard may lack the script.
  std::string_view eval_name;             // What takes the place of EVALSHA or EVALSHA_RO.
};

bool is_denial(const std::string& part) { return is_error_of_kind(part, resp::Reason::kNoPermission); }

// The gateway's copy may have outlived a flush through another gateway, or come with an EVAL that never ran.
// So it is used only while a shard has the script, or cannot say. It returns false if the call is put off.
// A user who is denied the command `name` never gets the copy, since an EVAL would get round the denial.
bool may_use_copy(Call& call, const ScriptCache::Use& use, std::string_view name) {
  Client& client = call.client;
  if (client.script_check.position == client.position) return client.script_check.exists;
  if (!call.await_quiet()) return false;
  const ShardMap& map = call.parts.map;
  std::vector<ShardIndex> shards = map.active();
  std::erase_if(shards, [&](ShardIndex shard) { return map[shard].state != Shard::State::kServing; });
  const auto witness =
      std::ranges::find_if(shards, [&](ShardIndex shard) { return use.ran_on.contains(shard); });
  if (shards.empty() || call.shard() == kNoShard) return true;
  const bool can_tell = witness != shards.end() || shards.size() == map.active().size();
  const bool asks_all = witness == shards.end();
  const bool needs_no_right = call.parts.dialler.level >= kFourthProtocolLevel;
  if (!asks_all) shards = {*witness, call.shard()};
  std::vector<Command*> requests;
  for (const ShardIndex shard : shards) {
    requests.push_back(needs_no_right ? &call.aside(shard, {"GATEWAY", "STORED", use.sha, name})
                                      : &call.aside(shard, {"SCRIPT", "EXISTS", use.sha}));
    requests.back()->hasty_wait = kLongestScriptCheck;
  }
  call.send_all(requests,
                [&client, &cache = call.parts.scripts, login = client.login, sha = std::string(use.sha),
                 shards, can_tell, asks_all, needs_no_right](PartReplies parts, resp::Writer& /*reply*/) {
                  if (needs_no_right && std::ranges::any_of(parts, is_denial)) {
                    client.script_check = {client.position, false};
                    return;
                  }
                  ScriptCache::Use* const use = cache.find(login->user, sha);
                  client.script_check = {client.position, !can_tell};
                  for (std::size_t i = 0; use != nullptr && i < parts.size(); ++i) {
                    const bool lacks_it = parts[i] == "*1\r\n:0\r\n";
                    client.script_check.exists |= !lacks_it;
                    if (lacks_it) use->ran_on.erase(shards[i]);
                    if (parts[i] == "*1\r\n:1\r\n") use->note_stored(shards[i]);
                  }
                  // One shard's no says nothing of the others, and the next round has one witness fewer.
                  if (!client.script_check.exists && !asks_all) client.script_check = {};
                });
  call.run_alone();
  call.put_off = true;
  return false;
}

// It may put the call off.
ScriptCall find_script(Call& call) {
  const std::size_t at = call.command.keys.inner_at;
  const Args inner = call.args.subspan(at);
  const commands::Command* const command = at == 0 ? &call.command : call.parts.table.find(inner);
  if (command == nullptr || !command->has(commands::kScriptByBody | commands::kScriptByHash) ||
      !command->accepts(inner.size()))
    return {};
  ScriptCall script{command->has(commands::kScriptByHash), inner[1]};
  const std::string& user = call.client.login->user;
  ScriptCache& cache = call.parts.scripts;
  if (script.by_hash) cache.catch_up();
  ScriptCache::Use* const use = script.use =
      script.by_hash ? cache.find(user, inner[1]) : cache.add(user, inner[1]);
  if (use == nullptr) return script;
  if (!script.by_hash) cache.note_evaluated(*use);
  script.eval_name = command->has(commands::kWrite) ? "EVAL" : "EVAL_RO";
  // A transaction's shard is not known from a script with no key.
  const Client::Transaction* const transaction = call.client.transaction.get();
  const bool is_queued = transaction != nullptr && transaction->evaluated.contains(std::string(use->sha));
  const bool sure =
      !is_queued && (transaction == nullptr || call.slot != kNoSlot) && use->ran_on.contains(call.shard());
  if (!script.by_hash || !(use->missed.contains(call.shard()) || (use->evaluated && !sure))) return script;
  if (!is_queued && !may_use_copy(call, *use, inner[0])) return script;
  script.as_eval.assign(call.args.begin(), call.args.end());
  script.as_eval[at] = script.eval_name;
  script.as_eval[at + 1] = *use->body;
  return script;
}

Publishes publishes(const Call& call, const ScriptCall& script) {
  const auto names_it = [](std::string_view word) {
    return commands::is_word(word, "publish") || commands::is_word(word, "spublish");
  };
  if (!call.command.has(commands::kRunsOthers)) return Publishes::kNo;
  if (std::ranges::any_of(call.args, names_it)) return Publishes::kYes;
  if (script.use != nullptr) return script.use->publishes;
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
  if (!call.may_publish(messages)) return;
  if (call.slot == kNoSlot) call.run_alone();
  Command& request = script.as_eval.empty() ? call.request() : call.request(script.as_eval);
  request.publishes = messages == Publishes::kYes;
  if (request.publishes) request.kind = Command::Kind::kWrite;
  if (messages != Publishes::kNo) request.route = Command::kByKeys;
  if (script.use == nullptr) {
    // The gateway keeps no copy of so large a script, so an EVALSHA must not overtake it.
    if (!script.by_hash && !script.given.empty()) call.run_alone();
    return call.send(request);
  }
  if (script.by_hash && script.as_eval.empty() && script.use->evaluated && !QUORATE_BROKEN("script_body"))
    request.script = {script.use->body, script.eval_name, call.command.keys.inner_at, call.shard()};
  call.send_all(std::array{&request}, [&cache = call.parts.scripts, &map = call.parts.map,
                                       version = call.parts.map.version(), login = call.client.login,
                                       sha = std::string(script.use->sha), shard = call.shard(),
                                       once = call.command.keys.inner_at != 0,
                                       by_hash = script.by_hash](PartReplies parts, resp::Writer& reply) {
    const bool failed = parts.front().starts_with('-');
    const bool eval_denied = failed && resp::eval_denied(parts.front());
    eval_denied&& by_hash ? reply.error(text_of(resp::Reason::kNoScript)) : reply.raw(parts.front());
    ScriptCache::Use* const use = cache.find(login->user, sha);
    if (use == nullptr) return;
    // A ONCE that is a repeat runs nothing, and under a newer map the script may have run at
    // another shard.
    const bool ran = !failed && !once && map.version() == version;
    if (is_error_of_kind(parts.front(), resp::Reason::kNoScript)) use->ran_on.erase(shard);
    if (ran) use->note_stored(shard);
    if (eval_denied) use->stop_rewriting();
  });
}

bool is_down(const std::string& part) {
  return (part.starts_with('-') && resp::worth_retrying(part)) ||
         is_error_of_kind(part, resp::Reason::kInDoubt);
}

// A shard that is down must not keep clients from running scripts on the others.
std::vector<std::string> from_live_shards(PartReplies parts) {
  std::vector<std::string> answers;
  std::ranges::remove_copy_if(parts, std::back_inserter(answers), is_down);
  return answers.empty() ? std::vector{parts.front()} : answers;
}

// It fails unless every shard has the script, or will get it from the gateway with its first EVALSHA.
void load(Call& call) {
  send_to_shards(call, [&call](PartReplies parts, resp::Writer& reply) {
    const std::vector<std::string> answers = from_live_shards(parts);
    if (write_first_error(answers, false, reply)) return;
    const Client::FanOut& fan_out = *call.client.fan_out;
    ScriptCache::Use* const use = call.parts.scripts.add(call.client.login->user, call[2]);
    if ((use == nullptr || !fan_out.left.empty()) && write_first_error(parts, false, reply)) return;
    for (std::size_t i = 0; use != nullptr && i < parts.size(); ++i)
      is_down(parts[i]) ? call.parts.scripts.note_missed(*use, fan_out.shards[i])
                        : void(use->missed.erase(fan_out.shards[i]));
    reply.raw(answers.front());
  });
}

// For a shard that is down or lacks a script, it counts those that the gateway would bring there.
void exists(Call& call) {
  send_to_shards(call, [&call](PartReplies parts, resp::Writer& reply) {
    const std::vector<std::string> answers = from_live_shards(parts);
    if (write_first_error(answers, false, reply)) return;
    std::vector<bool> everywhere;
    for (const std::string_view sha : call.args.subspan(2))
      everywhere.push_back(answers.size() == parts.size() ||
                           call.parts.scripts.find(call.client.login->user, sha) != nullptr);
    std::vector<bool> somewhere(everywhere.size());
    for (std::string_view answer : answers) {
      resp::Token token;
      resp::read_token(answer, token);
      for (std::size_t i = 0; i < everywhere.size(); ++i) {
        resp::read_token(answer, token);
        everywhere[i] = everywhere[i] && token.integer != 0;
        somewhere[i] = somewhere[i] || token.integer != 0;
      }
    }
    reply.array(everywhere.size());
    for (std::size_t i = 0; i < everywhere.size(); ++i) {
      const ScriptCache::Use* const use = call.parts.scripts.find(call.client.login->user, call[2 + i]);
      reply.integer(everywhere[i] || (somewhere[i] && use != nullptr && use->evaluated) ? 1 : 0);
    }
  });
}

void write_changed(PartReplies parts, resp::Writer& reply) {
  if (!write_first_error(parts, true, reply)) reply.raw(parts.front());
}

void change_everywhere(Call& call) { send_to_shards(call, write_changed, Cover::kShardsAndHeirs); }

// Slots that move bring their shard's scripts, so a shard that gets some is flushed again.
void flush_scripts(Call& call) {
  call.parts.scripts.clear();
  send_to_shards(call, write_changed, Cover::kSlots);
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
  resp::append_request(transaction.commands, script.as_eval.empty() ? call.args : Args(script.as_eval));
  transaction.publishes = std::max(transaction.publishes, publishes(call, script));
  if (script.use != nullptr && (!script.by_hash || !script.as_eval.empty()))
    transaction.evaluated.emplace(script.use->sha);
  if (script.given.empty() || !script.as_eval.empty()) return;
  if (!script.by_hash) {
    if (script.use == nullptr) transaction.scripts.try_emplace(commands::sha1_hex(script.given), false);
  } else if (script.given.size() == kShaSize) {
    transaction.scripts.try_emplace(commands::lower(script.given), true);
  }
}

}  // namespace quorate::gateway
