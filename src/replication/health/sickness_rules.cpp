// How the Judge finds a copy that answers, but more slowly than another or over a link that loses packets.
#include <fmt/core.h>

#include "base/testing.h"
#include "replication/health/judge.h"
#include "replication/health/slow_bar.h"

namespace quorate::replication {
namespace {

// A copy is slow if `over` of its `last` slices exceed a bar, which is set by another copy's `sample` slices
// without their `outliers`.
struct Test {
  std::size_t last, over, sample, outliers;
};
constexpr Test kAcute{10, 8, 32, 3};
constexpr Test kFrequent{20, 8, 64, 1};
constexpr Test kChronic{64, 16, 64, 1};
constexpr std::size_t kSlicesOfConstantDelay = 24;
constexpr std::size_t kSlicesOfChange = 32;
constexpr std::size_t kWaitsOfASample = 4;
constexpr Duration kOneLostPacket = 200ms;  // What it can cost before Linux 6.15.

// In how many slices a link must have lost packets.
constexpr unsigned kLossesToEvict = 16;
constexpr unsigned kLossesToDoubt = 3;
constexpr unsigned kLossesToAsk = 2;
constexpr unsigned kLossesToKeepOut = 2;
constexpr std::uint64_t kCleanPacketsToReturn = 100;
constexpr std::uint64_t kPacketsOfDoubt = 30;  // After another link's loss, no follower is called slow.

Duration usual_wait(const Pace& pace, const Test& test) {
  return std::max(pace.longest(test.sample, test.outliers), pace.tail().value_or(Duration::zero()));
}

double millis(Duration duration) { return static_cast<double>(duration.count()) / 1000; }

// The two figures are those that convicted it, so the first is over twice the second and the margin.
Verdicts::Eviction slower(const Evidence::Row* row, bool disk, Duration took, Duration other_took) {
  return {row ? row->member.copy : CopyId(),
          fmt::format("its {} often took {:.1f} ms, where another replica took {:.1f} ms",
                      disk ? "disk" : "answers", millis(took), millis(other_took)),
          disk ? Symptom::kSlowDisk : Symptom::kLateAnswers};
}

}  // namespace

// Disks that share a device stall together, and the other may have finished just before. So it must complete
// a later sync too, or else the stall must be long. And one wait may span two syncs, each twice the other's.
bool Judge::disk_hangs(const Pace& pace, const Pace& other) const {
  const Instant since = pace.syncing_since();
  if (since == kNever || now_ - since < 4 * other.last_sync_took()) return false;
  return other.last_sync_began() > since + 4 * timing_.slice ||
         (!other.owes() && now_ > since + timing_.timely);
}

Judge::Finding Judge::often_slow(const Pace& pace, const Row* row, std::size_t witnesses) const {
  for (const Test& test : {kAcute, kFrequent, kChronic}) {
    if (pace.count_over(test.last, margin()) < test.over) continue;
    Duration other_took{};
    const auto quicker = [&](const Row& other) {
      if (other.pace.count() == 0) return false;
      // A capped follower leaves the others so few rounds that their history is slow to fill.
      const bool known = other.pace.count() >= test.sample && other.pace.tail();
      const Duration usual = known ? usual_wait(other.pace, test) : other.pace.longest(test.sample, 0);
      const Duration bar = std::max(slow_bar(usual, margin()), known ? 0us : 2 * timing_.blind_bar);
      if (pace.count_over(test.last, bar) < test.over ||
          !(pace.recurs(test.last, bar) || disk_hangs(pace, other.pace)))
        return false;
      other_took = usual;
      return true;
    };
    if (count_others(row, quicker) >= witnesses)
      return slower(row, pace.waits_for_disk(test.last), pace.longest(test.last, test.over / 2), other_took);
  }
  return std::nullopt;
}

// Noise lengthens a copy's slower waits, and so the bars above. Only a sickness lengthens its quicker ones.
Judge::Finding Judge::steadily_slow(const Pace& pace, const Row* row, std::size_t witnesses) const {
  // Each long silence may be one lost packet, unless no link has lost any.
  const bool lossy = row != nullptr && (row->losses.lost_among_last(kPacketsToRuleOutLoss) ||
                                        others_lose(*row, kPacketsToRuleOutLoss));
  for (const SteadyTest& test : kSteadyTests) {
    if (pace.count_unforgiven() < test.slices || pace.count_ended(test.slices) < kWaitsOfASample) continue;
    if (test.contrast > 0 && lossy && pace.longest(test.slices, 0) >= kOneLostPacket) continue;
    const Duration took = std::min(pace.base(test.slices, lossy), pace.base(test.slices / 4, lossy));
    if (took <= margin()) continue;
    Duration other_took{};
    const auto quicker = [&](const Row& other) {
      const Duration usual = std::max(other.pace.median(test.slices), other.pace.base(test.slices / 4));
      const Duration bar = test.bar(usual, margin());
      if (4 * other.pace.count() < test.slices || took <= bar || !pace.recurs(test.slices, bar)) return false;
      other_took = usual;
      return true;
    };
    if (count_others(row, quicker) < witnesses) continue;
    QUORATE_PROBE("copy_steadily_slow");
    Verdicts::Eviction eviction = slower(row, pace.waits_for_disk(test.slices), took, other_took);
    eviction.if_host_is_slow = test.if_host_is_slow;
    return eviction;
  }
  return std::nullopt;
}

// Stalls of the primary, or lost packets, can strike one follower's rounds alone.
Judge::Finding Judge::stutters(const Row& row) const {
  const std::optional<Stalls::Stutter> stutter = row.pace.stalls().stutter(now_);
  if (!stutter || others_lose(row, kPacketsToRuleOutLoss)) return std::nullopt;
  if (stutter->mean > kOneLostPacket / 2 && row.losses.lost_among_last(kPacketsToRuleOutLoss))
    return std::nullopt;
  const auto prompt = [&](const Row& other) {
    const Duration longest =
        other.pace.longest_round(std::min<std::size_t>(stutter->span / timing_.slice + 1, Pace::kSlices));
    return other.pace.count() > 0 &&
           stutter->mean > margin() + 2 * std::max(longest, evidence_.own_stalls.value(now_));
  };
  if (!witnessed(row, prompt)) return std::nullopt;
  return Verdicts::Eviction{row.member.copy, stutter->describe(), Symptom::kLateAnswers};
}

// A long delay may look like a row of lost packets. But those do not keep every round slow.
Judge::Finding Judge::never_quick(const Row& row) const {
  const Duration quickest = row.pace.shortest(kSlicesOfConstantDelay);
  const auto far_quicker = [&](const Row& other) {
    return 2 * other.pace.longest(kSlicesOfConstantDelay, kSlicesOfConstantDelay / 2) < quickest;
  };
  if (quickest <= timing_.blind_bar || !witnessed(row, far_quicker)) return std::nullopt;
  const bool disk = row.pace.waits_for_disk(kSlicesOfConstantDelay);
  return Verdicts::Eviction{
      row.member.copy,
      fmt::format("{} never took less than {:.1f} ms, which is over twice another replica's usual time",
                  disk ? "its disk" : "its answers", millis(quickest)),
      disk ? Symptom::kSlowDisk : Symptom::kLateAnswers};
}

// Its recent losses, if they stand out from those of enough others. Otherwise none.
PacketCounts Judge::lossiness(const Row& row, unsigned lossy_slices, std::size_t witnesses) const {
  const PacketCounts spell = row.losses.bad_spell(lossy_slices);
  const auto better = [&](const Row& other) { return other.losses.far_better_than(spell); };
  return spell.lost == 0 || count_others(&row, better) < witnesses ? PacketCounts() : spell;
}

Judge::Finding Judge::sickness(const Row& row) const {
  if (!may_blame()) return std::nullopt;
  if (const PacketCounts spell = lossiness(row, kLossesToEvict, witnesses()); spell.lost > 0) {
    QUORATE_PROBE("follower_lossy");
    return Verdicts::Eviction{
        row.member.copy,
        fmt::format("{} of {} packets to it were lost, and far fewer to another replica", spell.lost,
                    spell.sent),
        Symptom::kLateAnswers};
  }
  const bool in_doubt = doubts_itself() || others_lose(row, kPacketsOfDoubt);
  Finding finding = in_doubt ? std::nullopt : often_slow(row.pace, &row, witnesses());
  if (!finding) finding = stutters(row);
  if (!finding) finding = never_quick(row);
  return finding ? finding : steadily_slow(row.pace, &row, witnesses());
}

// A copy costs nothing if it is not much slower than the slowest follower in sync or, if there is none,
// than the primary's own disk.
Judge::Conduct Judge::conduct(const Row& on_probation, Duration wait) const {
  std::optional<Duration> bar, base;
  Duration median{};
  for (const Row& other : evidence_.rows) {
    if (!other.in_record) continue;
    bar = std::max(bar, std::optional(margin() + 2 * usual_wait(other.pace, kAcute)));
    base = std::max(base, std::optional(other.pace.base(Pace::kSlices)));
    median = std::max(median, other.pace.median(2 * kSlicesOfChange));
  }
  if (!bar) bar = std::max(timing_.last_resort / 2, margin() + 2 * usual_wait(evidence_.own_disk, kAcute));
  if (wait >= *bar + kNoiseMargin * timing_.silence_limit) return Conduct::kSickAgain;
  // A little below the bar that convicts, so that a copy which is near it does not come and go.
  // Where only some rounds need a sync, a sound copy's median is far above its base, so like goes with like.
  const auto exceeds = [&](Duration own, Duration others) {
    return std::min(wait, own) > timing_.slow_margin + others * 3 / 2;
  };
  const bool steadily = base && !others_lose(on_probation, kCleanPacketsToReturn) &&
                        (exceeds(on_probation.pace.base(kSlicesOfChange), *base) ||
                         exceeds(on_probation.pace.median(2 * kSlicesOfChange), median));
  const bool lossy = on_probation.losses.lost_among_last(kCleanPacketsToReturn) &&
                     lossiness(on_probation, kLossesToKeepOut, 1).lost > 0;
  return wait > bar || steadily || lossy ? Conduct::kLate : Conduct::kKeepsPace;
}

// It takes two followers to show that the trouble is not one of theirs. A sick primary may have blamed one of
// them already, so that one counts too.
std::optional<Judge::OwnCase> Judge::own_case() const {
  const auto in_record = static_cast<std::size_t>(std::ranges::count(evidence_.rows, true, &Row::in_record));
  if (in_record == 0 || evidence_.rows.size() < 2) return std::nullopt;
  OwnCase own{.all_quiet = now_ >= evidence_.excused_until};
  if (in_record > 1 && !starved()) {
    const Finding steady = steadily_slow(evidence_.own_disk, nullptr, witnesses());
    own.slow_disk =
        (steady && !steady->if_host_is_slow) || often_slow(evidence_.own_disk, nullptr, in_record);
  }
  for (const Row& row : evidence_.rows) {
    if (!row.in_record && in_record > 1) continue;
    own.lag = std::min(own.lag, row.lag);
    own.all_quiet = own.all_quiet && row.quiet_at != kNever;
    own.all_lossy = own.all_lossy && row.losses.bad_spell(kLossesToDoubt).lost > 0;
    own.any_lossy = own.any_lossy || row.losses.bad_spell(kLossesToAsk).lost > 0;
    own.all_slowed = own.all_slowed && row.lag > margin() &&
                     row.pace.base(kSlicesOfChange) > margin() + row.pace.base(Pace::kSlices) * 3 / 2;
  }
  return own;
}

Duration Judge::usual_bar() const {
  return tail() ? slow_bar(*tail(), timing_.slow_margin) : timing_.blind_bar;
}

}  // namespace quorate::replication
