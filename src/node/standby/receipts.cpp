#include "node/standby/receipts.h"

namespace quorate::standby {
namespace {

constexpr std::size_t kMostDeparted = 64;

}  // namespace

void Receipts::follow(const SlotSet& owned, Offset committed) {
  if (owned != owned_) {
    if (SlotSet left = owned_ - owned; least(left) < committed_)
      departed_.push_back({std::move(left), committed_});
    for (; departed_.size() > kMostDeparted; departed_.pop_front()) forgotten_ = departed_.front().end;
    owned_reach_ = least(owned_ = owned);
  }
  committed_ = std::max(committed_, committed);
}

void Receipts::note(const SlotSet& slots, const feed::Cursor& cursor) {
  for (const auto& [some, before] : reached_.of(slots))
    reached_.set(some, {std::max(before.offset, cursor.place.position.offset), cursor.through});
  std::erase_if(departed_, [&](const Departed& each) { return least(each.slots) >= each.end; });
  owned_reach_ = least(owned_);
}

bool Receipts::cover(Offset first, Offset last) const {
  return last <= owned_reach_ && last <= committed_ && first > forgotten_ &&
         std::ranges::all_of(departed_, [&](const Departed& each) {
           return each.end < first || least(each.slots) >= std::min(last, each.end);
         });
}

SlotSet Receipts::reaching(Offset offset) const {
  return reached_.where([&](const Reach& reach) { return reach.offset >= offset; });
}

feed::Millis Receipts::through(const SlotSet& slots) const {
  feed::Millis time = INT64_MAX;
  for (const auto& row : reached_.of(slots)) time = std::min(time, row.value.through);
  return time;
}

Offset Receipts::least(const SlotSet& slots) const {
  Offset offset{UINT64_MAX};
  for (const auto& row : reached_.of(slots)) offset = std::min(offset, row.value.offset);
  return offset;
}

}  // namespace quorate::standby
