#include "node/standby/receipts.h"

namespace quorate::standby {
namespace {

constexpr std::size_t kMostDeparted = 64;

}  // namespace

void Receipts::follow(const SlotSet& owned, Offset committed, feed::Millis now) {
  if (owned != owned_) {
    const SlotSet left = owned_ - owned;
    elsewhere_.set(left, 0);
    if (least(left) < committed_) departed_.push_back({left, committed_, now});
    for (; departed_.size() > kMostDeparted; departed_.pop_front())
      departed_[1].slots = departed_[1].slots | departed_[0].slots;
    owned_reach_ = least(owned_ = owned);
  }
  committed_ = std::max(committed_, committed);
}

void Receipts::note(const SlotSet& slots, const feed::Cursor& cursor) {
  reach(slots, {cursor.place.position.offset, cursor.through});
}

SlotSet Receipts::departed() const {
  SlotSet slots;
  for (const Departed& each : departed_) slots = slots | each.slots;
  return slots - owned_;
}

// That shard may have had the slots before this one did, with a clock that is ahead. But its feed raises the
// time only for a reader that has caught up, so the time must be seen to rise as well.
void Receipts::note_elsewhere(const SlotSet& slots, feed::Millis through) {
  SlotSet passed =
      elsewhere_.where([&](feed::Millis before) { return before != 0 && before < through; }, slots - owned_);
  elsewhere_.set(slots, through);
  Offset end;
  for (const Departed& each : departed_) {
    if (through <= each.left_at) passed = passed - each.slots;
    end = std::max(end, each.end);
  }
  reach(passed, {end, through});
}

void Receipts::reach(const SlotSet& slots, Reach reach) {
  for (const auto& [some, before] : reached_.of(slots))
    reached_.set(some, {std::max(before.offset, reach.offset), reach.through});
  std::erase_if(departed_, [&](const Departed& each) { return least(each.slots) >= each.end; });
  owned_reach_ = least(owned_);
}

bool Receipts::cover(Offset first, Offset last) const {
  return last <= owned_reach_ && last <= committed_ && !was_replaced(first) &&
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
