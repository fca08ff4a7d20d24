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
};

// The call's own shard comes first, then one that has had the script, and then all that are left.
std::vector<ShardIndex> next_to_ask(const Call& call, const ScriptCache::Use& use) {
  const ShardMap& map = call.parts.map;
  const std::vector<ShardIndex>& asked = call.client.script_check.asked;
  std::vector<ShardIndex> left = map.active();
  std::erase_if(left, [&](ShardIndex shard) {
    return map[shard].state == Shard::State::kDown || std::ranges::count(asked, shard) != 0;
  });
  if (std::ranges::count(left, call.shard()) != 0) return {call.shard()};
  if (std::ranges::count(left, use.witness) != 0) return {use.witness};
  return left;
}

// The gateway's copy may have outlived a flush through another gateway, or come with an EVAL that never ran.
// So it is used only after a shard has said, to this user, that it has the script. Silence is no yes, and a
// yes amid a flush counts as silence, since the flush may have yet to reach that shard. It may put the call
// off.
bool is_at_some_shard(Call& call, ScriptCache::Use& use, std::string_view name) {
  Client::ScriptCheck& check = call.client.script_check;
  ScriptCache& cache = call.parts.scripts;
  if (check.position != call.client.position) check = {call.client.position, cache.mark()};
  if (cache.has_flushed_since(check.mark)) check.met_silence |= std::exchange(check.exists, false);
  if (check.exists || !call.await_quiet()) return check.exists;
  const std::vector<ShardIndex> shards = next_to_ask(call, use);
  if (shards.empty()) {
    // A shard that is failing over will soon answer, and a flush will soon end.
    use.sought_since = check.met_silence ? std::min(use.sought_since, call.now) : kNever;
    if (check.met_silence && call.now < use.sought_since + call.parts.dialler.options.hold_time) {
      check = {};
      call.pause();
    }
    return false;
  }
  std::vector<Command*> requests;
  std::vector<std::int64_t> epochs;
  for (const ShardIndex shard : shards) {
    requests.push_back(
        call.parts.dialler.level >= kFourthProtocolLevel
            ? &call.aside(shard, {"GATEWAY", "STORED", use.sha, name, call.parts.map.slots_of(shard).text()})
            : &call.aside(shard, {"SCRIPT", "EXISTS", use.sha}));
    requests.back()->hasty_wait = kLongestScriptCheck;
    check.asked.push_back(shard);
    epochs.push_back(call.parts.map[shard].epoch);
  }
  // Older nodes do not answer a user who lacks SCRIPT EXISTS, whose scripts must go on working.
  const bool trusts_denial = call.parts.dialler.level < kFourthProtocolLevel;
  call.ask_first(requests, [=, &check, &cache, login = call.client.login, sha = std::string(use.sha),
                            asked_at = cache.time()](PartReplies parts) {
    ScriptCache::Use* const known = cache.find(login->user, sha);
    for (std::size_t i = 0; known != nullptr && i < parts.size(); ++i) {
      const bool failed = parts[i].starts_with('-');
      const bool has_it = !failed && parts[i].find("\r\n:1\r\n") == parts[i].find('\r');
      check.exists |= has_it || (trusts_denial && is_error_of_kind(parts[i], resp::Reason::kNoPermission));
      check.met_silence |= failed && resp::worth_retrying(parts[i]);
      if (!has_it) continue;
      known->witness = shards[i];
      if (!cache.has_flushed_since(check.mark)) known->sought_since = kNever;
      if (parts[i] == "*2\r\n:1\r\n:1\r\n") known->note_stored(shards[i], epochs[i], asked_at);
    }
  });
  return false;
}

