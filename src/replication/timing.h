// Replication's timers, each named for its purpose. `Timing{timeouts}` derives them from the settings. None
// of them bears on safety.
#pragma once

#include <algorithm>

#include "base/timeouts.h"

namespace quorate::replication {

struct Timing {
  Timeouts given;

  // With no confirmed round for this long, a primary confirms before it executes. So one that was paused long
  // enough to be replaced gives clean redirects.
  Duration fresh_for = std::min<Duration>(500ms, given.node_timeout / 2);
  Duration heartbeat = fresh_for / 2;  // Between the rounds of an idle shard.
  Duration stall = fresh_for / 2;      // A loop that comes this much later than it asked to has stalled.

  // ---- Links ----

  Duration keep_alive = fresh_for;                                       // The longest with nothing sent.
  Duration link_patience = std::max(given.evict_after, 3 * keep_alive);  // A silent link is given up.
  Duration bulk_patience = 5 * link_patience;  // The same for a copy that would have to start over.
  Duration first_redial = 1ms;                 // Doubles after each failure.
  Duration longest_redial = 200ms;
  Duration offer_again = 20ms;  // Between a slot move's tries to reach its target.
  Duration apply_every = 50ms;  // A follower applies in bulk, which lets the dataset prefetch.
  // The longest that a follower sleeps through its sync's end, in wait for the next round.
  Duration report_sync_within = std::min<Duration>(2ms, given.slow_margin / 2);
  Duration keep_backlog_for = 10min;  // For a copy that left and may come back.

  // ---- Leaving the in-sync set ----

  Duration evict_after = given.evict_after;  // With no progress at all.
  Duration judge_every = evict_after / 8;
  Duration timely = evict_after / 2;  // A follower that is less late shows that the primary is not at fault.
  // A healthy disk may take this long. Shorter deadlines grow towards it with the primary's own syncs.
  Duration slowest_sync = 500ms;
  // The next steps have no timely copy to go by, and may leave the shard with one, so they always allow that.
  Duration last_resort = std::max(evict_after, slowest_sync);
  Duration abdicate_after = last_resort * 3 / 2;   // When all followers, or its own disk, are this late.
  Duration abdicate_again = abdicate_after / 4;    // Between repeats of that request.
  Duration evict_all_after = last_resort * 5 / 2;  // When all are late, and none has taken over.
  Duration cut_off_after = last_resort * 3;  // When one is this late, no ballot has been able to drop it.
  Duration call_again = 15ms;                // For a follower that closed its link to open another.
  Duration hang_up_grace = fresh_for;        // After a stall here, a closed link proves nothing.

  // ---- Leaving it early, by comparison ----

  Duration slow_margin = given.slow_margin;  // Beyond twice another copy's time.
  Duration slice = 25ms;                     // Copies are compared by their longest wait in each.
  // A turn of compaction should take no longer. An answer may wait for several, and copies compact one at a
  // time, so longer turns would make a sound copy stand out.
  Duration compaction_turn = slow_margin / 5;
  Duration idle_slice = std::min(judge_every, fresh_for);
  Duration blind_bar = 20 * slow_margin;  // For a late round, until it is known what is usual.
  Duration nudge_after = 4ms;             // Of silence from a follower that owes an answer.
  // The shortest silence for which one follower is evicted while another answers. It is longer after delays
  // that came to nothing, and early in a tenure, when little is known of those. Whoever raises `evict-after`
  // wants silent replicas waited for.
  Duration silence_limit = evict_after > Timeouts().evict_after ? evict_after : 10 * slow_margin;
  Duration two_lost_packets = 650ms;  // TCP's wait after two in a row, before Linux 6.15, and a margin.
  Duration noise_half_life = 15s;
  Duration wary_for = 1s;
  Duration gap_half_life = 1s;   // How long a follower remembers a gap in the stream.
  Duration doubt_after = 100ms;  // Of late rounds, before a primary asks to be examined.
  Duration doubt_again = 500ms;  // Doubles while they go on.
  Duration longest_doubt_pause = 30s;

  // ---- Joining it ----

  Duration admission_patience = last_resort / 4;  // For a copy that holds up replies before it is admitted.
  Duration brief_probation = 150ms;               // Of keeping pace, after what may have been a false alarm.
  Duration first_probation = 500ms;               // It doubles with each relapse.
  Duration longest_probation = 16s;
  Duration forgive_after = 60s;
  Duration report_advance_every = 250ms;
  Duration log_after = 100ms;  // Of catching up, before a whole copy offers to be its shard's logger.

  Duration patience(bool bulk) const { return bulk ? bulk_patience : link_patience; }
};

}  // namespace quorate::replication
