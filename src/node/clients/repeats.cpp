#include "node/clients/repeats.h"

#include "commands/once.h"
#include "commands/parts.h"
#include "keyspace/strings.h"
#include "resp/errors.h"
#include "sessions/tag.h"

namespace quorate::node {

bool Repeats::examine(Connection& client, const commands::Prepared& request, Instant now) {
  if (request.fault != commands::Prepared::Fault::kNone || !client.authenticated) return false;
  if (commands::is_once(*request.command)) {
    const bool may_repeat =
        executor_.permits(client, request) &&
        (commands::used_token(executor_.parts(), *request.slot, request.args) != nullptr ||
         may_lack_tokens(client, *request.slot, now));
    if (client.in_multi) client.transaction->may_repeat |= may_repeat;
    return may_repeat;
  }
  if (!client.in_multi || !request.command->has(commands::kRunsTransaction)) return false;
  const commands::Transaction& transaction = *client.transaction;
  return transaction.may_repeat || (transaction.has_once && !transaction.rejected &&
                                    (commands::has_used_token(executor_.parts(), transaction) ||
                                     may_lack_tokens(client, *transaction.slot, now)));
}

// Only a primary that is sure of its role has all the tokens. A gateway goes on to look for that primary.
bool Repeats::may_lack_tokens(const Connection& client, Slot slot, Instant now) const {
  const replication::Gate gate = service_.gate({.slot = slot}, now);
  return !client.gateway && (gate == replication::Gate::kNotMine || gate == replication::Gate::kWait);
}

void Repeats::mend_reply(Connection& client, const commands::Prepared& request, std::size_t mark) const {
  resp::Buffer& out = client.out();
  // A gateway passes on only the reply that follows a final header.
  if (request.tag != nullptr) {
    const std::string_view header = out.view().substr(mark, sessions::kFinalReply.size());
    if (header != sessions::kFinalReply && header != sessions::kFinalReplyAfterMessages) return;
    mark += header.size();
  }
  const std::string_view reply = out.view().substr(mark);
  if (!reply.starts_with('-')) return;
  const std::string_view error = reply.substr(0, reply.find('\n') + 1);
  const resp::Reason reason = resp::reason_of(error);
  if (!resp::invites_repeat(reason) && !resp::is_kind_of(reason, resp::Reason::kAborted)) return;
  if (commands::is_once(*request.command)) {
    const keyspace::Item* const token = commands::used_token(executor_.parts(), *request.slot, request.args);
    const bool is_first_reply = token != nullptr && commands::is_once_token(*token) &&
                                keyspace::string_value(*token).ends_with(error);
    if (is_first_reply) return;
  }
  const std::string_view text = error.substr(1, error.size() - 3);
  out.replace(mark + 1, text.size(), resp::refused_repeat(resp::root_error(text)).text);
  client.doubted |= !client.gateway;
}

}  // namespace quorate::node
