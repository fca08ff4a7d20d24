// Scripts and functions. Each shard has its own, so what manages them goes to every shard.
#include <algorithm>

#include "gateway/clients/call.h"
#include "resp/errors.h"

namespace quorate::gateway {
namespace {

using PartReplies = std::span<const std::string>;

void run_script(Call& call) {
  // With no key to order it by, it keeps its place among all of the client's commands.
  if (call.slot == kNoSlot && !call.await_quiet()) return;
  if (call.slot == kNoSlot) call.run_alone();
  std::vector<std::string_view> rewritten;
  const Args args = script_arguments(call, rewritten);
  call.send(rewritten.empty() ? call.request() : call.request(args));
}

// A shard that is down must not keep clients from running scripts on the others. Once it is back it answers
// NOSCRIPT, and they load the script again.
std::vector<std::string> from_live_shards(PartReplies parts) {
  std::vector<std::string> answers;
  std::ranges::copy_if(parts, std::back_inserter(answers), [](const std::string& part) {
    return !part.starts_with('-') || !(resp::worth_retrying(part) || part.starts_with("-INDOUBT"));
  });
  return answers.empty() ? std::vector{parts.front()} : answers;
}

void load(Call& call) {
  send_to_shards(call, [](PartReplies parts, resp::Writer& reply) {
    const std::vector<std::string> answers = from_live_shards(parts);
    if (!write_first_error(answers, false, reply)) reply.raw(answers.front());
  });
}

void exists(Call& call) {
  send_to_shards(call, [count = call.size() - 2](PartReplies parts, resp::Writer& reply) {
    const std::vector<std::string> answers = from_live_shards(parts);
    if (write_first_error(answers, false, reply)) return;
    std::vector<bool> everywhere(count, true);
    for (std::string_view answer : answers) {
      resp::Token token;
      resp::read_token(answer, token);
      for (auto&& each : everywhere) {
        resp::read_token(answer, token);
        each = each && token.integer != 0;
      }
    }
    reply.array(count);
    for (const bool each : everywhere) reply.integer(each ? 1 : 0);
  });
}

void change_everywhere(Call& call) {
  send_to_shards(call, [](PartReplies parts, resp::Writer& reply) {
    if (!write_first_error(parts, true, reply)) reply.raw(parts.front());
  });
}

void flush(Call& call) {
  call.parts.scripts.clear();
  change_everywhere(call);
}

constexpr std::uint8_t kBarrier = Rule::kAfterOthers | Rule::kAlone;
constexpr Rule kRules[] = {
    {"eval", run_script, Rule::kQueueable},
    {"eval_ro", run_script, Rule::kQueueable},
    {"evalsha", run_script, Rule::kQueueable},
    {"evalsha_ro", run_script, Rule::kQueueable},
    {"fcall", run_script, Rule::kQueueable},
    {"fcall_ro", run_script, Rule::kQueueable},
    {"once", run_script, Rule::kQueueable},
    {"script|load", load, kBarrier},
    {"script|exists", exists, kBarrier},
    {"script|flush", flush, kBarrier},
    {"function|load", change_everywhere, kBarrier},
    {"function|delete", change_everywhere, kBarrier},
    {"function|flush", change_everywhere, kBarrier},
    {"function|restore", change_everywhere, kBarrier},
};

}  // namespace

Rules script_rules() { return kRules; }

Args script_arguments(Call& call, std::vector<std::string_view>& rewritten) {
  const std::size_t at = call.command.keys.inner_at;  // ONCE has a command inside it.
  const Args inner = call.args.subspan(at);
  const commands::Command* const command = at == 0 ? &call.command : call.parts.table.find(inner);
  if (command == nullptr || !command->name.starts_with("eval") || !command->accepts(inner.size()))
    return call.args;
  // A ONCE that is a repeat runs nothing, so it does not count as having brought the script to its shard.
  const ShardIndex shard = at == 0 ? call.shard() : kNoShard;
  const std::string& user = call.client.login->user;
  if (!command->name.starts_with("evalsha")) {
    call.parts.scripts.note_eval(user, inner[1], shard);
    return call.args;
  }
  const std::string* const body = call.parts.scripts.missing_on(user, inner[1], call.shard(), at == 0);
  if (body == nullptr) return call.args;
  rewritten.assign(call.args.begin(), call.args.end());
  rewritten[at] = command->name.ends_with("_ro") ? "EVAL_RO" : "EVAL";
  rewritten[at + 1] = *body;
  return rewritten;
}

}  // namespace quorate::gateway
