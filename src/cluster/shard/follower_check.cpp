#include "cluster/shard/follower_check.h"

#include "base/testing.h"
#include "cluster/state/sidelining.h"
#include "cluster/state/succession.h"

namespace quorate::cluster {

using replication::Symptom;

void FollowerCheck::on(const replication::Quiet& quiet) {
  const Record* record = map_.led_record();
  if (!record || !record->find(quiet.node) || truce_.holds()) return;
  if (!checks_.contains(quiet.node)) {
    std::vector<const NodeEntry*> controls = live_candidates(map_, *record);
    std::erase(controls, map_.node(quiet.node));
    if (controls.empty() || quiet.silence >= timing_.lost_packet_wait) return;
    checks_.emplace(quiet.node, Check{++number_,
                                      {quiet.node, controls.front()->id},
                                      PathTest(timing_.given.slow_margin, 2 * quiet.silence)});
  }
  checks_.at(quiet.node).silent_since = timers_.now() - quiet.silence;
}

void FollowerCheck::on(const replication::Heard& heard) {
  if (const auto found = checks_.find(heard.node); found != checks_.end())
    found->second.silent_since = kNever;
}

void FollowerCheck::on(const replication::Evict& evict) {
  const Record* record = map_.led_record();
  const Member* member = record ? record->find(evict.copy) : nullptr;
  if (evict.early && truce_.holds()) return QUORATE_PROBE("truce_spares_a_follower");
  if (evict.early == Symptom::kLateAnswers && has_own_losses()) return;
  if (evict.if_host_is_slow && !(member && host_is_slow(map_, member->node))) return;
  if (member != nullptr && evict.early == Symptom::kNoAnswers && checks_.contains(member->node)) {
    const Check& check = checks_.at(member->node);
    if (check.answered_at > check.silent_since &&
        timers_.now() - check.silent_since < timing_.lost_packet_wait)
      return QUORATE_PROBE("silent_follower_answers");
  }
  pending_.on(evict);
}

void FollowerCheck::on(const Sender& from, const Echo& answer) {
  for (auto& [node, check] : checks_) {
    if (answer.examination != check.number) continue;
    if (from.node == node) check.answered_at = timers_.now();
    check.test.answered(from.node == node ? PathTest::kSuspect : PathTest::kControl, answer.number,
                        timers_.now());
  }
}

bool FollowerCheck::pursue(Check& check) {
  const Record* record = map_.led_record();
  const Member* member = record ? record->find(check.ends[PathTest::kSuspect]) : nullptr;
  if (!member || truce_.holds()) return false;
  if (!timers_.reached_or_wake(check.next_echo)) return true;
  const Instant now = timers_.now();
  PathTest& test = check.test;
  if (test.both_lose()) own_losses_until_ = now + timing_.lost_packet_wait;
  const PathTest::Finding finding = test.judge(now);
  if (finding == PathTest::Finding::kWorse && test.drops()) {
    QUORATE_PROBE("follower_loses_echoes");
    pending_.on(replication::Evict{record->tenure, member->copy, test.describe(now), Symptom::kLateAnswers});
    return false;
  }
  const bool waits = check.silent_since > now - timing_.lost_packet_wait && check.silent_since != kNever;
  const bool over = finding != PathTest::Finding::kOpen || test.exhausted(now) || test.spotless(now);
  if (over && !waits) return false;
  // If both are silent the trouble is more likely here, and echoes could add to it.
  const auto control = checks_.find(check.ends[PathTest::kControl]);
  if (control != checks_.end() && control->second.silent_since != kNever) {
    if (!waits) return false;
  } else if (!test.exhausted(now)) {
    // The first echo of a silence cannot wait, since it may spare the follower.
    const bool first = check.silent_since != kNever && check.sent_at < check.silent_since;
    if (!first && !budget_.has_room()) return true;
    outbox_.send(check.ends, Echo{check.number, static_cast<std::uint32_t>(test.send(now))});
    check.sent_at = now;
  }
  // On a congested network every shard's followers fall silent, and quick echoes would keep it congested.
  timers_.wake_by(check.next_echo =
                      now + std::max(timing_.echo_every, test.sent() > 0 ? test.usual(now) / 2 : 0us));
  return true;
}

void FollowerCheck::turn() {
  for (auto each = checks_.begin(); each != checks_.end();)
    each = pursue(each->second) ? std::next(each) : checks_.erase(each);
}

}  // namespace quorate::cluster
