// Expiry keeps no index, which would cost more memory than the deadlines do. A sweep goes round the slots,
// skips those in which nothing can be due, and runs faster the more it finds.
#include <vector>

#include "keyspace/keyspace.h"

namespace quorate::keyspace {
namespace {

// A step ends after this many keys or buckets, or once this many parts of one value are removed.
constexpr std::size_t kStepKeys = 128;
constexpr std::size_t kStepBuckets = 256;
constexpr std::size_t kStepParts = 128;

constexpr Duration kIdleWait = 100ms;
constexpr Duration kLongestBusyWait = 20ms;
// The wait halves for each 1/32 of the keys seen that were due, this many times at most.
constexpr std::size_t kMaxHalvings = 6;

}  // namespace

void Keyspace::expire(Handle& handle, std::size_t limit) {
  const Item& item = *handle.item;
  const UnixMillis deadline = item.next_deadline();
  if (deadline == kNoDeadline || deadline >= now_) return;
  if (hides_due_fields_ && !is_due(item)) return;
  cause_ = item.expired(now_) ? Cause::kKeyExpiry : Cause::kFieldExpiry;
  if (item.expired(now_) || hides_due_fields_ ||
      item.object().expire_parts(now_, limit, recorder(handle.key))) {
    ++expired_keys_;
    erase(handle);
  }
  cause_ = Cause::kCommand;
}

void Keyspace::evict(Slot slot, const Item& item) {
  const Slot used = use_slot(slot);
  cause_ = is_due(item) ? Cause::kKeyExpiry : Cause::kEviction;
  ++(is_due(item) ? expired_keys_ : evicted_keys_);
  Handle handle = store_.locate(slot, item.key());
  erase(handle);
  cause_ = Cause::kCommand;
  slot_ = used;
}

Duration Keyspace::expire_step(const std::function<bool(Slot)>& writable) {
  const Slot used = slot_;
  std::vector<const Item*> marked;
  std::size_t seen = 0, due = 0, buckets = 0, slots = 0;
  while (seen < kStepKeys && buckets < kStepBuckets && slots <= kSlotCount) {
    SlotItems& items = store_.slot(sweep_slot_);
    const bool wanted = sweep_cursor_ != 0 || (items.marked != 0 && items.earliest < now_);
    if (wanted && served_.contains(sweep_slot_) && writable(sweep_slot_)) {
      // The keys that this pass spares, and those written meanwhile, set the bound anew.
      if (sweep_cursor_ == 0) items.earliest = INT64_MAX;
      marked.clear();
      do {
        sweep_cursor_ = items.table.scan_marked(sweep_cursor_, [&](const Item* item) {
          prefetch(item);
          marked.push_back(item);
        });
      } while (++buckets < kStepBuckets && sweep_cursor_ != 0 && marked.size() < kStepKeys / 4);

      slot_ = sweep_slot_;
      for (const Item* item : marked) {
        ++seen;
        if (const UnixMillis deadline = item->next_deadline(); deadline >= now_) {
          items.earliest = std::min(items.earliest, deadline);
          continue;
        }
        const std::size_t parts = seen <= kStepKeys ? kStepParts : 1;
        Handle handle = store_.locate(slot_, item->key());
        expire(handle, parts);
        const bool unfinished = handle.item != nullptr && handle.item->next_deadline() != kNoDeadline &&
                                handle.item->next_deadline() < now_;
        if (handle.item != nullptr) store_.note_deadlines(handle);
        due += unfinished ? parts : 1;
        seen += unfinished ? parts : 0;
      }
    } else if (sweep_cursor_ != 0) {
      items.earliest = 0;
      sweep_cursor_ = 0;
    }
    if (sweep_cursor_ == 0) {
      sweep_slot_ = (sweep_slot_ + 1) % kSlotCount;
      ++slots;
    }
  }
  slot_ = used;
  if (slots > kSlotCount && due == 0) return kIdleWait;
  if (slots > kSlotCount) return kLongestBusyWait;
  if (prompt_expiry_) return kLongestBusyWait / (1 << kMaxHalvings);
  return kLongestBusyWait / (1 << std::min(32 * due / std::max(seen, kStepKeys), kMaxHalvings));
}

}  // namespace quorate::keyspace