// For a script that some shard has. If the gateway has dropped its body, this puts the call off to fetch it.
bool has_body(Call& call, const ScriptCache::Use& use) {
  if (use.body()) return true;
  if (use.witness == kNoShard || std::exchange(call.client.script_check.body_asked, true)) return false;
  Command& request = call.aside(use.witness, {"SCRIPT", "SHOW", use.sha});
  request.hasty_wait = kLongestScriptCheck;
  call.ask_first(std::array{&request},
                 [&cache = call.parts.scripts, login = call.client.login](PartReplies parts) {
                   std::string_view reply = parts.front();
                   resp::Token body;
                   if (reply.starts_with('$') && resp::read_token(reply, body) == resp::ReadStatus::kComplete)
                     cache.add(login->user, body.text);
                 });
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
  if (!script.by_hash) return cache.note_sent(*use), script;
  if (!use->is_brought) return script;
  // An EVAL must neither get round a ban on the client's command, nor fail where that command would not.
  const std::string_view eval_name = command->has(commands::kWrite) ? "EVAL" : "EVAL_RO";
  if (!call.await_rights(*command) || call.denial_of(*command) ||
      call.denial_of(*call.parts.table.find(eval_name)))
    return script;
  // A transaction's shard is not known from a script with no key.
  const Client::Transaction* const transaction = call.client.transaction.get();
  const bool knows_shard = transaction == nullptr || call.slot != kNoSlot;
  const bool is_queued = transaction != nullptr && transaction->evaluated.contains(std::string(use->sha));
  const bool goes_as_eval = is_queued ? use->body() != nullptr
                                      : !(knows_shard && use->is_stored_at(call.shard(), call.parts.map)) &&
                                            is_at_some_shard(call, *use, inner[0]) && has_body(call, *use);
  if (!goes_as_eval) return script;
  script.as_eval.assign(call.args.begin(), call.args.end());
  script.as_eval[at] = eval_name;
  script.as_eval[at + 1] = *use->body();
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
  ScriptCache::Token copy = script.as_eval.empty() ? nullptr : call.parts.scripts.begin_copy();
  call.send_all(std::array{&request}, [&cache = call.parts.scripts, login = call.client.login,
                                       sha = std::string(script.use->sha), shard = call.shard(),
                                       by_hash = script.by_hash,
                                       copy = std::move(copy)](PartReplies parts, Joiner& reply) {
    const bool failed = parts.front().starts_with('-');
    const bool eval_denied = failed && resp::eval_denied(parts.front());
    eval_denied&& by_hash ? reply.error(text_of(resp::Reason::kNoScript)) : reply.quote(parts.front());
    ScriptCache::Use* const use = cache.find(login->user, sha);
    if (use == nullptr) return;
    if (is_error_of_kind(parts.front(), resp::Reason::kNoScript)) use->stored_at.clear();
    if (!failed && !by_hash) use->witness = shard;
    // A user who may not send EVAL is left to get NOSCRIPT, and to load the script again.
    if (eval_denied) use->is_brought = false;
  });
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
  send_to_shards(call, [&call](PartReplies parts, resp::Writer& reply) {
    const std::vector<std::string> answers = from_live_shards(parts);
    if (write_first_error(answers, false, reply)) return;
    const Client::FanOut& fan_out = *call.client.fan_out;
    ScriptCache::Use* const use = call.parts.scripts.add(call.client.login->user, call[2]);
    if ((use == nullptr || !fan_out.left.empty()) && write_first_error(parts, false, reply)) return;
    if (use != nullptr && answers.size() != parts.size()) {
      call.parts.scripts.note_sent(*use);
      use->witness = fan_out.shards[std::ranges::find_if_not(parts, is_down_or_full) - parts.begin()];
    }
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
      reply.integer(everywhere[i] || (somewhere[i] && use != nullptr && use->is_brought) ? 1 : 0);
    }
  });
}

void write_changed(PartReplies parts, resp::Writer& reply) {
  if (!write_first_error(parts, true, reply)) reply.raw(parts.front());
}

void change_everywhere(Call& call) { send_to_shards(call, write_changed, Cover::kShardsAndHeirs); }

// Slots that move bring their shard's scripts, so a shard that gets some is flushed again.
void flush_scripts(Call& call) {
  std::unique_ptr<Client::FanOut>& fan_out = call.client.fan_out;
  if (!fan_out) {
    if (!call.await_rights(call.command)) return;
    fan_out = std::make_unique<Client::FanOut>();
    fan_out->began_at = call.now;
    // A flush that the nodes will deny must not hold up other users' scripts.
    if (!call.denial_of(call.command)) fan_out->script_flush = call.parts.scripts.begin_flush();
  }
  // No copy begins amid a flush, so only the first pass can have to wait.
  if (!fan_out->script_flush || !call.parts.scripts.is_copying())
    return send_to_shards(call, write_changed, Cover::kSlots);
  if (call.now < fan_out->began_at + call.parts.dialler.options.hold_time) return call.pause();
  fan_out.reset();
  call.fail("TRYAGAIN An earlier call of a script has yet to end, and could bring its script back");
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
  if (!script.as_eval.empty() && !transaction.copied_at &&
      !transaction.evaluated.contains(std::string(script.use->sha)))
    transaction.copied_at = call.parts.scripts.mark();
  if (script.use != nullptr && (!script.by_hash || !script.as_eval.empty()))
    transaction.evaluated.emplace(script.use->sha);
  if (script.given.empty() || !script.as_eval.empty()) return;
  if (!script.by_hash) {
    if (script.use == nullptr) transaction.scripts.try_emplace(commands::sha1_hex(script.given), false);
  } else if (script.given.size() == kShaSize &&
             !transaction.evaluated.contains(commands::lower(script.given))) {
    transaction.scripts.try_emplace(commands::lower(script.given), true);
  }
}

}  // namespace quorate::gateway
