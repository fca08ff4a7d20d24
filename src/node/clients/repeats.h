// No refusal may say that a request did not run, if an earlier attempt under its ONCE token may have. The
// Dispatcher asks here about each refusal, whether a check or the executor has made it.
#pragma once

#include "commands/executor.h"
#include "node/clients/connection.h"
#include "serving/service.h"

namespace quorate::node {

class Repeats {
 public:
  Repeats(commands::Executor& executor, const serving::Service& service)
      : executor_(executor), service_(service) {}

  // Call it just before the request runs or is refused, unless it is redirected. True if it is a ONCE that
  // may have run before, or the EXEC of a transaction to which one was offered.
  bool note(Connection& client, const commands::Prepared& request, Instant now) {
    return request.command != nullptr && request.command->group == commands::Group::kTransactions &&
           examine(client, request, now);
  }
  // For such a request that the executor has answered at `mark`. It turns a refusal into INDOUBT.
  void mend_reply(Connection& client, const commands::Prepared& request, std::size_t mark) const;

 private:
  bool examine(Connection& client, const commands::Prepared& request, Instant now);
  bool may_lack_tokens(const Connection& client, Slot slot, Instant now) const;

  commands::Executor& executor_;
  const serving::Service& service_;
};

}  // namespace quorate::node
