#include "replication/comparison.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/testing.h"
#include "replication/slow_bar.h"

namespace quorate::replication {
namespace {

constexpr int kNoiseMargin = 4;  // A silence must be this many times the longest that came to nothing.

// A copy is slow if `over` of its `last` slices exceed a bar, which is set by another copy's `sample` slices
// without their `outliers`.
struct Test {
  std::size_t last, over, sample, outliers;
};
constexpr Test kAcute{10, 8, 32, 3};
constexpr Test kFrequent{20, 8, 64, 1};
constexpr Test kChronic{64, 16, 64, 1};
constexpr std::size_t kSlicesOfConstantDelay = 24;

// Losses on the primary's link strike its followers at about the same time, but seldom in one slice.
constexpr std::size_t kSlicesOfDoubt = 2;
constexpr std::size_t kSlicesOfLongSilence = 5;

// In how many slices a link must have lost packets.
constexpr unsigned kLossesToEvict = 16;
constexpr unsigned kLossesToDoubt = 3;
constexpr unsigned kLossesToAsk = 2;
constexpr unsigned kLossesToKeepOut = 2;
constexpr std::uint64_t kCleanPacketsToReturn = 100;
// How many packets another link must have carried with no loss, for a follower to be called silent or slow.
constexpr std::uint64_t kPacketsToRuleOutLoss = 500;
constexpr std::uint64_t kPacketsOfDoubt = 30;

Duration usual_wait(const Pace& pace, const Test& test) {
  return std::max(pace.longest(test.sample, test.outliers), pace.tail().value_or(Duration::zero()));
}

double millis(Duration duration) { return static_cast<double>(duration.count()) / 1000; }

auto* find(auto& followers, CopyId copy) {
  const auto found = std::ranges::find(followers, copy, [](const auto& each) { return each.member.copy; });
  return found == followers.end() ? nullptr : &*found;
}

}  // namespace

Comparison::Comparison(const Timing& timing, Instant now)
    : timing_(timing),
      noise_(timing.noise_half_life),
      self_doubt_(timing),
      link_doubt_(timing),
      first_doubt_(timing),
      wary_until_(now + timing.wary_for),
      slice_ends_(now),
      expected_(now + timing.idle_slice) {}

void Comparison::watch(const Member& member, bool linked, bool in_record, Instant now) {
  Follower* follower = find(followers_, member.copy);
  if (follower == nullptr) {
    follower = &followers_.emplace_back(Follower{member});
    follower->pace.update({goal_.barrier, now}, {}, now);
    restart_silence(*follower, now);
  }
  if (in_record && !follower->in_record) {  // It has served its time.
    follower->pace.forgive();
    follower->losses.forgive();
  }
  follower->in_record = in_record;
  if (!linked && !in_record)
    std::erase_if(followers_, [&](const Follower& each) { return &each == follower; });
}

void Comparison::restart_silence(Follower& follower, Instant now) const {
  follower.silent_since = now;
  follower.look_at = follower.owes() ? now + timing_.nudge_after : kNever;
}

void Comparison::sealed(const Barrier& barrier, Instant now) {
  goal_ = {barrier, now};
  own_disk_.update(goal_, {barrier.round, own_synced_}, now);
  for (Follower& follower : followers_) {
    if (follower.pace.owes()) continue;
    follower.pace.update(goal_, follower.progress, now);
    if (!follower.asked) restart_silence(follower, now);
  }
}

void Comparison::own_disk_synced(Offset end, Instant now) {
  if (std::exchange(own_synced_, end) != end) own_disk_.update(goal_, {goal_.barrier.round, end}, now);
}

void Comparison::heard(CopyId copy, const Progress& progress, bool took_bytes, Instant now) {
  Follower* follower = find(followers_, copy);
  if (follower == nullptr) return;
  const Duration gap = silence(*follower, now);
  const bool was_quiet = std::exchange(follower->quiet_at, kNever) != kNever;
  const bool first_word = follower->heard_at == Instant();  // It had yet to learn of this tenure.
  if (gap > timing_.silence_limit / kNoiseMargin && !first_word && (follower->in_record || was_quiet)) {
    // A much longer one was a fault, and is no reason to be slower to see the next.
    const Duration limit = silence_limit(now);
    if (gap < kNoiseMargin * limit) noise_.add(std::min(gap, limit), now);
    // Whatever kept this one, such as a huge value, may keep another for as long again.
    const auto also_quiet = [](const Follower& other) { return other.in_record && other.quiet_at != kNever; };
    if (was_quiet && follower->in_record && std::ranges::any_of(followers_, also_quiet))
      excuse_until(now + std::min(gap, timing_.evict_after));
  }
  follower->heard_again |= was_quiet;
  follower->heard_at = now;
  follower->asked = false;
  follower->progress = progress;
  if (took_bytes) follower->pace.took_bytes();
  follower->pace.update(goal_, progress, now);
  restart_silence(*follower, now);
}

void Comparison::counted(CopyId copy, PacketCounts counts) {
  if (Follower* follower = find(followers_, copy)) follower->losses.end_slice(counts);
}

Duration Comparison::silence(const Follower& follower, Instant now) const {
  return follower.owes() ? now - follower.silent_since : Duration::zero();
}

// The least of the followers', since another may be sick.
std::optional<Duration> Comparison::tail() const {
  std::optional<Duration> least;
  for (const Follower& follower : followers_) {
    const std::optional<Duration> own = follower.in_record ? follower.pace.tail() : std::nullopt;
    if (own && (!least || own < least)) least = own;
  }
  return least;
}

Duration Comparison::silence_limit(Instant now) const {
  const Duration least = timing_.silence_limit * (now < wary_until_ ? kNoiseMargin : 1);
  return std::max(least, std::min(std::max(kNoiseMargin * noise_.value(now), 3 * tail().value_or(0us)),
                                  timing_.evict_after));
}

// A sick primary delays its followers unevenly, and one that it dropped could not help to replace it.
bool Comparison::may_blame(Instant now) const {
  return now >= std::max(excused_until_, all_silent_at_ + timing_.wary_for);
}

bool Comparison::others_lose(const Follower& follower, std::uint64_t packets) const {
  return std::ranges::any_of(followers_, [&](const Follower& other) {
    return &other != &follower && other.in_record && other.losses.lost_among_last(packets);
  });
}

bool Comparison::is_silent(CopyId copy, Instant now) const {
  const Follower* follower = find(followers_, copy);
  // A link that trickles raises the limit with its own gaps, and may be declared FAIL before it is reached.
  const Duration limit = std::min(silence_limit(now), kNoiseMargin * timing_.silence_limit);
  return follower != nullptr && silence(*follower, now) >= limit;
}

Instant Comparison::due() const {
  Instant due = busy_ ? slice_ends_ : expected_;
  for (const Follower& follower : followers_) {
    if (follower.heard_again) return follower.heard_at;
    if (busy_ && follower.in_record) due = std::min(due, follower.look_at);
  }
  return due;
}

void Comparison::judge(std::size_t witnesses, Probation& probation, Verdicts& verdicts, Instant now) {
  if (now > expected_) {
    own_lateness_ = std::max(own_lateness_, now - expected_);
    noise_.add(std::min(now - expected_, silence_limit(now)), now);
  }
  for (Follower& follower : followers_) {
    if (std::exchange(follower.heard_again, false)) verdicts.heard.push_back({follower.member.node});
    // By then commands wait without running.
    busy_ |= follower.in_record && silence(follower, now) >= timing_.fresh_for;
    if (busy_ && follower.in_record && now >= follower.look_at) look(follower, witnesses, verdicts, now);
  }
  if (now >= slice_ends_) end_slice(witnesses, probation, verdicts, now);
  expected_ = busy_ ? slice_ends_ : now + timing_.idle_slice;
}

// Halfway to the limit, every follower is asked for a sign of life. Another's answer then shows that this
// thread was running and its network was up while the one stayed silent.
void Comparison::look(Follower& follower, std::size_t witnesses, Verdicts& verdicts, Instant now) {
  const Duration silent_for = silence(follower, now);
  const Duration limit = silence_limit(now);
  const bool quiet = silent_for >= limit / 2;
  verdicts.nudges.push_back(follower.member.copy);
  for (Follower& other : followers_) {
    if (!quiet || !other.in_record || other.owes()) continue;
    verdicts.nudges.push_back(other.member.copy);
    other.asked = true;
    restart_silence(other, now);
  }
  if (!quiet) {
    follower.look_at = follower.silent_since + std::min(2 * silent_for, limit / 2);
    return;
  }
  follower.quiet_at = std::min(follower.quiet_at, now);
  verdicts.quiet.push_back({follower.member.node, silent_for});
  // A few losses in a row look like silence, and they may be on this machine's own link.
  const Duration allowed = others_lose(follower, kPacketsToRuleOutLoss)
                               ? std::max(3 * limit, timing_.two_lost_packets)
                           : doubts_itself(now) ? 3 * limit
                                                : limit;
  const Instant evict_at = std::max({follower.silent_since + allowed, follower.quiet_at + limit / 4});
  follower.look_at = std::min(now < evict_at ? evict_at : kNever, now + timing_.slice);

  const auto answers = [&](const Follower& other) {
    return other.in_record && other.heard_at > follower.quiet_at && other.quiet_at == kNever;
  };
  if (now < evict_at || !may_blame(now) ||
      std::cmp_less(std::ranges::count_if(followers_, answers), witnesses))
    return;
  QUORATE_PROBE("follower_silent");
  verdicts.evictions.push_back(
      {follower.member.copy,
       fmt::format("it was silent for {} ms, while another replica answered", to_millis(silent_for)),
       Symptom::kNoAnswers});
}

// Disks that share a device stall together, and the other may have finished just before. So it must complete
// a later sync too, or else the stall must be long.
bool Comparison::disk_hangs(const Pace& pace, const Pace& other, Instant now) const {
  const Instant since = pace.syncing_since();
  if (since == kNever) return false;
  return other.last_sync_began() > since + 4 * timing_.slice ||
         (!other.owes() && now > since + timing_.timely);
}

// Why `pace` is slow, if it is in the light of enough followers other than its own.
std::optional<Verdicts::Eviction> Comparison::slowness(const Pace& pace, const Follower* of,
                                                       std::size_t witnesses, Instant now) const {
  for (const Test& test : {kAcute, kFrequent, kChronic}) {
    if (pace.count_over(test.last, timing_.slow_margin) < test.over) continue;
    std::size_t against = 0;
    for (const Follower& other : followers_) {
      if (&other == of || !other.in_record || other.pace.count() == 0) continue;
      // A capped follower leaves the others so few rounds that their history is slow to fill.
      const bool known = other.pace.count() >= test.sample && other.pace.tail();
      const Duration bar = known ? slow_bar(usual_wait(other.pace, test), timing_.slow_margin)
                                 : std::max(slow_bar(other.pace.longest(test.sample, 0), timing_.slow_margin),
                                            2 * timing_.blind_bar);
      if (pace.count_over(test.last, bar) < test.over) continue;
      if (!pace.recurs(test.last, bar) && !disk_hangs(pace, other.pace, now)) continue;
      if (++against < witnesses) continue;
      const bool disk = pace.waits_for_disk(test.last);
      return Verdicts::Eviction{of ? of->member.copy : CopyId(),
                                fmt::format("{} {:.1f} ms, where another replica took {:.1f} ms",
                                            disk ? "its disk often took" : "its answers often took",
                                            millis(pace.longest(test.last, test.over / 2)),
                                            millis(other.pace.longest(test.last, test.over / 2))),
                                disk ? Symptom::kSlowDisk : Symptom::kLateAnswers};
    }
  }
  return std::nullopt;
}

// Noise that has passed may leave the bars high, and a long delay may look like a row of lost packets. But
// neither keeps every round slow.
std::optional<Verdicts::Eviction> Comparison::constant_delay(const Follower& follower,
                                                             std::size_t witnesses) const {
  const Duration quickest = follower.pace.shortest(kSlicesOfConstantDelay);
  const auto far_quicker = [&](const Follower& other) {
    return &other != &follower && other.in_record &&
           2 * other.pace.longest(kSlicesOfConstantDelay, kSlicesOfConstantDelay / 2) < quickest;
  };
  if (quickest <= timing_.blind_bar ||
      std::cmp_less(std::ranges::count_if(followers_, far_quicker), witnesses))
    return std::nullopt;
  const bool disk = follower.pace.waits_for_disk(kSlicesOfConstantDelay);
  return Verdicts::Eviction{
      follower.member.copy,
      fmt::format("{} never took less than {:.1f} ms, which is over twice another replica's usual time",
                  disk ? "its disk" : "its answers", millis(quickest)),
      disk ? Symptom::kSlowDisk : Symptom::kLateAnswers};
}

// Each long silence may be one lost packet, and a quick answer may end it. But this link has lost
// none.
std::optional<Verdicts::Eviction> Comparison::stutter(const Follower& follower, std::size_t witnesses) const {
  const auto steady = [&](const Follower& other) {
    return &other != &follower && other.in_record &&
           other.pace.longest(kSlicesOfConstantDelay, 0) < timing_.blind_bar;
  };
  if (!follower.pace.stalls_without_pause() || follower.losses.lost_among_last(kPacketsToRuleOutLoss) ||
      std::cmp_less(std::ranges::count_if(followers_, steady), witnesses))
    return std::nullopt;
  QUORATE_PROBE("follower_stutters");
  return Verdicts::Eviction{follower.member.copy,
                            "it fell silent again and again, while another replica kept pace",
                            Symptom::kLateAnswers};
}

// Its recent losses, if they stand out from those of enough others. Otherwise none.
PacketCounts Comparison::lossiness(const Follower& follower, unsigned lossy_slices,
                                   std::size_t witnesses) const {
  const PacketCounts spell = follower.losses.bad_spell(lossy_slices);
  if (spell.lost == 0) return {};
  const auto better = [&](const Follower& other) {
    return &other != &follower && other.in_record && other.losses.far_better_than(spell);
  };
  return std::cmp_less(std::ranges::count_if(followers_, better), witnesses) ? PacketCounts() : spell;
}

std::optional<Verdicts::Eviction> Comparison::sickness(const Follower& follower, std::size_t witnesses,
                                                       Instant now) const {
  const PacketCounts spell = lossiness(follower, kLossesToEvict, witnesses);
  if (spell.lost == 0) {
    const bool in_doubt = doubts_itself(now) || others_lose(follower, kPacketsOfDoubt);
    auto slow = in_doubt ? std::nullopt : slowness(follower.pace, &follower, witnesses, now);
    if (!slow && !in_doubt) slow = stutter(follower, witnesses);
    return slow ? slow : constant_delay(follower, witnesses);
  }
  QUORATE_PROBE("follower_lossy");
  return Verdicts::Eviction{follower.member.copy,
                            fmt::format("{} of {} packets to it were lost, and far fewer to another replica",
                                        spell.lost, spell.sent),
                            Symptom::kLateAnswers};
}

void Comparison::end_slice(std::size_t witnesses, Probation& probation, Verdicts& verdicts, Instant now) {
  slice_ends_ = now + timing_.slice;
  own_disk_.end_slice(busy_, now);
  bool owed = own_disk_.owes();
  for (Follower& follower : followers_) {
    // What a sick copy takes must not become the measure of the others when it is back.
    const bool on_probation = !follower.in_record && probation.bars(follower.member.node);
    const Pace::Slice* slice = follower.pace.end_slice(busy_ && !on_probation, now);
    // One lost packet can cause a long silence, so that counts only as the slice in which it ends.
    if (const std::size_t silent = silence(follower, now) / timing_.slice; silent >= kSlicesOfLongSilence)
      follower.pace.excuse(silent + 1);
    follower.lag =
        std::max(slice ? follower.pace.longest_round(kSlicesOfDoubt) : 0us, silence(follower, now));
    owed |= follower.in_record && follower.pace.owes();
    if (slice && on_probation) watch_probation(follower, slice->wait, probation, now);
  }

  if (busy_ && may_blame(now)) {
    for (const Follower& follower : followers_) {
      auto eviction = follower.in_record ? sickness(follower, witnesses, now) : std::nullopt;
      if (!eviction) continue;
      QUORATE_PROBE("follower_slow");
      verdicts.evictions.push_back(std::move(*eviction));
    }
  }
  verdicts.bar = tail() ? slow_bar(*tail(), timing_.slow_margin) : timing_.blind_bar;
  if (busy_) verdicts.symptom = own_symptom(now);
  own_lateness_ = {};
  busy_ = std::exchange(commands_in_slice_, false) || (busy_ && owed);
}

// A copy costs nothing if it is not much slower than the slowest follower in sync or, if there is none,
// than the primary's own disk.
void Comparison::watch_probation(const Follower& follower, Duration wait, Probation& probation, Instant now) {
  std::optional<Duration> bar;
  for (const Follower& other : followers_) {
    if (other.in_record)
      bar = std::max(bar, std::optional(timing_.slow_margin + 2 * usual_wait(other.pace, kAcute)));
  }
  if (!bar) bar = std::max(timing_.last_resort / 2, timing_.slow_margin + 2 * usual_wait(own_disk_, kAcute));
  const bool lossy = follower.losses.lost_among_last(kCleanPacketsToReturn) &&
                     lossiness(follower, kLossesToKeepOut, 1).lost > 0;
  probation.observe(follower.member.node, wait <= bar && !lossy, now);
  if (wait >= *bar + kNoiseMargin * timing_.silence_limit) probation.start_over(follower.member.node, now);
}

// It takes two followers to show that the trouble is not one of theirs. A sick primary may have blamed one of
// them already, so that one counts too.
std::optional<Symptom> Comparison::own_symptom(Instant now) {
  const auto in_record = static_cast<std::size_t>(std::ranges::count(followers_, true, &Follower::in_record));
  if (in_record == 0 || followers_.size() < 2) return std::nullopt;
  if (in_record > 1 && slowness(own_disk_, nullptr, in_record, now))
    return self_doubt_.found(Symptom::kSlowDisk, now);
  Duration least_lag = Duration::max();
  bool all_quiet = now >= excused_until_;
  bool all_lossy = true;
  bool any_lossy = false;
  for (const Follower& follower : followers_) {
    if (!follower.in_record && in_record > 1) continue;
    least_lag = std::min(least_lag, follower.lag);
    all_quiet &= follower.quiet_at != kNever;
    all_lossy = all_lossy && follower.losses.bad_spell(kLossesToDoubt).lost > 0;
    any_lossy = any_lossy || follower.losses.bad_spell(kLossesToAsk).lost > 0;
  }
  if (all_quiet && least_lag >= silence_limit(now)) all_silent_at_ = now;
  const auto symptom = self_doubt_.observe(std::max(least_lag, own_lateness_), all_quiet, now);
  if (symptom || !any_lossy) return symptom;
  return (all_lossy ? link_doubt_ : first_doubt_).found(Symptom::kLateAnswers, now);
}

}  // namespace quorate::replication
