// For a command that needs a call which may block.
#pragma once

#include "net/errands.h"
#include "node/commands/families.h"

namespace quorate::node {

// The client waits until `work` has run as an errand. `write` then gets the reply and a future of the result.
template <typename Work, typename Write>
void answer_after_errand(commands::Call& call, Work work, Write write) {
  if (!call.may_block) return call.fail("ERR This command must be sent by itself");
  const auto result = std::make_shared<std::future<std::invoke_result_t<Work>>>();
  families_of(call).live.errands.run(std::move(work), [result](auto ended) { *result = std::move(ended); });
  answer_when(call, [result, write](resp::Writer& reply, Instant) -> std::optional<Instant> {
    if (!result->valid()) return kNever;
    write(reply, std::move(*result));
    return std::nullopt;
  });
}

}  // namespace quorate::node
