/* A range moves while an operator loads a new version of a library, shard by shard: K1.
 *
 * The source sends its library with the range. The target compares it with its own in the step that executes
 * the last frame, and a target with no slots takes it. The operator loads at any shards, in any order, and may
 * stop for good. move.pml has the ballots, so a drop and an addition are one step each here.
 *
 * BREAK_* breaks a rule. DRAFT_* is a looser reading that fails. */
#include "common.h"

#define SHARDS 3
#define SLOTS 3
#ifndef MOVES
#define MOVES 4
#endif

mtype = { idle, copying, stopped, taken, dropped };

byte serves[SHARDS];
bool newer[SHARDS];        /* the shard has the new version */
mtype stage = idle;
byte from, to, range, moves;
bool sent;                 /* the version in the last frame */
byte loaded_for;           /* the slots that a load has reached: those of its shard, or those that it has taken */

hidden byte same_code;

#define RUNS_NEWER(s) (serves[s] * newer[s])
inline check_code() { CHECK(same_code, (RUNS_NEWER(0) | RUNS_NEWER(1) | RUNS_NEWER(2)) == (loaded_for & (serves[0] | serves[1] | serves[2]))) }
inline end_move() { stage = idle; from = 0; to = 0; range = 0; sent = false }

#ifdef BREAK_K1_AGREE           /* the target takes any range */
#define OFFER_FITS(f, t) true
#define LAST_FITS true
#else
#define OFFER_FITS(f, t) (serves[t] == 0 || newer[f] == newer[t])
#ifdef DRAFT_K1_OFFER_ONLY      /* the target compares only when it takes the offer */
#define LAST_FITS true
#else
#define LAST_FITS (serves[to] == 0 || sent == newer[to])
#endif
#endif

#ifdef BREAK_K1_STOP            /* the source takes a load while the range is stopped */
#define TAKES_LOADS(s) true
#else
#define TAKES_LOADS(s) !(s == from && (stage == stopped || stage == taken))
#endif

#define FROM(n) ((n) / SHARDS)
#define TO(n)   ((n) % SHARDS)
inline offer(n, set) {
  d_step {
    stage == idle && moves < MOVES && FROM(n) != TO(n) && SUB(set, serves[FROM(n)]) && OFFER_FITS(FROM(n), TO(n));
    printf("> shard %d offers the slots %d to shard %d\n", FROM(n), set, TO(n));
    stage = copying; from = FROM(n); to = TO(n); range = set; moves++
  }
}
inline offer_first(n)  { offer(n, 1) }
inline offer_second(n) { offer(n, 2) }
inline offer_third(n)  { offer(n, 4) }

/* No call runs in the range once the target has taken it, so a load at the target then counts as one after the move. */
bool loaded_after_taking;
inline load(s) {
  d_step {
    serves[s] != 0 && !newer[s] && TAKES_LOADS(s);
    printf("> shard %d loads the new version\n", s);
    newer[s] = true; loaded_for = loaded_for | serves[s];
    loaded_after_taking = loaded_after_taking || (s == to && (stage == taken || stage == dropped));
    check_code()
  }
}

init {
  d_step { serves[0] = 1; serves[1] = 6 }
end:
  do
  EACH(9, offer_first)
  EACH(9, offer_second)
  EACH(9, offer_third)
  EACH(SHARDS, load)
  :: d_step { stage == copying; stage = stopped; sent = newer[from] }
  :: d_step { stage == stopped && LAST_FITS; stage = taken; if :: serves[to] == 0 -> newer[to] = sent :: else fi }
  :: d_step { stage == taken; stage = dropped; serves[from] = serves[from] & ~range }
  :: d_step {
       stage == dropped;
       printf("> shard %d serves the slots %d\n", to, range);
       serves[to] = serves[to] | range;
       loaded_for = loaded_for | range * loaded_after_taking; loaded_after_taking = false;
       check_code(); end_move()
     }
  :: d_step { stage != idle && stage != dropped; printf("> the move is abandoned\n"); loaded_after_taking = false; end_move() }
  od
}
