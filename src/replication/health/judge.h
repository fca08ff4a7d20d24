// Every rule by which a primary judges its followers and itself. A Judge is made for one moment, and its
// answers depend only on the evidence, the timers and that moment.
//
// The deadlines hold whatever the other copies do. The comparisons act much sooner. Load on the primary, or
// on everything, makes all copies late together and so convicts none, and a starved primary compares nothing.
#pragma once

#include <optional>

#include "replication/health/evidence.h"
#include "replication/health/verdicts.h"
#include "replication/timing.h"

namespace quorate::replication {

class Judge {
 public:
  using Row = Evidence::Row;
  using Finding = std::optional<Verdicts::Eviction>;

  static constexpr int kNoiseMargin =
      4;  // A silence must be this many times the longest that came to nothing.

  Judge(const Evidence& evidence, const Timing& timing, Instant now)
      : evidence_(evidence), timing_(timing), now_(now) {}

  // ---- Deadlines, in deadline_rules.cpp ----

  Duration lateness(const Row& row) const;  // The time since it last made progress on what it owes.
  // When every follower is late the fault is more likely here, and evicting them would leave no candidate.
  bool spares_all() const;
  bool must_abdicate() const { return spares_all() && least_lateness() >= timing_.abdicate_after; }
  bool is_overdue(const Row& row) const { return lateness(row) >= allowing_for_syncs(timing_.evict_after); }
  bool has_hung_up(const Row& row) const;
  bool stalls_admission(const Row& row) const;
  // How many more copies the shard needs to take writes, or soon will.
  std::ptrdiff_t copies_needed() const;
  std::vector<NodeId> out_of_reach() const;  // As ShardCopy::out_of_reach.

  // ---- Silence, in silence_rules.cpp ----

  bool starved() const { return now_ < evidence_.starvation.until(); }
  Duration silence_limit() const;
  bool is_silent(const Row& row) const;  // For so long that the shard cannot count on it.
  // For a follower that has been reported as quiet.
  Instant silence_convicts_at(const Row& row) const;
  Finding silence(const Row& row) const;

  // ---- Slowness and loss, in sickness_rules.cpp ----

  Finding sickness(const Row& row) const;

  enum class Conduct { kKeepsPace, kLate, kSickAgain };
  Conduct conduct(const Row& on_probation, Duration wait) const;  // In a slice with that longest wait.

  struct OwnCase {
    bool slow_disk = false;
    Duration lag = Duration::max();  // The least of the followers'.
    bool all_quiet = false;
    bool all_lossy = true;
    bool any_lossy = false;
    bool all_slowed = true;  // Even their quicker rounds take far longer than they did.
  };
  std::optional<OwnCase> own_case() const;  // None unless there are two followers to go by.
  Duration usual_bar() const;               // As in Sluggish.

 private:
  // How many packets a link must have carried with no loss, for its silences not to be lost packets.
  static constexpr std::uint64_t kPacketsToRuleOutLoss = 500;

  // So many followers must be well, and stay, for another to be evicted.
  std::size_t witnesses() const { return std::max(evidence_.min_copies, 2U) - 1; }
  // Of the followers in the record, apart from `row`.
  std::size_t count_others(const Row* row, const auto& test) const {
    return std::ranges::count_if(
        evidence_.rows, [&](const Row& other) { return &other != row && other.in_record && test(other); });
  }
  bool witnessed(const Row& row, const auto& test) const { return count_others(&row, test) >= witnesses(); }

  std::optional<Duration> least_lateness() const;
  Duration allowing_for_syncs(Duration deadline) const;

  std::optional<Duration> tail() const;
  bool may_blame() const;
  bool doubts_itself() const { return now_ < evidence_.examined_until; }
  bool others_lose(const Row& row, std::uint64_t packets) const;

  Duration margin() const { return timing_.slow_margin + evidence_.starvation.wait(now_); }
  bool disk_hangs(const Pace& pace, const Pace& other) const;
  // In these two, `row` is null for the primary's own disk.
  Finding often_slow(const Pace& pace, const Row* row, std::size_t witnesses) const;
  Finding steadily_slow(const Pace& pace, const Row* row, std::size_t witnesses) const;
  Finding stutters(const Row& row) const;
  Finding never_quick(const Row& row) const;
  PacketCounts lossiness(const Row& row, unsigned lossy_slices, std::size_t witnesses) const;

  const Evidence& evidence_;
  const Timing& timing_;
  const Instant now_;
};

}  // namespace quorate::replication
