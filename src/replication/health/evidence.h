// The one table of what a primary has seen of its followers and of itself. The EvictionPolicy writes it, and
// the Judge reads it.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "replication/control.h"
#include "replication/health/pace.h"
#include "replication/health/starvation.h"
#include "replication/health/sync_wait.h"
#include "replication/losses.h"
#include "replication/recent_worst.h"
#include "replication/wait_clock.h"

namespace quorate::replication {

struct Evidence {
  // A follower that is linked or in the record.
  struct Row {
    Member member;
    bool in_record = false;
    bool linked = false;
    bool joining = false;         // Its admission has begun, and no record names it yet.
    Instant hung_up_at = kNever;  // When its end closed the link, if it has made no other since.
    std::string unfit;            // Why it must leave the record, however timely it is.

    Progress said;  // In its last answer.
    Progress reached;
    Offset end;
    Duration progress_at;  // When it last acknowledged more, or was given a round while it owed none.
    SyncWait sync_wait;

    Pace pace;
    Losses losses;
    Duration lag{};  // Of its rounds, in the last slices.

    Instant heard_at{};
    Instant silent_since{};     // It has owed something, and said nothing, since then.
    Duration own_stall{};       // The primary's longest since then.
    Instant look_at = kNever;   // When to do something about that.
    Instant quiet_at = kNever;  // When that was first reported.
    bool heard_again = false;   // And the end of it has yet to be.
    bool asked = false;         // For a sign of life, while it owed no round.

    Instant overdue_until{};   // Its eviction for a missed deadline may yet be chosen.
    bool proven_slow = false;  // By more than one silence.

    bool owes() const { return asked || pace.owes(); }
    Duration silence(Instant now) const { return owes() ? now - silent_since : Duration::zero(); }
  };

  const Row* find(CopyId copy) const {
    const auto found = std::ranges::find(rows, copy, [](const Row& row) { return row.member.copy; });
    return found == rows.end() ? nullptr : &*found;
  }
  Row* find(CopyId copy) { return const_cast<Row*>(std::as_const(*this).find(copy)); }

  std::vector<Row> rows;
  unsigned min_copies = 1;
  Pace::Goal sealed;  // The newest round.

  Pace own_disk;
  Offset own_synced;
  WaitClock clock;  // Row::progress_at is by this one.
  Starvation starvation;
  RecentWorst noise;              // Silences that came to nothing, and this thread's own lateness.
  RecentWorst own_stalls{500ms};  // That lateness alone.
  Instant expected;               // The next call of EvictionPolicy::judge.

  Instant wary_until;  // The tenure is young, and little is known of the noise.
  Instant excused_until{};
  Instant all_silent_at{};
  Instant examined_until{};  // The primary has asked to be examined for a new trouble.
};

}  // namespace quorate::replication
