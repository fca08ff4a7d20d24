/* A shard that falls below its minimum of two copies: S18 and S19, and how they meet R3 and R5.
 *
 * The register is atomic (roll.pml), so a confirmation by the voters is a look at it. Each copy learns of
 * records late or never, and any copy may be dropped or deposed at any time. A stream is a set of writes, each
 * of its own key. A copy that restarts with a complete log is the same as one that has stalled.
 *
 * With OLDER defined, one node's folder is copied, and is put back while no record has that node in sync. A
 * loss of power that takes the end of a log is the same.
 * With COLD defined, the voters forget any number of records at the end, and a primary may have missed that its
 * last admission was chosen. Any copies run on, and the others restart, perhaps one on its older folder. Each
 * may then meet any record from the latest that it knows, and whatever leads must have all that was shown.
 * BREAK_* breaks a rule. DRAFT_* is a looser reading that fails; FIX marks what the code does. */
#include "common.h"

#ifndef RECORDS
#define RECORDS 5
#endif
#ifndef WRITES
#define WRITES 2
#endif
#define NONE 3

typedef Record { byte primary, tenure, sync, eligible, floor }
Record rec[RECORDS];
byte newest, writes;
byte known[3], has[3], follows[3];      /* by copy: its newest record; its stream; the tenure of that stream's end */
byte stream[RECORDS], visible[RECORDS]; /* by tenure: all of it; the part that is no lone write (N10) */
byte shown;                             /* writes that a client has seen or had acknowledged */
byte denied;                            /* writes that a client has seen to be missing, after they were sent */
byte copied = NONE, old_known, old_has, old_follows;
byte unsettled;                         /* primaries that have not learned the outcome of an admission */
bool cold;
byte ended, restored;
hidden byte no_lost_write, no_stale_reply, no_dead_write, a_copy_may_lead, i;

#define MINE       rec[known[me]]
#define NOW        rec[newest]
#define LEADS      (!cold && MINE.primary == me)
#define ALONE(r)   (COUNT(r.sync) < 2)
#define FOLLOWS(f) (rec[known[f]].tenure == MINE.tenure && follows[f] == MINE.tenure && has[f] == has[me])
#define ACKS(f)    (f == me || !IN(f, MINE.sync) || FOLLOWS(f))
#ifdef BREAK_S19_VOTERS
#define UNCHALLENGED true
#else
#define UNCHALLENGED (MINE.eligible == 0 || NOW.tenure == MINE.tenure)
#endif

#if defined(BREAK_S18_TENURE)   /* any copy that the record lists */
#define REACHES(r) true
#elif defined(BREAK_S18_SHOWN)  /* any log of that tenure, though it may be an older one */
#define REACHES(r) (follows[me] == r.tenure)
#elif defined(DRAFT_S18_BEYOND) /* any log that goes as far as the record's position */
#define REACHES(r) SUB(r.floor, has[me])
#else                           /* FIX: only the primary's own tenure may lie beyond that */
#define REACHES(r) (has[me] == r.floor || follows[me] == r.tenure && SUB(r.floor, has[me]))
#endif
#ifdef BREAK_S18_INHERITED      /* an heir's record names only what its predecessor had shown */
#define SHOWN_BY(term) NOW.tenure
#else
#define SHOWN_BY(term) term
#endif
#define ELIGIBLE(r) (IN(me, r.eligible) && REACHES(r))

inline choose(leader, term, members) {
  i = (NOW.eligible | NOW.sync) & ~(members);
#ifndef BREAK_S18_ENDS
  if :: COUNT(members) >= 2 -> i = 0 :: else fi;
#endif
  /* Some heirs list the copies that were in sync, and some list none. */
  if :: term != NOW.tenure -> i = (lists -> i & NOW.sync : 0) :: else fi;
  CHECK(a_copy_may_lead, term != NOW.tenure || COUNT(members | i) >= 2);
  rec[newest + 1].primary = leader; rec[newest + 1].tenure = term; rec[newest + 1].sync = members;
  rec[newest + 1].floor = (i == 0 -> 0 : (NOW.eligible == 0 || term != NOW.tenure -> visible[SHOWN_BY(term)] : NOW.floor));
  rec[newest + 1].eligible = i; newest++; i = 0;
  printf("> record %d: primary %d, in sync %d, eligible %d\n", newest, leader, NOW.sync, NOW.eligible)
}

#define ACTING (LEADS && known[me] == newest && newest < RECORDS - 1)
inline change(f) {
  d_step {
    ACTING && f != me && (IN(f, NOW.sync) || FOLLOWS(f));
    k = NOW.sync ^ BIT(f); choose(me, NOW.tenure, k); k = 0; known[me] = newest
  }
}
inline admit_unawares(f) {
  d_step {
    ACTING && !IN(f, NOW.sync) && FOLLOWS(f);
    k = NOW.sync | BIT(f); choose(me, NOW.tenure, k); k = 0; unsettled = unsettled | BIT(me)
  }
}
inline learn(r) { d_step { !cold && r > known[me] && r <= newest; known[me] = r; unsettled = unsettled & ~BIT(me) } }
inline put_back(n) {
  printf("> node %d gets its older folder\n", n);
  known[n] = old_known; has[n] = old_has; follows[n] = old_follows; restored = BIT(n)
}

