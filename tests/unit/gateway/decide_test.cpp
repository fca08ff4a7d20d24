#include "gateway/forwarding/decide.h"

#include <gtest/gtest.h>

namespace quorate::gateway {
namespace {

using enum Obstacle;
using Action = decltype(Decision::action);

// The default limits are 10 s for a shard, 2 s for one that is down, and 30 s for a write in doubt.
constexpr Instant kNow(1h);
constexpr Instant ago(Duration time) { return kNow - time; }

constexpr Action kSend = Send();
constexpr Action kWait = WaitUntil{kNow + 20ms, true};
constexpr Action kRefuse = Refuse::kWithOwnError;

constexpr ShardHealth kHealthy{};
constexpr ShardHealth down_for(Duration time) { return {.down = true, .down_since = ago(time)}; }
constexpr ShardHealth loading(Instant holds_up_since = kNever) {
  return {.down = true, .loading = true, .down_since = ago(60s), .holds_up_since = holds_up_since};
}
constexpr ShardHealth failing(Duration since, Duration last_seen, bool partial = false) {
  return {.outage = {ago(since), ago(last_seen), partial}};
}

constexpr Situation troubled(Obstacle obstacle, Duration time) { return {obstacle, ago(time)}; }
constexpr Situation in_doubt(Situation request) { return request.in_doubt = true, request; }
constexpr Situation holding_up(Situation request) { return request.holds_up_others = true, request; }
constexpr Situation hasty(Situation request) {
  return request.hasty_wait = std::optional<Duration>(200ms), request;
}
constexpr Situation half_closed(Situation request) { return request.patient_until = kNow, request; }
constexpr Situation closed(Situation request) { return request.client_is_gone = true, half_closed(request); }

struct Row {
  const char* name;
  Situation request;
  ShardHealth shard;
  Action action;
  bool starts_holding_up = false;
};

const Row kRows[] = {
    {"a fresh request goes", {}, kHealthy, kSend},
    {"a fresh request tries a shard that is said to be down", {}, down_for(60s), kSend},
    {"even for a closed client that others wait behind", closed(holding_up(hasty({}))), loading(), kSend},
    {"a repeat goes within the hold time", troubled(kNone, 9999ms), kHealthy, kSend},
    {"and not after it", troubled(kNone, 10s), kHealthy, kRefuse},
    {"a shard past hope gets nothing", {}, failing(11s, 50ms), Refuse::kWithShardsError},
    {"except a probe", {}, failing(11s, 100ms), kSend},
    {"or while its outage is young", {}, failing(9s, 50ms), kSend},
    {"or if only some keys fail", {}, failing(11s, 50ms, true), kSend},
    {"or a write in doubt", in_doubt(troubled(kNone, 29s)), failing(11s, 50ms), kSend},
    {"a write in doubt is not sent after the doubt time", in_doubt(troubled(kNone, 30s)), kHealthy, kRefuse},
    {"nor to a shard that is gone", {.in_doubt = true, .shard_is_gone = true}, kHealthy, kRefuse},

    {"a backlog counts towards no limit", {kBacklog}, failing(60s, 0s), kWait},
    {"but a half-closed client does not wait for it", half_closed({kBacklog}), kHealthy,
     Refuse::kAsOverloaded},
    {"nor does a hasty request", hasty({kBacklog}), kHealthy, Refuse::kAsOverloaded},
    {"a final error ends the request", {kFinal}, kHealthy, kRefuse},

    {"a refusal is retried within the hold time", troubled(kShardFailed, 9999ms), kHealthy, kWait},
    {"and not after it", troubled(kShardFailed, 10s), kHealthy, kRefuse},
    {"a pause is kept", {kShardFailed, kNow, kNow + 1ms}, kHealthy, WaitUntil{kNow + 1ms}},
    {"the shard's outage counts for a new request", troubled(kShardFailed, 0s), failing(10s, 0s), kRefuse},
    {"but not while that only lacks a link", troubled(kNotReady, 0s), failing(10s, 0s), kWait},
    {"nor for a write in doubt", in_doubt(troubled(kShardFailed, 0s)), failing(60s, 0s), kWait},

    {"the wait for a shard that is down starts with the news", troubled(kShardFailed, 5s), down_for(1999ms),
     kWait},
    {"and is short", troubled(kShardFailed, 5s), down_for(2s), kRefuse},
    {"but not for a write in doubt", in_doubt(troubled(kShardFailed, 29s)), down_for(29s), kWait},
    {"unless others wait behind it", holding_up(in_doubt(troubled(kShardFailed, 2s))), down_for(2s), kRefuse},
    {"others may wait through an election", holding_up(troubled(kShardFailed, 9s)), kHealthy, kWait},

    {"a loading shard gets the doubt time", troubled(kShardFailed, 29s), loading(), kWait},
    {"and no more", troubled(kShardFailed, 30s), loading(), kRefuse},
    {"the hold time starts again once it has loaded",
     troubled(kShardFailed, 20s),
     {.loaded_at = ago(9s)},
     kWait},
    {"it may begin to hold up others", holding_up(troubled(kShardFailed, 5s)), loading(), kWait, true},
    {"and go on", holding_up(troubled(kShardFailed, 5s)), loading(ago(1999ms)), kWait},
    {"for the short time", holding_up(troubled(kShardFailed, 5s)), loading(ago(2s)), kRefuse},

    {"a hasty request waits briefly for a link", hasty(troubled(kNotReady, 199ms)), kHealthy, kWait},
    {"and no longer", hasty(troubled(kNotReady, 200ms)), kHealthy, kRefuse},
    {"and not at all for a shard", hasty(troubled(kShardFailed, 0s)), kHealthy, kRefuse},
    {"a half-closed client waits for a first dial", half_closed(troubled(kNotReady, 999ms)), kHealthy, kWait},
    {"for a second", half_closed(troubled(kNotReady, 1s)), kHealthy, kRefuse},
    {"and not for a shard", half_closed(in_doubt(troubled(kShardFailed, 0s))), kHealthy, kRefuse},
    {"a closed client waits for nothing", closed(troubled(kNotReady, 0s)), kHealthy, kRefuse},
};

TEST(Decide, FollowsItsTable) {
  for (const Row& row : kRows) {
    SCOPED_TRACE(testing::Message() << "row " << &row - kRows << ": " << row.name);
    const Decision decision = decide(row.request, row.shard, {}, kNow);
    EXPECT_EQ(decision.action, row.action);
    EXPECT_EQ(decision.starts_holding_up, row.starts_holding_up);
  }
}

}  // namespace
}  // namespace quorate::gateway
