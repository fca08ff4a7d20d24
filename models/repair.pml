/* N4: a deposed primary repairs its data, with no full copy.
 *
 * The stream is a list of effects on three keys. One changes a key in a way that must not happen twice, and
 * one copies a key to another. The old primary has applied a tail that the new one lacks. It follows the new
 * stream from where the two part, asks for its dirty keys, and is admitted. Its disk may be read at any time.
 *
 * BREAK_* breaks a rule. DRAFT_* is a looser reading that fails; FIX marks what the code does. */
#include "common.h"

#define KEYS 3
#ifndef WRITES
#define WRITES 3        /* by the new primary */
#endif
#ifndef TAIL
#define TAIL 1          /* effects that only the old primary has */
#endif
#define ASKS 2
#define ABSENT 0

/* A value is its whole history, so that an effect that is missed, repeated or misplaced shows. */
#define CHANGED(v, n) ((v) * 7 + (n) + 1)

byte source[WRITES], target[WRITES];    /* the new stream: a copy if they differ, and otherwise a change */
byte end;
short primary[KEYS], truth[KEYS];       /* at `end`, and at the follower's `applied` */

short copy[KEYS], disk[KEYS];           /* the follower's memory, and what its log starts from */
byte tail, applied;
byte dirty;                             /* the follower's dirty keys */
byte asked, asks;                       /* those in its last request */
bool asking, first, covered, repaired;
byte phase;
#define DEPOSED 0
#define REPAIRING 1

bool requested, open;                   /* the request is on its way; the primary's cursor is open */
byte owed;                              /* the keys that the cursor has yet to send */
typedef Piece { byte stamp; byte key; short value }     /* key KEYS: the last one */
Piece piece[8];
byte sent, taken;
hidden byte repaired_equal, disk_is_clean;

#define effect(data, from, to, n) data[to] = (from == to -> CHANGED(data[to], n) : data[from])

inline watch() {
#ifdef BREAK_N4_WHOLE           /* it counts as soon as it follows */
#define COUNTS (phase == REPAIRING)
#else
#define COUNTS repaired
#endif
  CHECK(repaired_equal, !COUNTS || (copy[0] == truth[0] && copy[1] == truth[1] && copy[2] == truth[2]));
  /* A restart replays the new stream over the disk's snapshot, which must be the state where the two part. */
  CHECK(disk_is_clean, phase == DEPOSED || (disk[0] == 1 && disk[1] == 2 && disk[2] == 3))
}

/* ---- The old primary ---- */

inline old_write(from, to) {
  d_step {
    phase == DEPOSED && tail < TAIL;
    printf("> the tail writes key %d from key %d\n", to, from);
    effect(copy, from, to, WRITES + tail); tail++; dirty = dirty | BIT(to)
  }
}
inline old_writes(to) { if :: old_write(0, to) :: old_write(1, to) :: old_write(2, to) fi }

inline forget(k) { copy[k] = (IN(k, dirty) -> ABSENT : copy[k]) }

#ifdef DRAFT_N4_STAMP           /* a piece may be applied any time after its stamp */
#define NO_PIECE_DUE true
#else                           /* FIX: exactly when the stream reaches it */
#define NO_PIECE_DUE (taken == sent || piece[taken].stamp > applied)
#endif

proctype Follower() {
  do
  EACH(KEYS, old_writes)
  :: d_step {
       phase == DEPOSED && tail > 0;
       printf("> the repair begins\n");
#ifdef BREAK_N4_SNAPSHOT        /* a snapshot that was being taken, of the tail too, is published later */
       disk[0] = copy[0]; disk[1] = copy[1]; disk[2] = copy[2];
#endif
#ifdef BREAK_N4_KEYS            /* it only cuts its stream */
       dirty = 0;
#endif
       phase = REPAIRING; forget(0); forget(1); forget(2); watch()
     }
  :: d_step {
       phase == REPAIRING && applied < end && NO_PIECE_DUE;
       effect(copy, source[applied], target[applied], applied);
       effect(truth, source[applied], target[applied], applied);
#ifndef BREAK_N4_PASSED         /* FIX: a key that gets its value from a dirty one is dirty */
       dirty = dirty | (IN(source[applied], dirty) -> BIT(target[applied]) : 0);
#endif
       applied++; watch()
     }
  :: d_step {
       phase == REPAIRING && !asking && !repaired && asks < ASKS;
       printf("> it asks for the keys %d\n", dirty);
       asking = true; first = true; requested = true; asked = dirty; asks++
     }
  :: d_step {
       taken < sent && piece[taken].stamp <= applied;
#ifdef DRAFT_N4_ASK_ONCE        /* the keys that were dirty when it asked are enough */
       covered = true;
#else                           /* FIX: none may have turned dirty before the primary's cursor could see it */
       covered = (first -> dirty == asked : covered);
#endif
       first = false;
       if
       :: piece[taken].key < KEYS -> copy[piece[taken].key] = piece[taken].value
       :: else -> asking = false; repaired = covered; printf("> the last piece; repaired: %d\n", repaired)
       fi;
       piece[taken].stamp = 0; piece[taken].key = 0; piece[taken].value = 0; taken++;
       if :: taken == sent -> taken = 0; sent = 0 :: else fi;
       watch()
     }
  od
}

/* ---- The new primary ---- */

inline write(from, to) {
  d_step {
    end < WRITES;
    printf("> the primary writes key %d from key %d\n", to, from);
    source[end] = from; target[end] = to; effect(primary, from, to, end); end++;
#ifndef BREAK_N4_CURSOR         /* FIX: a copy of a key that is still owed is owed too */
    owed = (IN(from, owed) -> owed | BIT(to) : owed & ~BIT(to))
#endif
  }
}
inline writes(to) { if :: write(0, to) :: write(1, to) :: write(2, to) fi }

inline send(k) {
  d_step {
    IN(k, owed);
    piece[sent].stamp = end; piece[sent].key = k; piece[sent].value = primary[k]; sent++; owed = owed & ~BIT(k)
  }
}

proctype Primary() {
  do
  EACH(KEYS, writes)
  :: d_step { requested; requested = false; open = true; owed = asked }
  EACH(KEYS, send)
  :: d_step { open && owed == 0; open = false; piece[sent].stamp = end; piece[sent].key = KEYS; sent++ }
  od
}

init {
  byte k;
  atomic {
    for (k : 0 .. KEYS - 1) { primary[k] = k + 1; truth[k] = k + 1; copy[k] = k + 1; disk[k] = k + 1 }
    run Follower(); run Primary()
  }
}
