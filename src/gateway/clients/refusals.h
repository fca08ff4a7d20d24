// As at a node, the requests for a slot that had arrived when one of them was refused get the same error, so
// that a retry keeps their order (N7). Reads and deletions of other keys go on. A flush, or a script with no
// key, counts as a request for every slot.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <string_view>

#include "commands/table.h"
#include "gateway/forwarding/request.h"

namespace quorate::gateway {

// Of one client. Positions are those of its input, and `position` is that of the next request to be read.
class Refusals {
 public:
  explicit Refusals(const commands::Table& table) : table_(table) {}

  // Refuses the rest of the request's chain, and keeps the refusal for the input before `arrived`.
  void add(const Request& refused, std::string_view error, std::uint64_t position, std::uint64_t arrived);
  // The same for a script or transaction that was refused before it became a request.
  void add(Slot slot, std::string_view error, std::uint64_t position, std::uint64_t arrived) {
    note(slot, error, position, arrived).any_key = true;
  }
  // Gives a last word to a request that is about to be submitted, if it lies behind a refusal.
  void judge(Request& request, std::uint64_t position);
  bool ends_by(std::uint64_t position) const { return position >= latest_until_; }

 private:
  struct Refusal {
    std::uint64_t until = 0;
    resp::Refusal error;
    absl::flat_hash_set<std::size_t> keys;  // The hashes of those that refused requests name.
    bool any_key = false;                   // A refused request may touch keys that it does not name.
  };

  Refusal& note(Slot number, std::string_view error, std::uint64_t position, std::uint64_t arrived);
  void refuse_if_dependent(Request& request, Refusal& slot) const;

  const commands::Table& table_;
  absl::flat_hash_map<Slot, Refusal> slots_;
  std::uint64_t latest_until_ = 0;
  std::uint64_t sweep_at_ = 0;
};

}  // namespace quorate::gateway
