#include "commands/evictor.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/str_split.h>

#include "commands/arguments.h"
#include "commands/once.h"

namespace quorate::commands {
namespace {

using keyspace::Item;
using keyspace::Keyspace;

// The work of one call, in keys or buckets looked at.
constexpr std::int64_t kBudget = 20'000;
// A search that frees memory earns more, so that it keeps pace with large writes.
constexpr std::int64_t kWorkPerByte = 2;
constexpr std::int64_t kMostEarned = 64 * kBudget;
constexpr std::int64_t kCostOfFreeing = 512;
constexpr std::size_t kSample = 32;
// Small keys go in batches, so that not every write pays for a sample.
constexpr std::size_t kBatchBytes = 2 << 10;
constexpr std::size_t kMaxLentBytes = 16 << 20;
// With nothing to evict, a shard that stays full searches seldom.
constexpr Duration kPauseWhenExhausted = 50ms;
constexpr Duration kExhaustedFor = 1s;

}  // namespace

void Evictor::set_patterns(std::string_view patterns) {
  std::vector<std::string> given =
      absl::StrSplit(std::string(patterns), absl::ByAnyChar(" \t"), absl::SkipEmpty());
  if (std::exchange(patterns_, given) == given) return;
  barren_slots_ = 0;
  exhausted_at_.reset();
  full_at_bytes_.reset();
}

bool Evictor::lends_room() const {
  return has_hope() && full_at_bytes_ && Keyspace::used_bytes() < *full_at_bytes_ + kMaxLentBytes;
}

bool Evictor::may_evict(const Item& item) const {
  const auto matches = [&](const std::string& pattern) { return glob_match(pattern, item.key()); };
  return item.deadline() != keyspace::kNoDeadline && std::ranges::any_of(patterns_, matches) &&
         !is_once_token(item);
}

void Evictor::make_room(Instant now) {
  if (host_.out_of_memory() && now >= next_search_ && !db_.served().empty()) {
    if (!full_at_bytes_) full_at_bytes_ = Keyspace::used_bytes();
    for (std::int64_t budget = kBudget, to_earn = kMostEarned; budget > 0 && host_.out_of_memory();) {
      const std::size_t before = Keyspace::used_bytes();
      if (!free_some(budget)) break;
      const auto freed = static_cast<std::int64_t>(before - std::min(before, Keyspace::used_bytes()));
      const std::int64_t earned = std::min({freed * kWorkPerByte, kBudget - budget, to_earn});
      budget += earned;
      to_earn -= earned;
    }
    if (barren_slots_ > db_.served().size() && host_.out_of_memory()) {
      barren_slots_ = 0;
      exhausted_at_ = exhausted_at_.value_or(now);
    }
    if (exhausted_at_) next_search_ = now + kPauseWhenExhausted;
  }
  if (host_.out_of_memory()) return;
  full_at_bytes_.reset();
  barren_slots_ = 0;
  if (exhausted_at_ && now >= *exhausted_at_ + kExhaustedFor) exhausted_at_.reset();
}

bool Evictor::free_some(std::int64_t& budget) {
  // A large value is freed in steps, and no other key should go for the room that it still takes.
  if (db_.store().has_garbage()) {
    db_.free_step();
    budget -= kCostOfFreeing;
    return true;
  }
  sample(budget);
  if (candidates_.empty()) return false;
  exhausted_at_.reset();
  barren_slots_ = 0;
  std::ranges::sort(candidates_, {}, [](const Candidate& candidate) { return candidate.item->deadline(); });
  const std::size_t before = Keyspace::used_bytes();
  for (const auto& [slot, item] : std::span(candidates_).first((candidates_.size() + 3) / 4)) {
    db_.evict(slot, *item);
    if (db_.store().has_garbage() || Keyspace::used_bytes() + kBatchBytes <= before) break;
  }
  return true;
}

void Evictor::sample(std::int64_t& budget) {
  candidates_.clear();
  // Where candidates are scarce, it settles for fewer.
  const std::int64_t settle_at = budget - kBudget / 16;
  const SlotSet& served = db_.served();
  for (std::size_t slots = 0; budget > 0 && slots <= served.size() && barren_slots_ <= served.size();) {
    const keyspace::SlotItems& items = db_.store().slot(slot_);
    const bool worth_reading = items.marked != 0 && served.contains(slot_);
    const bool open = worth_reading && host_.may_evict(slot_);
    // A slot that is closed for the moment may yet have keys to give.
    if (worth_reading && !open) barren_slots_ = 0;
    while (open) {
      absl::InlinedVector<const Item*, 16> marked;
      cursor_ =
          items.table.scan_marked(cursor_, [&](const Item* item) { prefetch(marked.emplace_back(item)); });
      budget -= 1 + std::ssize(marked);
      for (const Item* item : marked) {
        // A small shard can come round again within one sample.
        if (!may_evict(*item) || std::ranges::count(candidates_, item, &Candidate::item) != 0) continue;
        candidates_.push_back({slot_, item});
        barren_slots_ = 0;
      }
      if (cursor_ == 0) break;
      if (budget <= 0 || candidates_.size() >= kSample) return;
    }
    go_to_next_slot();
    ++slots;
    if (candidates_.size() >= kSample || (!candidates_.empty() && budget < settle_at)) return;
  }
}

void Evictor::go_to_next_slot() {
  const auto& ranges = db_.served().ranges();
  const auto next = std::ranges::upper_bound(ranges, slot_, {}, &SlotRange::last);
  slot_ = next == ranges.end() ? ranges.front().first : std::max<Slot>(next->first, slot_ + 1);
  cursor_ = 0;
  ++barren_slots_;
}

}  // namespace quorate::commands
