/* A shard that falls below its minimum of two copies: S18 and S19.
 *
 * The register is atomic (roll.pml), so a confirmation by the voters is a look at it. Each copy learns of
 * records late or never, and any copy may be dropped or deposed at any time. A stream is a set of writes, each
 * of its own key. A copy that restarts with a complete log is the same as one that has stalled.
 *
 * BREAK_* breaks a rule. */
#include "common.h"

#ifndef RECORDS
#define RECORDS 5
#endif
#define WRITES 2

typedef Record { byte primary, tenure, sync, eligible }
Record rec[RECORDS];
byte newest, writes;
byte known[3], has[3], follows[3];      /* by copy: its newest record; its stream; the tenure of that stream's end */
byte stream[RECORDS], visible[RECORDS]; /* by tenure: all of it; the part that is no lone write (N10) */
byte shown;                             /* writes that a client has seen or had acknowledged */
byte denied;                            /* writes that a client has seen to be missing, after they were sent */
hidden byte no_lost_write, no_stale_reply, no_dead_write, a_copy_may_lead, i;

#define MINE       rec[known[me]]
#define NOW        rec[newest]
#define LEADS      (MINE.primary == me)
#define ALONE(r)   (COUNT(r.sync) < 2)
#define FOLLOWS(f) (rec[known[f]].tenure == MINE.tenure && follows[f] == MINE.tenure && has[f] == has[me])
#define ACKS(f)    (f == me || !IN(f, MINE.sync) || FOLLOWS(f))
#ifdef BREAK_S19_VOTERS
#define UNCHALLENGED true
#else
#define UNCHALLENGED (MINE.eligible == 0 || NOW.tenure == MINE.tenure)
#endif
#ifdef BREAK_S18_TENURE
#define ELIGIBLE   IN(me, NOW.eligible)
#else
#define ELIGIBLE   (IN(me, NOW.eligible) && follows[me] == NOW.tenure)
#endif

inline choose(leader, term, members) {
  i = (NOW.eligible | NOW.sync) & ~(members);
#ifndef BREAK_S18_ENDS
  if :: COUNT(members) >= 2 -> i = 0 :: else fi;
#endif
  if :: term != NOW.tenure -> i = 0 :: else fi;
  CHECK(a_copy_may_lead, term != NOW.tenure || COUNT(members | i) >= 2);
  rec[newest + 1].primary = leader; rec[newest + 1].tenure = term; rec[newest + 1].sync = members;
  rec[newest + 1].eligible = i; newest++; known[me] = newest; i = 0;
  printf("> record %d: primary %d, in sync %d, eligible %d\n", newest, leader, NOW.sync, NOW.eligible)
}

#define ACTING (LEADS && known[me] == newest && newest < RECORDS - 1)
inline change(f) {
  d_step { ACTING && f != me && (IN(f, NOW.sync) || FOLLOWS(f)); k = NOW.sync ^ BIT(f); choose(me, NOW.tenure, k); k = 0 }
}
inline learn(r) { d_step { r > known[me] && r <= newest; known[me] = r } }

proctype Copy(byte me) {
  byte k;
  do
  :: d_step { LEADS && !ALONE(MINE) && writes < WRITES; has[me] = has[me] | BIT(writes); writes++;
              stream[MINE.tenure] = has[me] }
  :: d_step {                   /* a round: it answers the writes that it has run, and a read of each key */
       LEADS && ACKS(0) && ACKS(1) && ACKS(2) && UNCHALLENGED;
       if :: !ALONE(MINE) -> visible[MINE.tenure] = has[me] :: else fi;
       printf("> copy %d shows writes %d\n", me, visible[MINE.tenure]);
       CHECK(no_stale_reply, SUB(shown, has[me]));
       CHECK(no_dead_write, (denied & visible[MINE.tenure]) == 0);
       shown = shown | visible[MINE.tenure];
       denied = denied | ((BIT(writes) - 1) & ~has[me])
     }
  :: d_step {                   /* a batch */
       !LEADS && rec[known[MINE.primary]].tenure == MINE.tenure;
       has[me] = stream[MINE.tenure]; follows[me] = MINE.tenure
     }
  :: atomic {
       NOW.primary != me && (IN(me, NOW.sync) || ELIGIBLE) && newest < RECORDS - 1;
       if :: k = BIT(me) :: k = (NOW.sync & ~BIT(NOW.primary)) | BIT(me) fi;
       d_step {
         CHECK(no_lost_write, SUB(shown, has[me]));
         stream[newest + 1] = has[me]; visible[newest + 1] = has[me]; follows[me] = newest + 1;
         choose(me, newest + 1, k); k = 0
       }
     }
  EACH(3, change)
  EACH(RECORDS, learn)
  od
}

init { atomic { rec[0].sync = 7; run Copy(0); run Copy(1); run Copy(2) } }
