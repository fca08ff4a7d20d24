#include "gateway/forwarding/client_order.h"

#include "base/testing.h"
#include "gateway/forwarding/formers.h"

namespace quorate::gateway {
namespace {

constexpr std::size_t kLargestKeptTable = 127;  // Abseil's clear() frees a larger one.

}  // namespace

std::vector<std::string_view> PendingCancels::due_before(Slot slot, ShardIndex shard,
                                                         const ShardMap& map) const {
  std::vector<std::string_view> due;
  for (const auto& [target, tag] : tags_) {
    const bool covered = slot == kNoSlot && target < kSlotCount && map.owner(target) == shard;
    if (covered || target == slot || target == sessions::Tag::for_shard(map[shard].id)) due.push_back(tag);
  }
  return due;
}

void PendingCancels::erase(Slot slot, const Shard& shard) {
  tags_.erase(slot);
  tags_.erase(sessions::Tag::for_shard(shard.id));
}

std::vector<Slot> PendingCancels::targets() const {
  std::vector<Slot> targets;
  for (auto next = tags_.begin(); next != tags_.end(); next = tags_.upper_bound(next->first))
    targets.push_back(next->first);
  return targets;
}

ClientOrder::ClientOrder() = default;
ClientOrder::~ClientOrder() = default;

void ClientOrder::append(Request& request) {
  const Slot slot = request.command().slot;
  const bool first =
      first_chain_end_ != nullptr ? first_chain_end_->command().slot == slot : chain_ends_.empty();
  request.earlier = std::exchange(first ? first_chain_end_ : chain_ends_[slot], &request);
  if (request.earlier != nullptr) request.earlier->later = &request;
}

void ClientOrder::remove(const Request& request) {
  if (request.earlier != nullptr) request.earlier->later = request.later;
  if (request.later != nullptr) {
    request.later->earlier = request.earlier;
  } else if (&request == first_chain_end_) {
    first_chain_end_ = request.earlier;
  } else if (request.earlier != nullptr) {
    chain_ends_[request.command().slot] = request.earlier;
  } else if (chain_ends_.size() == 1 && chain_ends_.capacity() <= kLargestKeptTable) {
    chain_ends_.clear();  // Unlike erase(), this leaves no tombstones to be swept.
  } else {
    chain_ends_.erase(request.command().slot);
  }
}

void ClientOrder::trim() {
  if (chain_ends_.empty()) chain_ends_.rehash(0);
}

void ClientOrder::take_turn(std::uint64_t ticket, std::uint64_t link, std::uint64_t publisher) {
  if (turn_.publisher == 0) {
    turn_.publisher = publisher;
    publishes_on_ = link;
  }
  turn_.number = 2 * ticket + (turn_.may_overtake() || link != publishes_on_ ? 1 : 0);
}

ClientOrder::Summary ClientOrder::summary(const ShardMap& map) const {
  Summary summary{{}, turn_, recoveries_ == map.recoveries() ? trail_ : "", map.recoveries() - map.era()};
  for (const auto& [target, tag] : cancels.tags_) summary.cancels.push_back(tag);
  return summary;
}

void ClientOrder::inherit(const ShardMap& map, const Summary& summary, bool same_cluster) {
  for (const std::string& tag : summary.cancels) {
    if (tag.size() == sessions::Tag::kSize && !QUORATE_BROKEN("N7_handover"))
      cancels.add(sessions::Tag::decode(tag.data()));
  }
  turn_ = summary.turn;
  recoveries_ = map.recoveries();
  if (same_cluster && recoveries_ - map.era() <= summary.latest_recovery) trail_ = summary.trail;
}

void ClientOrder::keep_trail(std::uint64_t recoveries) {
  if (std::exchange(recoveries_, recoveries) != recoveries || trail_.empty())
    trail_ = encoded(messaging::Trail());
}

void ClientOrder::extend_trail(std::string_view of_reply) {
  messaging::Trail trail = decoded<messaging::Trail>(trail_).value_or(messaging::Trail());
  trail.extend(decoded<messaging::Trail>(of_reply).value_or(messaging::Trail()));
  trail_ = encoded(trail);
}

}  // namespace quorate::gateway
