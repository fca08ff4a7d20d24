/* A command on all keys, such as DBSIZE or FLUSHALL, through a gateway while slots move: N9.
 *
 * Each part names its slots, and runs only at a shard that serves them all. The gateway asks again for the
 * slots of a part that was turned away. Its map may be old or wrong about any slot, at any time. A part runs
 * once at most, and its reply is true (gateway.pml).
 *
 * BREAK_* breaks a rule. */
#include "common.h"

#define SHARDS 3
#define SLOTS 2
#define ALL (BIT(SLOTS) - 1)

byte serves[SHARDS];    /* sets of slots; one that moves has no owner for a while */
byte believed[SLOTS];   /* the gateway's map */
byte left = ALL;        /* the slots for which no part has answered */
byte part[SHARDS];      /* those that each part under way names */
byte covered;           /* those on which a part has run */

hidden byte covers_each_once, i;

#define IDLE (part[0] == 0 && part[1] == 0 && part[2] == 0)
#define SERVED (serves[0] | serves[1] | serves[2])
#define SLOT(n) ((n) % SLOTS)
#define SHARD(n) ((n) / SLOTS)

inline release(n) { d_step { IN(SLOT(n), serves[SHARD(n)]); serves[SHARD(n)] = serves[SHARD(n)] & ~BIT(SLOT(n)) } }
inline take(n) {
  d_step {
    !IN(SLOT(n), SERVED); printf("> shard %d takes slot %d\n", SHARD(n), SLOT(n));
    serves[SHARD(n)] = serves[SHARD(n)] | BIT(SLOT(n))
  }
}
inline hear(n) { d_step { believed[SLOT(n)] = SHARD(n) } }

inline ask() {
  d_step {
    IDLE && left != 0;
    for (i : 0 .. SLOTS - 1) { part[believed[i]] = part[believed[i]] | (left & BIT(i)) }
  }
}

#ifdef BREAK_N9_EXPECT          /* a shard runs any part, on those of its slots that it has */
#define MEETS(s) true
#else
#define MEETS(s) SUB(part[s], serves[s])
#endif
#ifdef BREAK_N9_NARROW          /* a part covers all of its shard's slots */
#define COVERS(s) serves[s]
#else
#define COVERS(s) (serves[s] & part[s])
#endif

inline arrive(s) {
  d_step {
    part[s] != 0;
    if
    :: MEETS(s) ->
       printf("> shard %d covers the set %d\n", s, COVERS(s));
       CHECK(covers_each_once, (covered & COVERS(s)) == 0);
       covered = covered | COVERS(s); left = left & ~part[s];
       CHECK(covers_each_once, left != 0 || covered == ALL)
    :: else
    fi;
    part[s] = 0
  }
}

init {
  do
  :: ask()
  EACH(SHARDS, arrive)
  EACH(6, release)
  EACH(6, take)
  EACH(6, hear)
  od
}
