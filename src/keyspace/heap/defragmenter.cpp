#include "keyspace/heap/defragmenter.h"

namespace quorate::keyspace {
namespace {

constexpr Duration kRest = 1s;
constexpr std::size_t kChunksPerStep = 32;
// A step of the walk ends after this much work. A bucket or a move counts as one, as does a KiB moved.
constexpr std::size_t kWorkPerStep = 512;
constexpr std::size_t kBucketsAtOnce = 8;

constexpr unsigned kMaxPasses = 4;
constexpr std::size_t kLeastWaste = 1 << 20;

std::size_t tolerated_waste() { return std::max(kLeastWaste, heap.used_bytes() / 128); }

// A walk costs the same whatever it gains, so it takes a tenth of the time only when much is wasted.
Duration pause() { return heap.wasted_bytes() > heap.used_bytes() / 8 ? 1ms : 8ms; }

}  // namespace

Instant Defragmenter::step(Instant now) {
  if (phase_ == Phase::kResting && !worth_starting()) return kNever;
  if (now < due_) return due_;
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
  return due_ = now + (phase_ == Phase::kResting ? kRest : pause());
}

bool Defragmenter::worth_starting() {
  least_waste_ = std::min(least_waste_, heap.wasted_bytes());
  // The newest chunk is idle for a while, and that is no reason to start.
  return heap.wasted_bytes() > least_waste_ + tolerated_waste() && heap.wasted_bytes() > os::kHugePageBytes &&
         !store_.has_garbage();
}

void Defragmenter::start_pass() {
  evacuation_.emplace(campaign_);
  ++passes_;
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
  const auto leaving = [&](const void* block) { return evacuation_->leaving(block); };
  for (std::size_t work = 0; work < kWorkPerStep && slot_ <= kLibrarySlot; ++work) {
    ItemTable& table = store_.slot(slot_).table;
    const std::size_t first = bucket_;
    bucket_ = std::min(first + kBucketsAtOnce, table.bucket_count());
    table.relocate(first, bucket_, leaving, [&](Item* item) {
      ++moved_items_;
      work += 1 + item->size() / 1024;
      return static_cast<Item*>(reallocate(item, item->size()));
    });
    work += bucket_ - std::min(first, bucket_);
    if (bucket_ == table.bucket_count()) ++slot_, bucket_ = 0;
  }
  if (slot_ > kLibrarySlot) phase_ = Phase::kFinishing;
}

void Defragmenter::finish() {
  for (std::size_t i = 0; i < kChunksPerStep; ++i) {
    if (!evacuation_->finish()) continue;
    // The slabs that a pass has emptied are what lets the next one empty whole chunks.
    const bool fruitful = evacuation_->stuck_slabs() < evacuation_->chosen_slabs() * 7 / 8;
    if (fruitful && passes_ < kMaxPasses) return start_pass();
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
  least_waste_ = heap.wasted_bytes();
  phase_ = Phase::kResting;
}

}  // namespace quorate::keyspace
