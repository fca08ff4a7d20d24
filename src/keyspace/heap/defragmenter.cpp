#include "keyspace/heap/defragmenter.h"

#include <absl/container/inlined_vector.h>

namespace quorate::keyspace {
namespace {

constexpr Duration kRest = 1s;
constexpr Duration kTryAgainAfter = 30s;
constexpr std::size_t kChunksPerStep = 32;

constexpr unsigned kMaxPasses = 4;
constexpr unsigned kPassesInAHurry = 1;
constexpr std::size_t kLeastWaste = 1 << 20;

std::size_t tolerated_waste() { return std::max(kLeastWaste, heap.used_bytes() / 128); }

// A walk costs the same whatever it gains, so it takes a tenth of the time only when much is wasted.
Duration pause() { return heap.wasted_bytes() > heap.used_bytes() / 8 ? 1ms : 8ms; }

}  // namespace

Instant Defragmenter::step(Instant now, bool hurry) {
  hurry_ = hurry;
  // A snapshot may have kept the last campaign from an object.
  if (hurry && phase_ == Phase::kResting && now >= due_ + kTryAgainAfter) least_waste_ = 0;
  if (phase_ == Phase::kResting && !worth_starting()) return kNever;
  if (now < due_ && !hurry) return due_;
  switch (phase_) {
    case Phase::kResting:
      campaign_ = campaign_ % UINT8_MAX + 1;
      passes_ = 0;
      start_pass();
      break;
    case Phase::kChoosing:
      choose();
      break;
    case Phase::kMoving:
      move();
      break;
    case Phase::kFinishing:
      finish();
      break;
    case Phase::kReleasing:
      release();
      break;
  }
  if (hurry) return due_ = now;
  return due_ = now + (phase_ == Phase::kResting ? kRest : pause());
}

bool Defragmenter::worth_starting() {
  least_waste_ = std::min(least_waste_, heap.wasted_bytes());
  // The newest chunk is idle for a while, and that is no reason to start.
  return heap.wasted_bytes() > least_waste_ + tolerated_waste() && heap.wasted_bytes() > os::kHugePageBytes &&
         (hurry_ || !store_.has_garbage());
}

void Defragmenter::start_pass() {
  evacuation_.emplace(campaign_);
  ++passes_;
  deep_ = hurry_ || heap.wasted_bytes() > heap.used_bytes() / 32;
  chunks_left_ = heap.chunk_count();
  phase_ = Phase::kChoosing;
}

void Defragmenter::choose() {
  for (std::size_t i = 0; i < kChunksPerStep && chunks_left_ != 0; ++i) evacuation_->consider(--chunks_left_);
  if (chunks_left_ != 0) return;
  const bool worth_a_walk = evacuation_->chosen_slabs() * Heap::kSlabBytes >= tolerated_waste();
  phase_ = worth_a_walk ? Phase::kMoving : Phase::kFinishing;
  slot_ = bucket_ = 0;
}

void Defragmenter::move() {
  Mover mover(*evacuation_);
  while (!mover.tired() && (slot_ <= kLibrarySlot || !unfinished_.empty())) {
    if (!unfinished_.empty()) {
      Unfinished& next = unfinished_.front();
      Item* const item = store_.locate(next.slot, next.key).item;
      next.cursor = item != nullptr && item->boxed() ? move_object(mover, *item, next.cursor) : 0;
      if (next.cursor == 0) unfinished_.pop_front();
    } else if (scan_) {
      move_objects(mover);
    } else {
      ItemTable& table = store_.slot(slot_).table;
      bucket_ = mover.move_table(table, bucket_, [&](Item* item) { return mover.move(item, item->size()); });
      if (bucket_ == 0) deep_ && !table.empty() ? void(scan_ = 0) : void(++slot_);
    }
  }
  moved_items_ += mover.moved();
  if (slot_ > kLibrarySlot && unfinished_.empty()) phase_ = Phase::kFinishing;
}

void Defragmenter::move_objects(Mover& mover) {
  absl::InlinedVector<const Item*, 16> items;
  scan_ =
      store_.slot(slot_).table.scan(*scan_, [&](const Item* item) { prefetch(items.emplace_back(item)); });
  mover.worked(1 + items.size());
  for (const Item* item : items) {
    const MoveCursor cursor = item->boxed() ? move_object(mover, const_cast<Item&>(*item), 0) : 0;
    if (cursor != 0) unfinished_.push_back({static_cast<Slot>(slot_), std::string(item->key()), cursor});
  }
  if (scan_ == 0) scan_.reset(), ++slot_;
}

MoveCursor Defragmenter::move_object(Mover& mover, Item& item, MoveCursor cursor) {
  mover.worked();
  if (store_.is_being_read(item.object())) return 0;
  if (mover.leaving(&item.object())) {
    const std::unique_ptr<Object> old(&item.object());
    store(item.payload_data(), old->move_out().release());
  }
  return item.object().relocate(mover, cursor);
}

void Defragmenter::finish() {
  for (std::size_t i = 0; i < kChunksPerStep; ++i) {
    if (!evacuation_->finish()) continue;
    // The slabs that a pass has emptied are what lets the next one empty whole chunks.
    const bool fruitful = evacuation_->stuck_slabs() < evacuation_->chosen_slabs() * 7 / 8;
    if (fruitful && passes_ < (hurry_ ? kPassesInAHurry : kMaxPasses)) return start_pass();
    more_to_gain_ = fruitful && hurry_;
    evacuation_.reset();
    chunks_left_ = heap.chunk_count();
    phase_ = Phase::kReleasing;
    return;
  }
}

void Defragmenter::release() {
  while (chunks_left_ != 0) {
    if (heap.release(--chunks_left_)) return;
  }
  least_waste_ = more_to_gain_ ? 0 : heap.wasted_bytes();
  phase_ = Phase::kResting;
}

}  // namespace quorate::keyspace
