#include "keyspace/lanes.h"

#include <algorithm>
#include <future>
#include <system_error>
#include <utility>

#include "base/entry.h"
#include "base/prefetch.h"
#include "keyspace/work.h"
#include "os/processors.h"

namespace quorate::keyspace {
namespace {

// The owner cannot feed more.
constexpr unsigned kMaxLanes = 8;
constexpr std::size_t kBatchesAhead = 16;
// Beyond those that may wait, before apply() blocks.
constexpr std::size_t kMaxExcessBatches = 128;
// Each header is found through the one before, so unaided a walk would take its cache misses one by one.
constexpr std::size_t kDealAhead = 4096;
constexpr Duration kBriefWait = 5ms;

}  // namespace

Lanes::Lanes(Store& store, const Options& options)
    : store_(store),
      options_(options),
      width_(options.threads != 0 ? options.threads : std::min(os::usable_processors(), kMaxLanes)) {}

Lanes::~Lanes() {
  cancelled_ = true;
  while (!submitted_.empty()) retire(kBriefWait);
  end_threads();
}

void Lanes::end_threads() {
  for (Lane& lane : lanes_) hand_over(lane);
  if (!lanes_.empty()) field_names.stop_sharing();
  lanes_.clear();
}

void Lanes::save_memory() {
  saves_memory_ = started_ = true;
  retire({});
  spare_.clear();
  if (submitted_.empty()) end_threads();
}

void Lanes::start() {
  try {
    while (width_ > 1 && lanes_.size() < width_) lanes_.emplace_back();
  } catch (const std::system_error&) {
    // Fewer will do.
  }
  if (!lanes_.empty()) field_names.share(codes_);
  for (Lane& lane : lanes_) {
    lane.thread.post([this, &lane] {
      os::give_way_to_other_threads();
      os::touch_own_huge_pages();
      field_names.share(codes_);
      lane.store.emplace();
    });
  }
}

bool Lanes::apply(std::string_view entries) {
  if (filling_ && filling_->entries.size() + entries.size() > options_.batch_bytes) {
    if (!std::exchange(started_, true)) start();
    submit();
    while (submitted_.size() > kMaxExcessBatches + options_.look_ahead / options_.batch_bytes)
      retire(kBriefWait);
  }
  if (!filling_) begin_batch();
  // The shares point into the batch, so only its first entries may make it grow.
  const std::size_t start = filling_->entries.size();
  sound_ = sound_ && deal(std::string_view(filling_->entries.append(entries)).substr(start));
  return sound_;
}

void Lanes::begin_batch() {
  if (spare_.empty()) spare_.push_back(std::make_unique<Batch>());
  filling_ = std::move(spare_.back());
  spare_.pop_back();
  filling_->entries.reserve(options_.batch_bytes);
  filling_->shares.resize(width_);
}

bool Lanes::deal(std::string_view entries) {
  while (const std::optional<Entry> first = take_entry(entries)) {
    for (std::string_view rest = entries; const std::optional<Entry> next = take_entry(rest);
         entries = rest) {
      if (next->slot != first->slot) break;
      prefetch_bytes(rest.data() + std::min(rest.size(), kDealAhead), 256);
    }
    filling_->shares[first->slot % width_].runs.emplace_back(first->whole.data(), entries.data());
  }
  return entries.empty();
}

void Lanes::submit() {
  if (!filling_) return;
  if (lanes_.empty()) {
    started_ = true;
    sound_ = sound_ && apply_entries(store_, filling_->entries);
    return filling_.reset();
  }
  Batch& batch = *submitted_.emplace_back(std::move(filling_));
  submitted_bytes_ += batch.entries.size();
  batch.unfinished =
      std::ranges::count_if(batch.shares, [](const Share& share) { return !share.runs.empty(); });
  for (std::size_t index = 0; index < width_; ++index) {
    Lane& lane = lanes_[index % lanes_.size()];
    Share& share = batch.shares[index];
    if (share.runs.empty()) continue;
    ++lane.shares;
    lane.thread.post([this, &lane, &batch, &share] { apply_share(lane, batch, share); });
  }
  retire({});
}

void Lanes::apply_share(Lane& lane, Batch& batch, Share& share) {
  const std::size_t allocated_before = allocated_bytes;
  share.sound = !cancelled_ && apply_to_keys(*lane.store, share.runs, share.table_effects);
  lane.store->free_step(SIZE_MAX);
  share.allocated_bytes = allocated_bytes - allocated_before;
  share.hidden_work = std::exchange(hidden_work, 0);
  --lane.shares;
  const std::lock_guard lock(mutex_);
  if (--batch.unfinished == 0) batch_finished_.notify_one();
}

// Takes in the finished batches, in their order. It waits only for the first.
void Lanes::retire(Duration patience) {
  for (; !submitted_.empty(); submitted_.pop_front(), patience = {}) {
    Batch& batch = *submitted_.front();
    const auto finished = [&] { return batch.unfinished == 0; };
    if (std::unique_lock lock(mutex_);
        patience > 0s ? !batch_finished_.wait_for(lock, patience, finished) : !finished())
      return;
    std::vector<TableEffect> effects;
    for (Share& share : batch.shares) {
      sound_ &= share.sound;
      allocated_bytes += std::exchange(share.allocated_bytes, 0);
      hidden_work += std::exchange(share.hidden_work, 0);
      const auto added =
          effects.insert(effects.end(), share.table_effects.begin(), share.table_effects.end());
      std::ranges::inplace_merge(effects, added, {},
                                 [](const TableEffect& effect) { return effect.operands.data(); });
      share.runs.clear();
      share.table_effects.clear();
    }
    for (const TableEffect& effect : effects) sound_ = sound_ && apply_to_table(store_, effect);
    submitted_bytes_ -= batch.entries.size();
    batch.entries.clear();
    if (spare_.size() < kBatchesAhead && batch.entries.capacity() <= 4 * options_.batch_bytes)
      spare_.push_back(std::move(submitted_.front()));
  }
}

bool Lanes::has_room() {
  if (saves_memory_) {
    save_memory();
    return lanes_.empty();
  }
  retire({});
  const auto idle = [](const Lane& lane) { return lane.shares == 0; };
  return submitted_bytes_ < kBatchesAhead * options_.batch_bytes ||
         (submitted_bytes_ < options_.look_ahead && std::ranges::any_of(lanes_, idle));
}

bool Lanes::await_room() {
  if (has_room()) return true;
  retire(kBriefWait);
  return has_room();
}

bool Lanes::await_all() {
  submit();
  retire(kBriefWait);
  return submitted_.empty();
}

bool Lanes::finish() {
  while (!await_all()) continue;
  return sound_;
}

// The owner's count of allocated bytes has the lane's already.
void Lanes::hand_over(Lane& lane) {
  std::deque<std::pair<Slot, SlotItems>> slots;
  const auto parcel = std::make_shared<std::promise<Heap::Parcel>>();
  std::future<Heap::Parcel> packed = parcel->get_future();
  lane.thread.post([&lane, &slots, parcel] {
    for (Slot slot = 0; slot <= kLibrarySlot; ++slot) {
      if (SlotItems& items = lane.store->slot(slot); !items.table.empty())
        slots.emplace_back(slot, std::move(items));
    }
    lane.store.reset();
    parcel->set_value(heap.give_up());
  });
  heap.adopt(packed.get());
  for (auto& [slot, items] : slots) {
    store_.drop(slot);
    store_.slot(slot) = std::move(items);
  }
}

}  // namespace quorate::keyspace
