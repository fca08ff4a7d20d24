#include "serving/pipeline_order.h"

#include <algorithm>

namespace quorate::serving {

void PipelineOrder::add(const Refusal& refusal, std::uint64_t until) {
  (refusal.slot ? by_slot_[*refusal.slot] : of_all_slots_) = {extend(until), refusal};
}

void PipelineOrder::add_keys(std::optional<Slot> slot, const replication::Footprint& keys,
                             std::uint64_t position, std::uint64_t until) {
  if (keys_until_.size() >= sweep_keys_at_) {
    absl::erase_if(keys_until_, [&](const auto& entry) { return entry.second <= position; });
    sweep_keys_at_ = 2 * keys_until_.size() + 1;
  }
  extend(until);
  if (!slot) return void(all_keys_until_ = until);
  if (!keys) return void(keys_until_[*slot] = until);
  for (const std::uint64_t key : *keys) keys_until_[key] = until;
}

const Refusal* PipelineOrder::refusal_before(std::uint64_t position, std::optional<Slot> slot) const {
  const auto earlier = slot ? by_slot_.find(*slot) : by_slot_.end();
  const Refusal* const own =
      earlier != by_slot_.end() && position < earlier->second.until ? &earlier->second.refusal : nullptr;
  // Some requests may overtake an OOM, so the other refusal is the stricter one.
  const bool own_decides = own != nullptr && own->reason != resp::Reason::kOutOfMemory;
  return position < of_all_slots_.until && !own_decides ? &of_all_slots_.refusal : own;
}

// The order of the table differs between runs, so the lowest slot is chosen.
const Refusal* PipelineOrder::refusal_that_counts(std::uint64_t position, std::optional<Slot> slot,
                                                  absl::FunctionRef<bool(const Refusal&)> counts) const {
  const Refusal* found = nullptr;
  const auto consider = [&](const Earlier& earlier) {
    if (position < earlier.until && (found == nullptr || earlier.refusal.slot < found->slot) &&
        counts(earlier.refusal))
      found = &earlier.refusal;
  };
  if (!slot) {
    for (const auto& [each, earlier] : by_slot_) consider(earlier);
  } else if (const auto own = by_slot_.find(*slot); own != by_slot_.end()) {
    consider(own->second);
  }
  if (found == nullptr) consider(of_all_slots_);
  return found;
}

bool PipelineOrder::follows_refused_key(std::uint64_t position, Slot slot,
                                        const replication::Footprint& keys) const {
  const auto refused = [&](std::uint64_t key) {
    const auto found = keys_until_.find(key);
    return found != keys_until_.end() && position < found->second;
  };
  return !keys || position < all_keys_until_ || refused(slot) || std::ranges::any_of(*keys, refused);
}

}  // namespace quorate::serving
