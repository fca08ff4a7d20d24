// As at a node, the requests for a slot that lie behind an OOM get it too, so that a retry keeps their order.
#include <absl/container/flat_hash_set.h>

#include "gateway/clients/clients.h"
#include "gateway/forwarding/errors.h"
#include "resp/errors.h"

namespace quorate::gateway {
namespace {

struct Reach {
  std::vector<std::string_view> keys;
  bool any_key = true;
  bool adds_nothing = false;
};

Reach reach_of(const commands::Table& table, const Command& request) {
  std::vector<std::string_view> args;
  std::string_view rest = request.arguments;
  for (resp::Token token; resp::read_token(rest, token) == resp::ReadStatus::kComplete;)
    args.push_back(token.text);
  const commands::Command* const command = args.empty() ? nullptr : table.find(args);
  if (command == nullptr || request.blocks() || !command->accepts(args.size()) ||
      command->has(commands::kRunsOthers | commands::kReadsOtherKeys))
    return {};
  Reach reach{.any_key = false, .adds_nothing = command->only_reads_or_deletes()};
  table.for_each_key(*command, args, [&](std::string_view key) { reach.keys.push_back(key); });
  return reach;
}

}  // namespace

void Client::on_no_room(const Request& write, std::string_view reply) {
  const std::string_view error = resp::root_error(error_text(reply));
  absl::flat_hash_set<std::string_view> refused_keys;
  const auto is_refused = [&](std::string_view key) { return refused_keys.contains(key); };
  bool any_key = false;
  const auto note_refused = [&](const Reach& reach) {
    refused_keys.insert(reach.keys.begin(), reach.keys.end());
    any_key |= reach.any_key;
  };
  note_refused(reach_of(clients.parts().table, write.command()));
  for (Request* behind = write.later; behind != nullptr; behind = behind->later) {
    const Reach reach = reach_of(clients.parts().table, behind->command());
    if (reach.adds_nothing && !any_key && std::ranges::none_of(reach.keys, is_refused)) continue;
    behind->trouble.last_word = std::make_unique<resp::Refusal>(as_worded(resp::reason_of(error), error));
    if (Sent* const sent = behind->sent()) sent->overtaken = true;
    note_refused(reach);
  }
}

}  // namespace quorate::gateway
