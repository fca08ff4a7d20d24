#include "cluster/shard/examiner.h"

#include "base/testing.h"
#include "cluster/state/sidelining.h"
#include "cluster/state/succession.h"

namespace quorate::cluster {
namespace {

constexpr unsigned kRequestRepeats = 25;      // The path may be down for a while. The first echo ends them.
constexpr std::size_t kEchoesPerSurvey = 16;  // Of all records.
constexpr Duration kSurgeLasts = 500ms;       // After the last report of it.

using replication::Symptom;

}  // namespace

bool Examiner::quiet_since(const NodeId& node, Instant since, Duration at_least) const {
  const auto found = quiet_.find(node);
  return found != quiet_.end() && found->second.reported >= since && found->second.length >= at_least;
}

// Just after a failure in a large cluster everything is late, and the bus has better things to do.
bool Examiner::calm() const {
  return !outbox_.large_roll() || timers_.reached(learner_.last_trouble() + timing_.examine_after_trouble);
}

void Examiner::on(const replication::Sluggish& sluggish) {
  if (!calm()) return;
  // A link that comes and goes looks better by the time that a request gets through.
  const bool unheard = repeats_left_ > 0 && request_.symptom == Symptom::kNoAnswers;
  request_ = {sluggish.tenure, request_.serial + 1, unheard ? request_.symptom : sluggish.symptom,
              static_cast<std::uint32_t>(std::min<Duration>(sluggish.bar, 1min).count())};
  repeats_left_ = kRequestRepeats;
  repeat_at_ = timers_.now();
}

void Examiner::on(const replication::Surging&) { surging_until_ = timers_.now() + kSurgeLasts; }

// A stream that waits to send one packet again counts few losses, so the echoes may show them first.
void Examiner::heed_own_losses() {
  const Record* record = follower_check_.has_own_losses() ? map_.led_record() : nullptr;
  if (record && timers_.reached(repeat_at_ + timing_.lag_lasts))
    on(replication::Sluggish{record->tenure, Symptom::kLateAnswers, timing_.unrequested_bar});
}

void Examiner::repeat_request() {
  if (repeats_left_ == 0 || !timers_.reached_or_wake(repeat_at_)) return;
  --repeats_left_;
  timers_.wake_by(repeat_at_ = timers_.now() + timing_.examine_repeat);
  const Record* record = map_.led_record();
  if (!record || record->tenure != request_.tenure || !can_replace_primary(map_, *record)) return;
  const std::vector<const NodeEntry*> candidates = live_candidates(map_, *record);
  if (!candidates.empty()) outbox_.send(candidates.front()->id, request_);
}

void Examiner::on(const Sender& from, const Examine& request) {
  const Record* record = map_.home_record();
  if (!record || record->retired() || record->tenure != request.tenure || record->primary().node != from.node)
    return;
  if (request.tenure == last_examined_.tenure && request.serial <= last_examined_.serial) return;
  last_examined_ = request;
  requested_at_ = timers_.now();
  if (truce_.holds()) outbox_.reply(from, Echo{.request = request.serial});  // That ends the repeats.
  if (request.symptom == Symptom::kSlowDisk)
    return convict(request.tenure,
                   {from.node, request.symptom,
                    "as the primary, its disk was much slower than its replicas' disks", true},
                   timing_.disk_relief_patience);
  begin(*record);
  if (!examination_) return;
  examination_->symptom = std::max(examination_->symptom, std::optional(request.symptom));
  examination_->test.set_floor(Duration(request.bar_us));
}

void Examiner::on(const replication::Quiet& quiet) {
  const bool first = quiet_.insert_or_assign(quiet.node, Silence{timers_.now(), quiet.silence}).second;
  const Record* record = map_.home_record();
  if (!first || !record || record->retired() || record->primary().node != quiet.node || !calm() ||
      truce_.holds())
    return;
  const std::vector<const NodeEntry*> candidates = live_candidates(map_, *record);
  if (!candidates.empty() && candidates.front() == &map_.self() &&
      can_spare(map_, *record, record->primary()))
    begin(*record);
}

void Examiner::begin(const Record& record) {
  if (examination_ && examination_->tenure == record.tenure) return;
  examination_.reset();
  std::vector<const NodeEntry*> controls = live_candidates(map_, record);
  std::ranges::copy(returning_nodes(map_, record), std::back_inserter(controls));
  for (const NodeEntry* control : controls) {
    if (control == &map_.self()) continue;
    QUORATE_PROBE("primary_examined");
    ++examinations_;
    examination_.emplace(Examination{record.tenure,
                                     std::nullopt,
                                     {record.primary().node, control->id},
                                     PathTest(timing_.given.slow_margin, timing_.unrequested_bar),
                                     timers_.now(),
                                     timers_.now()});
    return;
  }
}

void Examiner::on(const Sender& from, const Echo& echo) {
  if (!echo.answer && echo.request == request_.serial) repeats_left_ = 0;
  if (!echo.answer)
    return outbox_.reply(from, Echo{.examination = echo.examination,
                                    .number = echo.number,
                                    .answer = true,
                                    .surging = !timers_.reached(surging_until_)});
  if (!examination_ || echo.examination != examinations_) return follower_check_.on(from, echo);
  if (echo.surging && from.node == examination_->ends[PathTest::kSuspect] && !examination_->convicted)
    return examination_.reset();
  for (const PathTest::Path path : {PathTest::kSuspect, PathTest::kControl}) {
    if (from.node == examination_->ends[path]) examination_->test.answered(path, echo.number, timers_.now());
  }
}

bool Examiner::examine(Examination& examination) {
  auto& [tenure, symptom, ends, test, began, next_echo, convicted] = examination;
  const Record* record = map_.home_record();
  if (!record || record->tenure != tenure) return false;
  if (!timers_.reached_or_wake(next_echo)) return true;
  const Instant now = timers_.now();
  if (convicted) {
    // By then a link that merely delays has brought back every echo, and one that is full has not.
    if (!test.skips() && now < convicted_at_ + timing_.lossy_relief_patience) {
      timers_.wake_by(next_echo = now + timing_.echo_every);
      return true;
    }
    if (test.drops()) presses_.start(now, timing_.ask_peer_again, timing_.ask_again);
    return false;
  }

  if (truce_.holds()) return put_off(examination);

  // Both ends of the stream are running, and datagrams pass, yet the stream does not. No drain could end.
  const bool stuck = symptom == Symptom::kNoAnswers;
  const Duration patience = std::max({timing_.stuck_after, 5 * test.floor(), 3 * test.quickest()});
  if (stuck && quiet_since(ends[PathTest::kSuspect], began + timing_.unheard_after, patience) &&
      test.answers(PathTest::kSuspect) && test.answers(PathTest::kControl)) {
    outbox_.send(ends[PathTest::kSuspect], StepDown{tenure, true});
  }
  if (!symptom && test.spotless(now)) return false;  // The load has merely paused.
  if (test.sent() % kEchoesPerSurvey == 0)
    test.set_host_is_slow(host_is_slow(map_, ends[PathTest::kSuspect]));
  const PathTest::Finding finding = test.judge(now);
  if (finding == PathTest::Finding::kWorse) {
    QUORATE_PROBE("primary_found_slow");
    convict(tenure,
            {ends[PathTest::kSuspect], Symptom::kLateAnswers, "as the primary, " + test.describe(now), true},
            timing_.relief_patience);
    convicted = true;
    timers_.wake_by(next_echo = now + timing_.skipping_relief_patience);
    return true;
  }
  // Amid noise, the patience is longer than an examination usually lasts.
  const bool waits = stuck && test.sent() < PathTest::kMaxEchoes &&
                     now < began + patience + timing_.stuck_after &&
                     quiet_.contains(ends[PathTest::kSuspect]);
  if ((finding == PathTest::Finding::kNoWorse && !stuck) || (test.exhausted(now) && !waits)) return false;
  if (!budget_.has_room()) return true;
  outbox_.send(ends, Echo{examinations_, static_cast<std::uint32_t>(test.send(now)), last_examined_.serial});
  // On a congested network every shard's stream stalls, and their echoes together would keep it congested.
  const Duration gap = std::max(timing_.echo_every, test.usual(now) / 2);
  if (gap > timing_.echo_every + timing_.echo_gap_longest) return false;  // The control is no measure.
  timers_.wake_by(next_echo = now + gap);
  return true;
}

// A starved node can time no echo. It begins afresh if the truce ends soon, and the primary asks again
// otherwise.
bool Examiner::put_off(Examination& examination) {
  QUORATE_PROBE("truce_stops_an_examination");
  if (!examination.symptom || truce_.until() > requested_at_ + timing_.examine_after_trouble) return false;
  examination.test = PathTest(timing_.given.slow_margin, examination.test.floor());
  ++examinations_;
  timers_.wake_by(examination.began = examination.next_echo = truce_.until());
  return true;
}

void Examiner::convict(Tenure tenure, Sidelined why, Duration patience) {
  controller_.relieve(tenure, std::move(why));
  if (std::exchange(convicted_, tenure) == tenure) return;
  convicted_at_ = timers_.now();
  presses_.start(convicted_at_ + patience, timing_.ask_peer_again, timing_.ask_again);
}

// Echoes miss a primary whose bus thread still answers in time, and they need a third copy. A node's own
// account needs neither.
void Examiner::replace_starved_primary() {
  const Record* record = map_.home_record();
  const NodeEntry* primary = record && !record->retired() ? map_.node(record->primary().node) : nullptr;
  if (!primary || !map_.is_starved(*primary) || primary->host == map_.self().host || !processor_.ample())
    return;
  const std::vector<const NodeEntry*> candidates = live_candidates(map_, *record);
  if (candidates.empty() || candidates.front() != &map_.self() || !timers_.reached_or_wake(next_bid_)) return;
  QUORATE_PROBE("primary_found_starved");
  next_bid_ = timers_.now() + timing_.offer_every;
  outbox_.send(map_.id, Succeed{record->tenure});
}

// A drain may never end, as when the link is capped below what waits to be sent.
void Examiner::press_overdue_relief() {
  const Record* record = map_.home_record();
  if (!record || record->retired() || record->tenure != convicted_ ||
      timers_.reached(convicted_at_ + timing_.invitation_lasts))
    convicted_ = {};
  if (convicted_ && presses_.fire(timers_)) outbox_.send(record->primary().node, StepDown{convicted_});
}

void Examiner::on(const Sender& from, const StepDown& request) {
  const Record* record = map_.led_record();
  if (!record || record->tenure != request.tenure) return;
  // It has said so once already, but over a link that drops much.
  if (map_.self().abdicated == request.tenure) outbox_.reply(from, News{.nodes = {map_.self()}});
  if (request.unheard ? !can_spare(map_, *record, record->primary()) : !can_replace_primary(map_, *record))
    return;
  const auto still_quiet = [&](const Member& member) {
    return quiet_since(member.node, timers_.now() - timing_.unheard_after);
  };
  if (request.unheard && !std::ranges::all_of(record->in_sync | std::views::drop(1), still_quiet)) return;
  QUORATE_PROBE("primary_stepped_down");
  pending_.on(replication::Abdicate{request.tenure});
}

void Examiner::turn() {
  heed_own_losses();
  repeat_request();
  if (examination_ && !examine(*examination_)) examination_.reset();
  replace_starved_primary();
  press_overdue_relief();
  // A peer that is never heard again sends no Heard.
  std::erase_if(quiet_, [&](const auto& quiet) {
    return timers_.reached(quiet.second.reported + timing_.eviction_lasts);
  });
}

}  // namespace quorate::cluster
