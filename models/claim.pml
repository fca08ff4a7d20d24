/* A restore that wakes late changes nothing: rule M2.
 *
 * Two runs restore the slots of two shards. Each takes a number from every shard at its check, claims each
 * shard, empties it, and ends it. It may claim and empty a shard again at any time before that, as after a
 * request in doubt. The second run starts at any time after the first one's check, and clients write once it
 * has ended everywhere. A shard is its log, so a failover only begins a tenure, whose tickets start afresh.
 * BREAK_* breaks a rule. DRAFT_* is a looser reading that fails. */
#include "common.h"

#define FAILOVERS 2
#define TICKETS   4
#define AT(r, s)  (2 * (r) + (s))

byte tenure[2], ticket[2], claimed[2];
byte number[4];                 /* of each run at each shard, or 0 */
mtype = { CHECKED, CLAIMED, EMPTIED, ENDED };
mtype step[4];
bool written[2];
hidden byte no_late_write, later_run_ends;

#define RUN(x)     ((x) / 2)
#define SHARD(x)   ((x) % 2)
#define PLANNED(r) (number[AT(r, 0)] != 0 && number[AT(r, 1)] != 0)
#define STANDS(x)  (claimed[SHARD(x)] <= number[x])

inline issue(x) { ticket[SHARD(x)]++; number[x] = tenure[SHARD(x)] * TICKETS + ticket[SHARD(x)] }
inline check(x) { d_step { number[x] == 0 && (RUN(x) == 0 || PLANNED(0)); issue(x); step[x] = CHECKED } }
inline claim(x) {
  d_step {
    PLANNED(RUN(x)) && step[x] != ENDED;
#ifdef BREAK_M2_ONE_NUMBER      /* each try takes a new number */
    if :: ticket[SHARD(x)] < TICKETS - 2 -> issue(x) :: else fi;
#endif
    CHECK(later_run_ends, RUN(x) == 0 || STANDS(x));
    if
    :: STANDS(x) ->
       printf("> run %d claims shard %d\n", RUN(x), SHARD(x));
       claimed[SHARD(x)] = number[x]; step[x] = CLAIMED
    :: else
    fi
  }
}
inline wipe(x) {
  d_step {
#ifdef DRAFT_M2_AT_THE_START    /* only a connection's first request is checked */
    step[x] == CLAIMED;
#else
    step[x] == CLAIMED && STANDS(x);
#endif
    printf("> run %d empties shard %d\n", RUN(x), SHARD(x));
    CHECK(no_late_write, !written[SHARD(x)]);
    step[x] = EMPTIED
  }
}
inline finish(x) {
  d_step {
    step[x] == EMPTIED && STANDS(x); step[x] = ENDED;
#ifdef DRAFT_M2_UNTIL_THE_END   /* a claim ends with its restore, as a hold does */
    claimed[SHARD(x)] = 0
#endif
  }
}
inline fail_over(s) {
  d_step {
    tenure[0] + tenure[1] < FAILOVERS; tenure[s]++; ticket[s] = 0;
#ifdef BREAK_M2_LASTS           /* only the primary knows the claims */
    claimed[s] = 0
#endif
  }
}
inline client(s) { d_step { step[AT(1, 0)] == ENDED && step[AT(1, 1)] == ENDED; written[s] = true } }

init {
  do
  EACH(4, check) EACH(4, claim) EACH(4, wipe) EACH(4, finish) EACH(2, fail_over) EACH(2, client)
  od
}