/* ---- After a cold renewal, whose voters return the record r ---- */

#define RUNS(m)         (!IN(m, ended))
#define LATER(m)        (follows[me] > follows[m] || follows[me] == follows[m] && COUNT(has[me]) >= COUNT(has[m]))
#define COMPARED(r, m)  (LATER(m) && known[m] <= r && !(IN(m, rec[r].sync) && RUNS(m)))
#define STANDS_BY(r, m) (!IN(m, rec[r].sync) || RUNS(m) && rec[known[m]].tenure == rec[r].tenure && follows[m] <= rec[r].tenure)
#ifdef DRAFT_R5_ELIGIBLE        /* a primary asks only the copies that are in sync */
#define UNCONTESTED(r)  true
#else                           /* FIX: its copy ends if any other is eligible */
#define UNCONTESTED(r)  (rec[r].eligible == 0)
#endif
#ifdef DRAFT_R5_ADMISSION       /* it takes the voters' word that its admission was not chosen */
#define SETTLED(r)      true
#else                           /* FIX: its copy ends then too */
#define SETTLED(r)      (!IN(me, unsettled) || r > known[me])
#endif
#ifdef BREAK_S18_COLD           /* a copy is eligible, whoever renewed the roll */
#define HEIR(r)         ELIGIBLE(rec[r])
#else
#define HEIR(r)         false
#endif
#define OUTLIVES(r) (rec[r].primary == me && UNCONTESTED(r) && SETTLED(r) && STANDS_BY(r, 0) && STANDS_BY(r, 1) && STANDS_BY(r, 2))

inline lead(r) {
  d_step {
    cold && r >= known[me] && r <= newest &&
      (OUTLIVES(r) || HEIR(r) || COMPARED(r, 0) && COMPARED(r, 1) && COMPARED(r, 2));
    printf("> copy %d leads on record %d, with writes %d\n", me, r, has[me]);
    CHECK(no_lost_write, SUB(shown, has[me]) || SUB(NOW.sync, restored))
  }
}

proctype Copy(byte me) {
  byte k;
  bool lists;
  do
  :: d_step { LEADS && !ALONE(MINE) && writes < WRITES; has[me] = has[me] | BIT(writes); writes++;
              stream[MINE.tenure] = has[me] }
  :: d_step {                   /* a round: it answers the writes that it has run, and a read of each key */
       LEADS && !IN(me, unsettled) && ACKS(0) && ACKS(1) && ACKS(2) && UNCHALLENGED;
       if :: !ALONE(MINE) -> visible[MINE.tenure] = has[me] :: else fi;
       printf("> copy %d shows writes %d\n", me, visible[MINE.tenure]);
       CHECK(no_stale_reply, SUB(shown, has[me]));
       CHECK(no_dead_write, (denied & visible[MINE.tenure]) == 0);
       shown = shown | visible[MINE.tenure];
       denied = denied | ((BIT(writes) - 1) & ~has[me])
     }
  :: d_step {                   /* a batch */
       !cold && !LEADS && rec[known[MINE.primary]].tenure == MINE.tenure;
       has[me] = stream[MINE.tenure]; follows[me] = MINE.tenure
     }
  :: atomic {
       !cold && NOW.primary != me && (IN(me, NOW.sync) || ELIGIBLE(NOW)) && newest < RECORDS - 1;
       if :: k = BIT(me) :: k = (NOW.sync & ~BIT(NOW.primary)) | BIT(me) fi;
       if :: lists = true :: skip fi;
       d_step {
         CHECK(no_lost_write, SUB(shown, has[me]));
         stream[newest + 1] = has[me]; visible[newest + 1] = has[me]; follows[me] = newest + 1;
         choose(me, newest + 1, k); k = 0; lists = false; known[me] = newest; unsettled = unsettled & ~BIT(me)
       }
     }
  :: d_step {                   /* it cuts its log back to what the lone primary inherited */
       !cold && IN(me, MINE.eligible) && follows[me] < MINE.tenure && SUB(MINE.floor, has[me]);
       has[me] = MINE.floor
     }
  EACH(3, change)
  EACH(RECORDS, learn)
#ifdef OLDER
  :: d_step {
       !cold && copied == NONE; printf("> node %d's folder is copied\n", me);
       copied = me; old_known = known[me]; old_has = has[me]; old_follows = follows[me]
     }
#ifdef COLD
  :: d_step { cold && copied == me && !RUNS(me); put_back(me) }
#else                           /* a restarted node leads on no record that it finds in its folder */
  :: d_step { copied == me && !IN(me, NOW.sync) && !LEADS; k = known[me]; put_back(me); known[me] = k; k = 0 }
#endif
#endif
#ifdef COLD
  EACH(3, admit_unawares)
  EACH(RECORDS, lead)
  :: d_step {
       !cold; printf("> the voters start from older folders\n");
       for (i : 0 .. RECORDS - 1) { stream[i] = 0; visible[i] = 0 }
       cold = true; denied = 0; writes = 0
     }
  :: d_step { cold && RUNS(me); printf("> copy %d ends\n", me); ended = ended | BIT(me) }
#endif
  od
}

init { atomic { rec[0].sync = 7; run Copy(0); run Copy(1); run Copy(2) } }
