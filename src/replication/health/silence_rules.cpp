// How the Judge finds a follower that is silent while another answers.
#include <fmt/core.h>

#include "replication/health/judge.h"

namespace quorate::replication {

// The least of the followers', since another may be sick.
std::optional<Duration> Judge::tail() const {
  std::optional<Duration> least;
  for (const Row& row : evidence_.rows) {
    const std::optional<Duration> own = row.in_record ? row.pace.tail() : std::nullopt;
    if (own && (!least || own < least)) least = own;
  }
  return least;
}

Duration Judge::silence_limit() const {
  const Duration least = timing_.silence_limit * (now_ < evidence_.wary_until ? kNoiseMargin : 1);
  const Duration noisy = std::max(kNoiseMargin * evidence_.noise.value(now_), 3 * tail().value_or(0us));
  return std::max(least, std::min(noisy, timing_.evict_after));
}

// A sick primary delays its followers unevenly, and one that it dropped could not help to replace it.
bool Judge::may_blame() const {
  return !starved() && now_ >= std::max(evidence_.excused_until, evidence_.all_silent_at + timing_.wary_for);
}

bool Judge::others_lose(const Row& row, std::uint64_t packets) const {
  return count_others(&row, [&](const Row& other) { return other.losses.lost_among_last(packets); }) > 0;
}

// The limit for silence will not do. Noise crosses it now and then, which would bring a sick copy back, and a
// link that trickles raises it with its own gaps, and may be declared FAIL before it is reached.
bool Judge::is_silent(const Row& row) const {
  const Duration own_stall = std::max(row.own_stall, now_ - evidence_.expected);  // An answer may be unread.
  return row.silence(now_) - own_stall >=
         kNoiseMargin * (timing_.silence_limit + evidence_.starvation.wait(now_));
}

Instant Judge::silence_convicts_at(const Row& row) const {
  const Duration limit = silence_limit();
  // A few losses in a row look like silence, and they may be on this machine's own link.
  const Duration allowed = others_lose(row, kPacketsToRuleOutLoss)
                               ? std::max(3 * limit, timing_.two_lost_packets)
                           : doubts_itself() ? 3 * limit
                                             : limit;
  return std::max(row.silent_since + allowed, row.quiet_at + limit / 4);
}

// Halfway to the limit, every follower was asked for a sign of life. Another's answer shows that this thread
// was running and its network was up while the one stayed silent.
Judge::Finding Judge::silence(const Row& row) const {
  const auto answers = [&](const Row& other) {
    return other.heard_at > row.quiet_at && other.quiet_at == kNever;
  };
  if (now_ < silence_convicts_at(row) || !may_blame() || !witnessed(row, answers)) return std::nullopt;
  return Verdicts::Eviction{
      row.member.copy,
      fmt::format("it was silent for {} ms, while another replica answered", to_millis(row.silence(now_))),
      Symptom::kNoAnswers};
}

}  // namespace quorate::replication
