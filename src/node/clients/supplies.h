// When each key last came to have something for a blocking pop.
//
// TCP does not tell a client that has left from one that has only closed its sending side. The first must not
// be given an element that came after its close, and the second is owed every reply that needs no wait. One
// rule serves both: such a pop runs unless it would have had to wait when it reached this machine.
#pragma once

#include <cstdint>
#include <vector>

#include "commands/executor.h"
#include "node/clients/connection.h"

namespace quorate::node {

class Supplies {
 public:
  explicit Supplies(commands::Executor& executor) : executor_(executor) {}

  // Call it before a request runs, and give the result to note_write() if the request has written.
  std::size_t keys_beside(const commands::Prepared& request) const {
    return may_supply(request) && request.slot ? keys_in(*request.slot) : 0;
  }
  void note_write(const Connection& client, const commands::Prepared& request, std::size_t keys_before) {
    if (may_supply(request)) note_keys(client, request, keys_before);
  }
  // Keys may have come from another node.
  void note_any(Instant now) { any_at_ = now; }

  bool may_pop_for_nobody(const Connection& client, const commands::Prepared& request) const;

 private:
  // Keys that share a place only make each other seem newer.
  static constexpr std::size_t kPlaces = 8192;

  struct Supply {
    Instant at;
    std::uint64_t last_key = 0;  // The hash of the last that was written, and by which client.
    std::uint64_t last_writer = 0;
  };

  static bool may_supply(const commands::Prepared& request) {
    return request.command != nullptr && request.command->group != commands::Group::kString;
  }
  std::size_t keys_in(Slot slot) const;
  void note_keys(const Connection& client, const commands::Prepared& request, std::size_t keys_before);

  commands::Executor& executor_;
  std::vector<Supply> supplies_{kPlaces};
  Instant any_at_;
};

}  // namespace quorate::node
