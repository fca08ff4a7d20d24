#include "gateway/forwarding/decide.h"

#include <algorithm>

#include "gateway/forwarding/timing.h"

namespace quorate::gateway {
namespace {

// The limits of a wait whose trouble began at `since`.
struct Limits {
  // A shard that is loading is waited for as long as a write in doubt.
  Instant of_hold() const {
    const Instant latest = since + std::max(options.hold_time, options.doubt_time);
    return shard.loading ? latest : std::min(latest, std::max(since, shard.loaded_at) + options.hold_time);
  }
  // The shorter wait for a shard that is down starts with that news.
  Instant of_patience() const {
    if (shard.down_since == kNever || shard.loading) return of_hold();
    return std::min(of_hold(), std::max({since, shard.down_since, shard.loaded_at}) + options.down_time);
  }
  // After a restart of the whole cluster, the time for which no shard served has held up no one.
  Instant of_holding_up(Instant now) const {
    const Instant began = shard.loading ? std::min(shard.holds_up_since, now) : shard.holds_up_since;
    return (began == kNever ? since : std::max(since, began)) + options.down_time;
  }

  const ShardHealth& shard;
  const Options& options;
  Instant since;
};

// `going_on` stands until the request's time is up. A write in doubt is worth a longer wait for its true
// reply. No request is worth a long wait for a shard that is down, at the cost of the healthy shards.
Decision within_limits(const Situation& request, const Limits& limits, Instant now, Decision going_on) {
  const ShardHealth& shard = limits.shard;
  const bool costly = request.holds_up_others && (request.in_doubt ? shard.down : shard.down_since != kNever);
  const Instant usual = request.in_doubt          ? limits.since + limits.options.doubt_time
                        : request.holds_up_others ? limits.since + limits.options.hold_time
                                                  : limits.of_patience();
  const Instant end = costly ? std::min(usual, limits.of_holding_up(now)) : usual;
  return {now < end ? going_on.action : Refuse::kWithOwnError,
          costly && shard.loading && shard.holds_up_since == kNever};
}

Decision before_send(const Situation& request, const ShardHealth& shard, const Options& options,
                     Instant now) {
  const Limits limits{shard, options, request.troubled_since};
  const bool troubled = request.troubled_since != kNever;
  if (request.in_doubt) {
    if (request.shard_is_gone) return {Refuse::kWithOwnError};
    return troubled ? within_limits(request, limits, now, {Send()}) : Decision{Send()};
  }
  // A node may hold each request for a while before it refuses it, so a pipeline must not have each of its
  // requests try in turn.
  if (has_outlasted_patience(shard, options) && !shard.outage.partial &&
      now < shard.outage.seen_at + kProbeEvery)
    return {Refuse::kWithShardsError};
  if (troubled && now >= limits.of_hold()) return {Refuse::kWithOwnError};
  return {Send()};
}

Decision after_setback(const Situation& request, const ShardHealth& shard, const Options& options,
                       Instant now) {
  const bool shard_failed = request.obstacle == Obstacle::kShardFailed;
  const Decision wait{request.retry_at > now ? WaitUntil{request.retry_at}
                                             : WaitUntil{now + kRetryEvery, true}};
  const Decision refuse{Refuse::kWithOwnError};
  const Instant own = request.troubled_since;
  if (request.hasty_wait) return !shard_failed && now < own + *request.hasty_wait ? wait : refuse;
  // The first dial of a link is no wait for the shard.
  const bool dialling = !shard_failed && !request.client_is_gone && now < own + kLastChance;
  if (now >= request.patient_until && !dialling) return refuse;
  // Once one request has waited in vain, the next ones do not wait at all.
  const Instant since = shard_failed && !request.in_doubt ? std::min(own, shard.outage.since) : own;
  return within_limits(request, {shard, options, since}, now, wait);
}

}  // namespace

Decision decide(const Situation& request, const ShardHealth& shard, const Options& limits, Instant now) {
  switch (request.obstacle) {
    case Obstacle::kNone:
      return before_send(request, shard, limits, now);
    case Obstacle::kBacklog:
      if (request.hasty_wait || now >= request.patient_until) return {Refuse::kAsOverloaded};
      return {WaitUntil{now + kRetryEvery, true}};
    case Obstacle::kNotReady:
    case Obstacle::kShardFailed:
      return after_setback(request, shard, limits, now);
    case Obstacle::kFinal:
      break;
  }
  return {Refuse::kWithOwnError};
}

bool has_outlasted_patience(const ShardHealth& shard, const Options& limits) {
  return shard.outage.since != kNever &&
         shard.outage.seen_at >= Limits{shard, limits, shard.outage.since}.of_patience();
}

}  // namespace quorate::gateway
