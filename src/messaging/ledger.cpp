#include "messaging/ledger.h"

#include <algorithm>

#include "base/overloaded.h"
#include "base/testing.h"

namespace quorate::messaging {
namespace {

// A lane remembers at least this many origins. A node's run and a shard's tenure are one each.
constexpr std::size_t kOriginsKept = 8192;

}  // namespace

std::uint64_t LaneLog::latest_of(std::uint64_t origin) const {
  const auto found = origins_.find(origin);
  return found == origins_.end() ? 0 : found->second.id.number;
}

void LaneLog::append(const change::Append& entry, PostId id) {
  entries_.push_back({entry.epoch, std::string(entry.post)});
  bytes_ += bytes_of(end().number);
  if (Latest& latest = origins_[id.origin]; id.number > latest.id.number) latest = {id, end().number};
  if (origins_.size() < 2 * kOriginsKept) return;
  std::vector<std::uint64_t> places;
  for (const auto& [origin, latest] : origins_) places.push_back(latest.at);
  std::ranges::sort(places);
  absl::erase_if(origins_, [&](const auto& origin) { return origin.second.at < places[kOriginsKept]; });
}

void LaneLog::trim(std::uint64_t through) {
  for (; !entries_.empty() && start_.number < through; entries_.pop_front()) {
    bytes_ -= bytes_of(start_.number + 1);
    start_ = place_of(start_.number + 1);
  }
}

bool Ledger::apply(Slot slot, const Change& change) {
  if (slot >= kSlotCount) return false;
  const Lane lane = slot * kLanes / kSlotCount;
  LaneLog& log = logs_[lane];
  const bool at_hub = slot == slot_of_hub(lane);
  return std::visit(
      Overloaded{
          [&](const change::Append& append) {
            const std::optional<Post> post = decoded<Post>(append.post);
            if (at_hub && post) log.append(append, post->id);
            return at_hub && post;
          },
          [&](const change::Trim& trim) {
            if (at_hub) log.trim(trim.through);
            return at_hub;
          },
          [&](const change::Restart& restart) {
            if (!at_hub) return false;
            log = {};
            log.start_ = restart.start;
            for (const Latest& each : restart.origins) log.origins_[each.id.origin] = each;
            return true;
          },
          [&](const change::Keep& keep) {
            const std::optional<Post> post = decoded<Post>(keep.post);
            if (!post) return false;
            forget(post->id);  // A snapshot brings it again, in its true order.
            arrivals_[post->id] = ++last_arrival_;
            kept_[last_arrival_] = {slot, std::string(keep.post)};
            return true;
          },
          [&](const change::Forget& sent) { return forget(sent.id), true; },
          [&](const change::Count& count) {
            if (at_hub)
              log.roster_.set(count.listener, {count.pattern, std::string(count.name)}, count.subscribers);
            return at_hub;
          },
          [&](const change::Strike& strike) {
            if (at_hub) log.roster_.forget(strike.listener);
            return at_hub;
          }},
      change);
}

void Ledger::forget(PostId id) {
  if (const auto arrival = arrivals_.extract(id)) kept_.erase(arrival.mapped());
}

void Ledger::clear() {
  logs_ = {};
  kept_.clear();
  arrivals_.clear();
}

const Ledger::Kept* Ledger::find(PostId id) const {
  const auto arrival = arrivals_.find(id);
  return arrival == arrivals_.end() ? nullptr : &kept_.at(arrival->second);
}

void Ledger::name_in(Trail& reply, Arrival arrival) const {
  const auto kept = kept_.find(arrival);
  if (kept == kept_.end()) return;
  const Post post = read_post(kept->second.post);
  reply.add(post.lane(), post.id);
  if (!post.is_loss()) reply.superseded |= post.spread == Spread::kCommon ? kAllLanes : 1 << post.lane();
}

Trail Ledger::trail_of_all() const {
  Trail trail;
  for (auto next = arrivals_.begin(); next != arrivals_.end() && !QUORATE_BROKEN("P6_repeat");) {
    next = arrivals_.upper_bound({next->first.origin, UINT64_MAX});
    const auto& [id, arrival] = *std::prev(next);
    trail.add(read_post(kept_.at(arrival).post).lane(), id);
  }
  return trail;
}

void Ledger::describe(const SlotSet& slots, const Record& record) const {
  for (Lane lane = 0; lane < kLanes; ++lane) {
    const LaneLog& log = logs_[lane];
    if (!slots.contains(slot_of_hub(lane)) || log.is_blank()) continue;
    change::Restart restart{log.start_};
    for (const auto& [origin, latest] : log.origins_) restart.origins.push_back(latest);
    record(slot_of_hub(lane), restart);
    for (const auto& [epoch, post] : log.entries_) record(slot_of_hub(lane), change::Append{epoch, post});
    for (const auto& [listener, names] : log.roster_.names()) {
      for (const Name& name : names)
        record(slot_of_hub(lane),
               change::Count{listener, name.text, name.pattern, log.roster_.subscribers_at(listener, name)});
    }
  }
  for (const auto& [arrival, kept] : kept_) {
    if (slots.contains(kept.slot)) record(kept.slot, change::Keep{kept.post});
  }
}

void Ledger::describe_drop(const SlotSet& slots, const Record& record) const {
  for (Lane lane = 0; lane < kLanes; ++lane) {
    if (slots.contains(slot_of_hub(lane)) && !logs_[lane].is_blank())
      record(slot_of_hub(lane), change::Restart{});
  }
  for (const auto& [id, arrival] : arrivals_) {
    if (const Slot slot = kept_.at(arrival).slot; slots.contains(slot)) record(slot, change::Forget{id});
  }
}

}  // namespace quorate::messaging
