// The Judge's fixed deadlines.
#include "replication/health/judge.h"

namespace quorate::replication {
namespace {

constexpr std::size_t kSlicesOfOwnSyncs = 64;

}  // namespace

Duration Judge::lateness(const Row& row) const {
  if (row.reached.passes(evidence_.sealed.barrier)) return {};
  return std::max(evidence_.clock.read(now_) - row.progress_at, row.sync_wait.length());
}

// A follower may have to finish one sync before it begins the one that it owes.
Duration Judge::allowing_for_syncs(Duration deadline) const {
  const Duration own_sync = evidence_.own_disk.longest(kSlicesOfOwnSyncs, 0);
  return std::max(deadline, std::min(deadline + 2 * own_sync, timing_.slowest_sync));
}

std::optional<Duration> Judge::least_lateness() const {
  std::optional<Duration> least;
  for (const Row& row : evidence_.rows) {
    if (!row.in_record || !row.unfit.empty()) continue;
    // Over a link that trickles they are late by turns, so one that is on its way out speaks for no other.
    const Duration at_least = now_ < row.overdue_until ? timing_.timely : Duration::zero();
    least = std::min(least.value_or(Duration::max()), std::max(lateness(row), at_least));
  }
  return least;
}

bool Judge::spares_all() const {
  const std::optional<Duration> least = least_lateness();
  return least >= timing_.timely && least < timing_.evict_all_after;
}

// A closed link is almost always a crash. Evicting on it alone is safe, and spares the shard the wait for a
// FAIL. It needs a timely follower to remain, since otherwise the trouble may be here.
bool Judge::has_hung_up(const Row& row) const {
  return row.hung_up_at <= now_ - timing_.call_again &&
         witnessed(row, [&](const Row& other) { return other.linked && lateness(other) < timing_.timely; });
}

bool Judge::stalls_admission(const Row& row) const {
  return lateness(row) > allowing_for_syncs(timing_.admission_patience);
}

std::ptrdiff_t Judge::copies_needed() const {
  const auto sound = [&](const Row& row) {
    return row.unfit.empty() && row.hung_up_at == kNever && !is_silent(row);
  };
  return std::ptrdiff_t{evidence_.min_copies} - 1 - static_cast<std::ptrdiff_t>(count_others(nullptr, sound));
}

std::vector<NodeId> Judge::out_of_reach() const {
  std::vector<NodeId> late;
  bool some_answer = false;
  Duration longest{};
  for (const Row& row : evidence_.rows) {
    if (!row.in_record) continue;
    longest = std::max(longest, lateness(row));
    if (lateness(row) >= timing_.abdicate_after) {
      late.push_back(row.member.node);
    } else {
      some_answer = true;
    }
  }
  if (some_answer && longest < timing_.cut_off_after) late.clear();
  return late;
}

}  // namespace quorate::replication
