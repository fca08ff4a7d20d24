#include "serving/pipeline_order.h"

#include <algorithm>

namespace quorate::serving {

void PipelineOrder::add(const Refusal& refusal, std::uint64_t until) {
  if (refusal.slot) by_slot_[*refusal.slot] = {extend(until), refusal};
}

void PipelineOrder::add_keys(Slot slot, const replication::Footprint& keys, std::uint64_t position,
                             std::uint64_t until) {
  if (keys_until_.size() >= sweep_keys_at_) {
    absl::erase_if(keys_until_, [&](const auto& entry) { return entry.second <= position; });
    sweep_keys_at_ = 2 * keys_until_.size() + 1;
  }
  extend(until);
  if (!keys) return void(keys_until_[slot] = until);
  for (const std::uint64_t key : *keys) keys_until_[key] = until;
}

const Refusal* PipelineOrder::refusal_before(std::uint64_t position, Slot slot) const {
  const auto earlier = by_slot_.find(slot);
  return earlier != by_slot_.end() && position < earlier->second.until ? &earlier->second.refusal : nullptr;
}

bool PipelineOrder::follows_refused_key(std::uint64_t position, Slot slot,
                                        const replication::Footprint& keys) const {
  const auto refused = [&](std::uint64_t key) {
    const auto found = keys_until_.find(key);
    return found != keys_until_.end() && position < found->second;
  };
  return !keys || refused(slot) || std::ranges::any_of(*keys, refused);
}

}  // namespace quorate::serving
