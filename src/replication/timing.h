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
  Duration offer_again = 20ms;        // Between a slot move's tries to reach its target.
  Duration apply_every = 50ms;        // A follower applies in bulk, which lets the dataset prefetch.
  Duration keep_backlog_for = 10min;  // For a copy that left and may come back.

  // ---- Leaving the in-sync set ----

  Duration evict_after = given.evict_after;  // With no progress at all.
  Duration judge_every = evict_after / 8;
  Duration timely = evict_after / 2;  // A follower that is less late shows that the primary is not at fault.
  Duration abdicate_after = evict_after * 3 / 2;   // When all followers, or its own disk, are this late.
  Duration abdicate_again = abdicate_after / 4;    // Between repeats of that request.
  Duration evict_all_after = evict_after * 5 / 2;  // When all are late, and none has taken over.
  Duration cut_off_after = evict_after * 3;  // When one is this late, no ballot has been able to drop it.
  Duration call_again = 15ms;                // For a follower that closed its link to open another.
  Duration hang_up_grace = fresh_for;        // After a stall here, a closed link proves nothing.

  // ---- Joining it ----

  Duration admission_patience = evict_after / 4;  // For a copy that holds up replies before it is admitted.
  Duration first_probation = 500ms;               // Doubles with each relapse.
  Duration longest_probation = 8s;
  Duration forgive_after = 30s;

  Duration patience(bool bulk) const { return bulk ? bulk_patience : link_patience; }
};

}  // namespace quorate::replication
