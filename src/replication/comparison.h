// Finds a sick copy by comparing it with the others. Load on the primary, or on everything, makes all of them
// late together, and so convicts none. Every limit also rises with the delays that healthy copies have shown.
#pragma once

#include "replication/losses.h"
#include "replication/pace.h"
#include "replication/probation.h"
#include "replication/recent_worst.h"
#include "replication/self_doubt.h"
#include "replication/verdicts.h"

namespace quorate::replication {

class Comparison {
 public:
  Comparison(const Timing& timing, Instant now);

  // ---- Samples ----

  // Called for every follower whenever it is linked or in the record, or stops being so.
  void watch(const Member& member, bool linked, bool in_record, Instant now);
  void commands_ran() { busy_ = commands_in_slice_ = true; }
  void sealed(const Barrier& barrier, Instant now);
  void heard(CopyId copy, const Progress& progress, bool took_bytes, Instant now);
  void own_disk_synced(Offset end, Instant now);
  bool slice_is_over(Instant now) const { return now >= slice_ends_; }
  void counted(CopyId copy, PacketCounts counts);  // Once for each slice.
  void excuse_until(Instant until) { excused_until_ = std::max(excused_until_, until); }

  // ---- Verdicts ----

  Instant due() const;
  // `witnesses` followers must be well, and stay, for another to be evicted.
  void judge(std::size_t witnesses, Probation& probation, Verdicts& verdicts, Instant now);
  // It has been silent for so long that the shard cannot count on it.
  bool is_silent(CopyId copy, Instant now) const;
  Duration own_sync_time() const { return own_disk_.longest(Pace::kSlices, 0); }  // The longest, lately.

 private:
  struct Follower {
    Member member;
    bool in_record = false;
    Progress progress;
    Pace pace;
    Losses losses;
    Duration lag{};  // Of its rounds, in the last slices.
    Instant heard_at{};
    Instant silent_since{};     // It has owed something, and said nothing, since then.
    Instant look_at = kNever;   // When to do something about that.
    Instant quiet_at = kNever;  // When that was first reported.
    bool heard_again = false;   // And the end of it has yet to be.
    bool asked = false;         // For a sign of life, while it owed no round.

    bool owes() const { return asked || pace.owes(); }
  };

  Duration silence_limit(Instant now) const;
  Duration silence(const Follower& follower, Instant now) const;
  std::optional<Duration> tail() const;
  bool doubts_itself(Instant now) const { return self_doubt_.fresh(now) || link_doubt_.fresh(now); }
  bool others_lose(const Follower& follower, std::uint64_t packets) const;
  bool may_blame(Instant now) const;
  void restart_silence(Follower& follower, Instant now) const;
  void look(Follower& follower, std::size_t witnesses, Verdicts& verdicts, Instant now);
  void end_slice(std::size_t witnesses, Probation& probation, Verdicts& verdicts, Instant now);
  std::optional<Verdicts::Eviction> slowness(const Pace& pace, const Follower* of, std::size_t witnesses,
                                             Instant now) const;
  std::optional<Verdicts::Eviction> constant_delay(const Follower& follower, std::size_t witnesses) const;
  std::optional<Verdicts::Eviction> stutter(const Follower& follower, std::size_t witnesses) const;
  PacketCounts lossiness(const Follower& follower, unsigned lossy_slices, std::size_t witnesses) const;
  std::optional<Verdicts::Eviction> sickness(const Follower& follower, std::size_t witnesses,
                                             Instant now) const;
  bool disk_hangs(const Pace& pace, const Pace& other, Instant now) const;
  void watch_probation(const Follower& follower, Duration wait, Probation& probation, Instant now);
  std::optional<Symptom> own_symptom(Instant now);

  const Timing& timing_;
  std::vector<Follower> followers_;
  Pace::Goal goal_;
  Pace own_disk_;
  Offset own_synced_;
  RecentWorst noise_;  // Silences that came to nothing, and this thread's own lateness.
  SelfDoubt self_doubt_;
  SelfDoubt link_doubt_;   // For losses, which must not wait for the long pauses that plain load brings.
  SelfDoubt first_doubt_;  // For losses on one link, which may be the first of them. It excuses no follower.
  const Instant wary_until_;
  Instant excused_until_{};
  Instant all_silent_at_{};
  Instant slice_ends_;
  Instant expected_;         // The next call of judge().
  Duration own_lateness_{};  // In this slice.
  bool busy_ = false;        // Clients may be waiting.
  bool commands_in_slice_ = false;
};

}  // namespace quorate::replication
