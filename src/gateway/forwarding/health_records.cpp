#include "gateway/forwarding/health_records.h"

#include <algorithm>

#include "commands/message.h"

namespace quorate::gateway {
namespace {

// Messages wait this long for a new primary's subscribers, whose gateways heard of it at the same moment.
constexpr Duration kTimeToResubscribe = 15ms;
constexpr Duration kLookAtMovesEvery = 10ms;
constexpr Duration kTroubleAtHome = 1s;

}  // namespace

void HealthRecords::follow_map(Instant now) {
  followed_version_ = map_.version();
  for (const ShardIndex shard : map_.active()) {
    Record& record = record_of(shard);
    const Shard& latest = map_[shard];
    record.down_since = latest.state == Shard::State::kDown ? std::min(record.down_since, now) : kNever;
    if (latest.state == Shard::State::kServing) record.holds_up_since = kNever;
    if (std::exchange(record.loading, latest.loading) && !latest.loading) record.loaded_at = now;
    if (std::exchange(record.epoch, latest.epoch) == latest.epoch) continue;
    record.outages = {};
    if (record.primary.port != 0) dialler_.feel_links_to(latest.primary);
    const bool moved = record.primary != latest.primary || record.slots != latest.slots;
    if (moved && record.primary.port != 0) record.publish_from = now + kTimeToResubscribe;
    record.primary = latest.primary;
    record.slots = latest.slots;
  }
}

Instant HealthRecords::publish_from(ShardIndex shard, Instant now) {
  if (is_behind_map()) return now + 1us;  // The next turn looks at what has moved.
  const Instant usual = record_of(shard).publish_from;
  // A subscriber that comes any later is closed.
  if (dialler_.moving_feeds.contains(map_[shard].primary) && now < usual + commands::kTimeToFollow)
    return std::max(usual, now + kLookAtMovesEvery);
  return usual;
}

void HealthRecords::note_failure(ShardIndex shard, bool writes, const resp::Refusal& error, Instant now) {
  const Options& options = dialler_.options;
  ShardHealth::Outage& outage = record_of(shard).outages[writes];
  // A restore withholds some slots, and a lone copy some keys. That says nothing about the shard's others.
  const bool partial = resp::scope_of(error.reason) == resp::Scope::kKeys;
  if (std::exchange(outage.partial, partial) != partial) outage.since = kNever;
  // One that has outlasted a request is remembered while that client waits as long for something else.
  const Duration memory = has_outlasted_patience(of(shard, writes), options)
                              ? 2 * (options.hold_time + options.doubt_time)
                              : options.hold_time;
  if (outage.since == kNever || now > outage.seen_at + memory) outage.since = now;
  outage.seen_at = now;
  records_[shard].errors[writes] = error;
  if (shard == map_.home() && now > outage.since + kTroubleAtHome) leave_failing_home(writes, now);
}

// Commands that any shard can run must not share the fate of one.
void HealthRecords::leave_failing_home(bool writes, Instant now) {
  for (const ShardIndex shard : map_.active()) {
    const ShardHealth::Outage& outage = record_of(shard).outages[writes];
    const bool failing = outage.since != kNever && now < outage.seen_at + dialler_.options.hold_time;
    if (!failing && directory_.move_home(shard)) return;
  }
}

}  // namespace quorate::gateway
