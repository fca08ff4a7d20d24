/* A script that gateways bring to the shards that lack it, and flushes of it: K2.
 *
 * A flush through a gateway reads each slot's number of flushes, and then flushes each slot's shard with a
 * higher one. It may stop for good. A gateway labels its copy of the script with the number that the shard of
 * an EVAL had just before. Any shard may lose the script, and slots move, also to a shard that has none.
 * A call that is refused for lack of the script comes again with the label, after any delay.
 *
 * BREAK_* breaks a rule. DRAFT_* is a looser reading that fails. */
#include "common.h"

#define SHARDS 3
#ifndef SLOTS
#define SLOTS 2
#endif
#define ALL (BIT(SLOTS) - 1)
#ifndef GATEWAYS
#define GATEWAYS 1
#endif
#ifndef FLUSHES
#define FLUSHES 2
#endif
#ifndef MOVES
#define MOVES 2
#endif

byte serves[SHARDS], number[SHARDS];
bool has[SHARDS];
byte moves;

/* A label is a number plus 1, so that 0 is none. */
mtype = { stamped, ran, bringing };
#define idle 0
mtype call[GATEWAYS];
byte label[GATEWAYS], carried[GATEWAYS];

byte begun, to_read[FLUSHES], to_flush[FLUSHES], chosen[FLUSHES];

/* For the checks only. */
bool gone;                 /* a flush has ended that no EVAL overlapped or followed */
bool overlapped[FLUSHES];
bool calm[GATEWAYS];       /* no flush has been under way since this call's EVAL began */
bool owed[GATEWAYS];       /* such an EVAL has ended, and no flush has begun since */

hidden byte stays_flushed, stays_known, i, busy;

#define GATEWAY(n) ((n) / SHARDS)
#define FLUSH(n)   ((n) / SHARDS)
#define SHARD(n)   ((n) % SHARDS)

inline begin_eval(n) {
  d_step {
    GATEWAY(n) < GATEWAYS && call[GATEWAY(n)] == idle && serves[SHARD(n)] != 0;
    printf("> gateway %d sends an EVAL, stamped by shard %d\n", GATEWAY(n), SHARD(n));
    call[GATEWAY(n)] = stamped; carried[GATEWAY(n)] = number[SHARD(n)] + 1; gone = false; busy = false;
    for (i : 0 .. FLUSHES - 1) { overlapped[i] = to_flush[i] != 0; busy = busy || overlapped[i] }
    calm[GATEWAY(n)] = !busy
  }
}
inline run_eval(n) {
  d_step { GATEWAY(n) < GATEWAYS && call[GATEWAY(n)] == stamped && serves[SHARD(n)] != 0; has[SHARD(n)] = true; call[GATEWAY(n)] = ran }
}
inline end_eval(g) {
  d_step {
    call[g] == ran;
    label[g] = MAX(label[g], carried[g]); owed[g] = owed[g] || calm[g];
    call[g] = idle; carried[g] = 0; calm[g] = false
  }
}

inline need_script(g) { d_step { call[g] == idle && label[g] != 0; call[g] = bringing; carried[g] = label[g] } }
#ifdef BREAK_K2_LABEL           /* a shard takes any body */
#define FITS(g, s) true
#else
#define FITS(g, s) (carried[g] > number[s])
#endif
inline bring(n) {
  d_step {
    GATEWAY(n) < GATEWAYS && call[GATEWAY(n)] == bringing && serves[SHARD(n)] != 0;
    printf("> gateway %d brings the script to shard %d\n", GATEWAY(n), SHARD(n));
    has[SHARD(n)] = has[SHARD(n)] || FITS(GATEWAY(n), SHARD(n));
    CHECK(stays_known, has[SHARD(n)] || !owed[GATEWAY(n)]);
    call[GATEWAY(n)] = idle; carried[GATEWAY(n)] = 0
  }
}
inline evict(s) { d_step { has[s]; has[s] = false } }

inline begin_flush() {
  d_step {
    begun < FLUSHES;
    printf("> flush %d begins\n", begun);
    to_read[begun] = ALL; to_flush[begun] = ALL;
#ifdef DRAFT_K2_OWN_NUMBER      /* there is no first pass, and each shard counts its own flushes */
    to_read[begun] = 0;
#endif
    for (i : 0 .. GATEWAYS - 1) {
      overlapped[begun] = overlapped[begun] || call[i] == stamped || call[i] == ran;
      calm[i] = false; owed[i] = false
    }
    begun++
  }
}
inline read(n) {
  d_step {
    FLUSH(n) < FLUSHES && (to_read[FLUSH(n)] & serves[SHARD(n)]) != 0;
    to_read[FLUSH(n)] = to_read[FLUSH(n)] & ~serves[SHARD(n)];
    chosen[FLUSH(n)] = MAX(chosen[FLUSH(n)], number[SHARD(n)] + 1)
  }
}
inline flush(n) {
  d_step {
    FLUSH(n) < FLUSHES && to_read[FLUSH(n)] == 0 && (to_flush[FLUSH(n)] & serves[SHARD(n)]) != 0;
    printf("> flush %d runs at shard %d\n", FLUSH(n), SHARD(n));
#ifdef DRAFT_K2_OWN_NUMBER
    chosen[FLUSH(n)] = number[SHARD(n)] + 1;
#endif
    has[SHARD(n)] = false; number[SHARD(n)] = MAX(number[SHARD(n)], chosen[FLUSH(n)]);
    to_flush[FLUSH(n)] = to_flush[FLUSH(n)] & ~serves[SHARD(n)];
    if
    :: to_flush[FLUSH(n)] == 0 -> gone = gone || !overlapped[FLUSH(n)]; overlapped[FLUSH(n)] = false; chosen[FLUSH(n)] = 0
    :: else
    fi
  }
}

#define FROM(n) ((n) / SHARDS)
inline move(n, set) {
  d_step {
    moves < MOVES && FROM(n) != SHARD(n) && SUB(set, serves[FROM(n)]);
    printf("> the slots %d go from shard %d to shard %d\n", set, FROM(n), SHARD(n));
#ifdef DRAFT_K2_MERGE           /* the target keeps its scripts and adds the source's, whatever their numbers */
    has[SHARD(n)] = has[SHARD(n)] || has[FROM(n)];
#else
    has[SHARD(n)] = has[SHARD(n)] && number[SHARD(n)] >= number[FROM(n)] || has[FROM(n)] && number[FROM(n)] >= number[SHARD(n)];
#endif
#ifndef BREAK_K2_MOVE           /* the number stays behind */
    number[SHARD(n)] = MAX(number[SHARD(n)], number[FROM(n)]);
#endif
    serves[FROM(n)] = serves[FROM(n)] & ~set; serves[SHARD(n)] = serves[SHARD(n)] | set; moves++;
    if :: serves[FROM(n)] == 0 -> has[FROM(n)] = false; number[FROM(n)] = 0 :: else fi
  }
}
inline move_first(n)  { move(n, 1) }
inline move_second(n) { move(n, 2) }

init {
  d_step { serves[0] = 1; serves[1] = ALL - 1 }
end:
  do
  EACH(6, begin_eval)
  EACH(6, run_eval)
  EACH(GATEWAYS, end_eval)
  EACH(GATEWAYS, need_script)
  EACH(6, bring)
  EACH(SHARDS, evict)
  :: begin_flush()
  EACH(6, read)
  EACH(6, flush)
  EACH(9, move_first)
  EACH(9, move_second)
  :: d_step { gone; CHECK(stays_flushed, !(has[0] || has[1] || has[2])) }
  od
}
