#include "tools/admin/reshard_sizes.h"

#include <algorithm>
#include <mutex>
#include <stdexcept>

#include "client/fan_out.h"

namespace quorate::tools {

ReshardSizes::ReshardSizes(const Session& session)
    : copies_(session.status().at("replicas").get<std::size_t>() + 1) {
  const Json& nodes = session.status().at("nodes");
  std::mutex mutex;
  client::fan_out(nodes.size(), [&](std::size_t index) {
    const Json& node = nodes[index];
    const bool leads = node.at("role") == "primary";
    if (!leads && node.at("role") != "spare") return;
    std::optional<Sizes> sizes = leads ? Sizes::of_shard(client::parse_address(node.at("address")), session)
                                       : Sizes::fetch_unless_failed(node, session);
    if (!sizes) return;
    const std::lock_guard lock(mutex);
    if (leads) {
      shards_[node.at("shard")] = std::move(*sizes);
    } else if (!sizes->unmeasured.empty()) {
      unmeasured_spare_ = sizes->unmeasured;
    } else {
      spare_disks_.push_back(sizes->disk);
      if (sizes->maxmemory != 0 && (spare_maxmemory_ == 0 || sizes->maxmemory < spare_maxmemory_))
        spare_maxmemory_ = sizes->maxmemory;
    }
  });
  std::ranges::sort(spare_disks_, std::greater());
}

Weights ReshardSizes::weights() const {
  Weights weights(kSlotCount);
  for (const auto& [shard, sizes] : shards_) {
    for (const Sizes::OfSlot& slot : sizes.slots) weights.at(slot.slot) = slot.bytes;
  }
  return weights;
}

const Sizes& ReshardSizes::sizes_of(const Json& shard) const {
  const auto found = shards_.find(shard);
  if (found == shards_.end())
    throw client::RefusedError("shard " + shard.dump() + " has no primary; see quorate status");
  return found->second;
}

std::uint64_t ReshardSizes::bytes_of(const Json& move) const {
  return sizes_of(move.at("from")).bytes_in(slots_of(move.at("slots")));
}

std::map<unsigned, ReshardSizes::Outcome> ReshardSizes::outcomes(const Json& plan) const {
  std::map<unsigned, Outcome> outcomes;
  for (const auto& [shard, sizes] : shards_)
    outcomes[shard] = {.now = sizes.bytes(), .maxmemory = sizes.maxmemory, .disk = sizes.disk};
  // Which spares will be taken is not known, and one that is full must not bar every plan.
  const std::size_t needed = std::min(plan.at("form").size() * copies_, spare_disks_.size());
  if (needed < plan.at("form").size() * copies_ && !unmeasured_spare_.empty())
    throw std::runtime_error(unmeasured_spare_);
  for (const Json& shard : plan.at("form")) {
    outcomes[shard].maxmemory = spare_maxmemory_;
    if (needed > 0) outcomes[shard].disk = spare_disks_[needed - 1];
  }
  for (const Json& move : plan.at("moves")) {
    const std::uint64_t bytes = bytes_of(move);
    // A target that was not measured would seem to be empty and unlimited.
    if (!outcomes.contains(move.at("to"))) sizes_of(move.at("to"));
    outcomes[move.at("from")].lost += bytes;
    outcomes[move.at("to")].gained += bytes;
  }
  for (const auto& [shard, sizes] : shards_) {
    if (outcomes[shard].gained > 0 && !sizes.unmeasured.empty()) throw std::runtime_error(sizes.unmeasured);
  }
  return outcomes;
}

}  // namespace quorate::tools
