#include "keyspace/mirror.h"

#include <ranges>

#include "base/check.h"
#include "base/testing.h"
#include "keyspace/foreign_entries.h"

namespace quorate::standby {
namespace {

constexpr std::size_t kMostStagedSlots = 1024;

}  // namespace

Mirror::Mirror(keyspace::Keyspace& data, Side own, SlotSet slots, Limits limits)
    : data_(data),
      own_(own),
      slots_(std::move(slots)),
      limits_(limits),
      most_staged_slots_(kMostStagedSlots) {
  cursors_.take(keyspace::cursors_in(data.store()), slots_);
  // A recovery may have given the shard slots of which its copy has an old cursor, and no keys.
  const SlotSet behind = data.pairings().where(std::mem_fn(&Pairing::behind), slots_);
  unasked_ = (cursors_.where(std::logical_not(), slots_) | behind) -
             data.pairings().where(std::mem_fn(&Pairing::halted));
}

std::vector<feed::Part> Mirror::places() const {
  std::vector<feed::Part> parts;
  for (const auto& [some, cursor] :
       cursors_.of(slots_ - unasked_ - data_.pairings().where(std::mem_fn(&Pairing::halted)))) {
    if (cursor) parts.push_back({some, cursor});
  }
  return parts;
}

Mirror::Taken Mirror::take(const feed::Batch& batch, const Address& sender) {
  if (data_.pairings().where(std::mem_fn(&Pairing::is_standby), batch.slots) != batch.slots &&
      !QUORATE_BROKEN("B2_role"))
    return Taken::kWell;
  if (!(batch.slots & staged_.slots).empty()) return stage(batch, sender);
  std::string entries;
  for (const feed::Run& run : batch.runs) entries += run.entries;
  return apply(batch, entries, !(batch.slots & unemptied_).empty(), sender);
}

Mirror::Taken Mirror::stage(const feed::Batch& batch, const Address& sender) {
  for (const feed::Run& run : batch.runs) staged_.entries += run.entries;
  if (!batch.cursor) {
    if (staged_.slots.size() == 1) {
      if (staged_.entries.size() <= std::min(limits_.most_bytes_of_one_slot, room_)) return Taken::kWell;
      oversized_ = oversized_ | staged_.slots;
      resting_ = resting_ | staged_.slots;
      return Taken::kSlotTooLarge;
    }
    if (staged_.entries.size() <= std::min(limits_.most_bytes, room_)) return Taken::kWell;
    most_staged_slots_ = staged_.slots.size() / 2;
    return Taken::kTooLarge;
  }
  const Staged whole = std::exchange(staged_, {});
  oversized_ = oversized_ - whole.slots;
  resting_ = resting_ - whole.slots;  // Its end may come before the caller has cut it off.
  if (const SlotSet kept = not_to_replace(whole.slots | unasked_, batch.cursor->lineage());
      !(kept & whole.slots).empty() && !QUORATE_BROKEN("B9_halt")) {
    halting_ = kept;
    return Taken::kWell;
  }
  if (whole.entries.size() < std::min(limits_.usual_bytes, room_) / 2)
    most_staged_slots_ = std::min(2 * most_staged_slots_, kMostStagedSlots);
  return apply(batch, whole.entries, true, sender);
}

// B9: a source that has been recovered may lack writes that these slots have confirmed.
SlotSet Mirror::not_to_replace(const SlotSet& slots, feed::Lineage copied) const {
  const SlotSet of_another =
      cursors_.where([&](const auto& cursor) { return !cursor || cursor->lineage() != copied; }, slots);
  return data_.pairings().where(
      [&](const Pairing& slot) {
        return !slot.is_partial() && slot.data != Pairing::Data::kEmptied && slot.accepted != copied;
      },
      of_another);
}

Mirror::Taken Mirror::apply(const feed::Batch& batch, std::string_view entries, bool replaces,
                            const Address& sender) {
  // The feed goes on after the copy that was refused, until the halt ends this Mirror.
  if (!halting_.empty()) return Taken::kWell;
  if (!keyspace::apply_foreign(data_, batch.slots, entries, replaces, group_)) return Taken::kUnreadable;
  unemptied_ = unemptied_ - batch.slots;
  if (!batch.cursor) return Taken::kWell;
  for (const auto& [some, before] : cursors_.of(batch.slots))
    advanced_ |=
        !before || before->place != batch.cursor->place || before->lineage() != batch.cursor->lineage();
  caught_up_ = caught_up_ | data_.pairings().where(std::mem_fn(&Pairing::behind), batch.slots);
  advanced_ |= !caught_up_.empty();
  cursors_.set(batch.slots, batch.cursor);
  owed_.push_back({sender, {own_, batch.slots, *batch.cursor}});
  return Taken::kWell;
}

bool Mirror::lost(const SlotSet& slots) {
  const bool were_followed = !(slots - unemptied_ - staged_.slots).empty();
  unasked_ = unasked_ | (slots - resting_);
  unemptied_ = unemptied_ - slots;
  if ((staged_.slots & slots).empty()) return were_followed;
  Staged rest{staged_.slots - slots};
  for (std::string_view all = staged_.entries; const std::optional<Entry> entry = take_entry(all);) {
    if (!rest.slots.empty() && !slots.contains(entry->slot)) rest.entries += entry->whole;
  }
  std::swap(staged_, rest);
  return were_followed;
}

// The later half of the slots may be another shard's.
void Mirror::put_off(const SlotSet& slots) {
  const auto [first, last] = slots.ranges().front();
  stage_from_ = ((first + last) / 2 + 1) % kSlotCount;
  lost(slots);
}

std::vector<SlotSet> Mirror::begin_copies() {
  std::vector<SlotSet> copies;
  const SlotSet first = QUORATE_BROKEN("B3_staged")
                            ? unasked_
                            : data_.pairings().where(std::mem_fn(&Pairing::is_partial), unasked_);
  if (!first.empty()) {
    copies.push_back(first);
    unemptied_ = unemptied_ | first;
    unasked_ = unasked_ - first;
  }
  if (staged_.slots.empty() && !unasked_.empty()) {
    copies.push_back(staged_.slots = next_to_stage());
    unasked_ = unasked_ - staged_.slots;
  }
  return copies;
}

SlotSet Mirror::next_to_stage() const {
  const std::size_t key_bytes = keyspace::Keyspace::used_bytes() / (data_.counts().keys + 1);
  const SlotSet ahead = unasked_ & SlotSet(stage_from_, kSlotCount - 1);
  const auto [first, limit] = (ahead.empty() ? unasked_ : ahead).ranges().front();
  Slot last = first;
  for (std::size_t keys = data_.count(first); last < limit && last + 1U < first + most_staged_slots_;
       ++last) {
    if ((keys += data_.count(last + 1)) * key_bytes > limits_.usual_bytes) break;
  }
  return {first, last};
}

// B2: the changes and their cursors are one group.
std::string_view Mirror::close_group(const SlotSet& incoming) {
  const bool puts_off = QUORATE_BROKEN("B2_atomic") && group_ != kGroupOpening;
  if (!puts_off && (std::exchange(advanced_, false) || !halting_.empty())) {
    const std::size_t applied = group_.size();
    describe_tables(incoming);
    QUORATE_CHECK(data_.apply(std::string_view(group_).substr(applied)));
  }
  return group_ == kGroupOpening ? std::string_view() : group_.append(kGroupClosing);
}

void Mirror::describe_tables(const SlotSet& incoming) {
  Cursors stored = cursors_;
  if (!incoming.empty()) stored.take(keyspace::cursors_in(data_.store()), incoming - slots_);
  keyspace::describe(stored, group_);
  Pairings pairings = data_.pairings();
  pairings.change(cursors_.where([](const auto& cursor) { return cursor.has_value(); }),
                  [](Pairing& slot) { slot.data = Pairing::Data::kPlaced; });
  pairings.change(std::exchange(caught_up_, {}), [](Pairing& slot) { slot.behind = false; });
  pairings.change(halting_, [](Pairing& slot) { slot.halted = true; });
  if (pairings != data_.pairings()) keyspace::describe(pairings, group_);
}

void Mirror::written(Offset end) {
  for (Owed& owed : std::views::reverse(owed_)) {
    if (owed.after) break;
    owed.after = end;
  }
  group_ = kGroupOpening;
  if (group_.capacity() > limits_.usual_bytes) group_.shrink_to_fit();
}

std::optional<Mirror::Owed> Mirror::next_receipt(Offset committed) {
  if (owed_.empty() || !owed_.front().after) return std::nullopt;
  if (*owed_.front().after > committed && !QUORATE_BROKEN("B4_committed")) return std::nullopt;
  Owed owed = std::move(owed_.front());
  owed_.pop_front();
  return owed;
}

}  // namespace quorate::standby
