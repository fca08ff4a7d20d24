// When each key was last given something for a blocking pop.
//
// TCP does not tell a client that has left from one that has only closed its sending side. The first must not
// be given an element that came after its close, and the second is owed every reply that needs no wait. One
// rule serves both: such a pop runs unless another client has added to its keys since it reached this
// machine.
#pragma once

#include <cstdint>
#include <vector>

#include "commands/executor.h"
#include "node/clients/connection.h"

namespace quorate::node {

class Supplies {
 public:
  explicit Supplies(commands::Executor& executor) : executor_(executor) {}

  void note_write(const Connection& client, const commands::Prepared& request) {
    if (may_supply(request)) note_keys(client, *request.command);
  }
  // Keys may have come from another node.
  void note_any(Instant now) { any_at_ = now; }

  bool may_pop_for_nobody(const Connection& client, const commands::Prepared& request) const;

 private:
  // Keys that share a place only make each other seem newer.
  static constexpr std::size_t kPlaces = 8192;

  struct Supply {
    std::uint64_t supplier = 0;  // The client that added last,
    Instant at;
    Instant by_others_at;             // and when any other did.
    std::uint64_t untouched_key = 0;  // The hash of the key that it added to, until the next write.
  };

  static bool may_supply(const commands::Prepared& request) {
    using enum commands::Group;
    const commands::Group group = request.command != nullptr ? request.command->group : kString;
    return group != kString && group != kHash && group != kSet;
  }
  void note_keys(const Connection& client, const commands::Command& command);

  commands::Executor& executor_;
  std::vector<Supply> supplies_{kPlaces};
  Instant any_at_;
};

}  // namespace quorate::node
