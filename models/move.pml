/* One slot range moving back and forth between two shards: rule S15.
 *
 * Each shard is one reliable store (shard.pml) with an atomic register (roll.pml). A primary judges a
 * ballot by its own newest record and by any record that the other shard has ever had, because a new
 * primary's map may be older than its predecessor's. A proposed drop takes effect late or never, and so
 * does a transfer's data. The source learns of its chosen drop later still.
 * With THIRD defined, a shard may also add a range of some third shard's between
 * moves, which raises the `added` of its record.
 *
 * BREAK_* breaks a rule. DRAFT_* is a looser reading that fails; FIX marks what the code does. */
#include "common.h"

#ifndef MOVES
#define MOVES 4         /* moves are numbered 1..MOVES - 1 */
#endif
#ifndef RECORDS
#define RECORDS 8       /* for each shard, the first among them */
#endif
#define WRITES 3

typedef Record {
  byte epoch;
  bool owns;
  byte leaving; bool dropped;   /* its outgoing move */
  byte staged;                  /* its incoming move */
  byte added                    /* the epoch in which it last added any range */
}
typedef Shard {
  Record rec[RECORDS];
  byte newest;
  bool stopped;                 /* its primary has stopped executing for the range */
  bool dropping;                /* it has proposed the drop */
  bool unheard;                 /* the drop is chosen, and it has not learned so */
  byte since;                   /* the epoch in which it last added this range */
  byte data                     /* the last write that it holds, 0 for no data */
}
Shard shard[2];
byte  moves, latest = 1, begun[MOVES], final[MOVES];
byte  taken;                    /* the moves that have been added */
bool  third;                    /* the third shard's range has come */
byte  committed;                /* the moves whose last change the target has committed */
hidden byte x, one_owner, no_lost_write, one_order;

#define S       shard[me]
#define OWN     S.rec[S.newest]
#define OTHER   shard[1 - me].rec[shard[1 - me].newest]
#define SEEN(k) shard[1 - me].rec[k]
#define MAY_VOTE(k) (!S.unheard && S.newest < RECORDS - 1 && k <= shard[1 - me].newest)

inline next_record(k) {         /* under an epoch of this shard's, above all that the proposer has seen */
  x = S.newest; S.newest++;
  OWN.epoch = (MAX(S.rec[x].epoch, SEEN(k).epoch) / 2 + 1) * 2 + me;
  OWN.owns = S.rec[x].owns; OWN.leaving = S.rec[x].leaving; OWN.dropped = S.rec[x].dropped;
  OWN.staged = S.rec[x].staged; OWN.added = S.rec[x].added
}

inline end_move() { OWN.leaving = 0; OWN.dropped = false; S.dropping = false; S.stopped = false }

#ifdef DRAFT_S15_REPLAY         /* it stages any move that it sees, even one that it has added before */
#define NEW_MOVE(m) true
#elif defined(DRAFT_S15_BY_ID)  /* any move that it has not added before */
#define NEW_MOVE(m) !IN(m, taken)
#else                           /* FIX: only one that began after its last add */
#define NEW_MOVE(m) (begun[m] > OWN.added)
#endif
#ifdef BREAK_S15_ORDER          /* it adds the range before the drop is chosen */
#define GIVEN_UP(k) IN(OWN.staged, committed)
#else
#define GIVEN_UP(k) (SEEN(k).leaving == OWN.staged && SEEN(k).dropped)
#endif
#ifdef DRAFT_S15_DISCARD        /* any record of the source without the move will do, even an earlier one */
#define ABANDONED(k) (SEEN(k).leaving != OWN.staged)
#else                           /* FIX: only one that is later than the move's beginning */
#define ABANDONED(k) (SEEN(k).leaving != OWN.staged && SEEN(k).epoch >= begun[OWN.staged])
#endif
#ifdef DRAFT_S15_FORGET         /* the source's record lets go of a dropped move at once */
#define ADDED(k) true
#else                           /* FIX: only once the target's has added it */
#define ADDED(k) (SEEN(k).added > begun[OWN.leaving])
#endif

inline ballot(k) {
  if
  :: d_step {
       MAY_VOTE(k) && OWN.owns && OWN.leaving == 0 && OWN.staged == 0 && moves < MOVES - 1;
       next_record(k); moves++; OWN.leaving = moves; begun[moves] = OWN.epoch;
       printf("> shard %d begins move %d\n", me, moves)
     }
  :: d_step {
       MAY_VOTE(k) && !OWN.owns && OWN.leaving == 0 && OWN.staged == 0 &&
       SEEN(k).leaving != 0 && !SEEN(k).dropped && NEW_MOVE(SEEN(k).leaving);
       next_record(k); OWN.staged = SEEN(k).leaving;
       printf("> shard %d stages move %d\n", me, OWN.staged)
     }
  :: d_step {
       MAY_VOTE(k) && OWN.staged != 0 && GIVEN_UP(k);
       printf("> shard %d adds the range, for move %d\n", me, OWN.staged);
       next_record(k); OWN.owns = true; OWN.added = OWN.epoch; S.since = OWN.epoch;
       taken = taken | BIT(OWN.staged); OWN.staged = 0
     }
#ifdef THIRD
  :: d_step {
       MAY_VOTE(k) && !third && OWN.leaving == 0 && OWN.staged == 0;
       printf("> shard %d adds a range of a third shard\n", me);
       next_record(k); OWN.added = OWN.epoch; third = true
     }
#endif
  :: d_step {
       MAY_VOTE(k) && OWN.staged != 0 && ABANDONED(k);
       printf("> shard %d discards the data of move %d\n", me, OWN.staged);
       next_record(k); OWN.staged = 0; S.data = 0
     }
  :: d_step {
       MAY_VOTE(k) && OWN.dropped && ADDED(k);
       printf("> shard %d forgets move %d\n", me, OWN.leaving);
       next_record(k); end_move()
     }
  fi
}

inline commit(m) {
  d_step {
    OWN.staged == m && final[m] != 0 && !IN(m, committed);
    printf("> shard %d commits the data of move %d\n", me, m);
    S.data = final[m]; committed = committed | BIT(m)
  }
}

#ifdef DRAFT_S15_TAKE_BACK      /* the source's successor abandons a move after the drop */
#define MAY_ABANDON true
#define KEPT S.data
#else                           /* FIX: only before it */
#define MAY_ABANDON !OWN.dropped
#define KEPT 0
#endif

proctype Primary(byte me) {
  do
  :: d_step {
       (OWN.owns || S.unheard) && !S.stopped && latest < WRITES;
       printf("> shard %d serves a write\n", me);
       CHECK(one_owner, !OTHER.owns);
       CHECK(no_lost_write, S.data == latest);
       CHECK(one_order, S.since == 0 || S.since > shard[1 - me].since);
       latest++; S.data = latest
     }
  :: d_step {                   /* stop, drain and send the last changes */
       OWN.leaving != 0 && final[OWN.leaving] == 0;
       printf("> shard %d stops for move %d\n", me, OWN.leaving);
       S.stopped = true; final[OWN.leaving] = S.data
     }
  :: d_step { S.stopped && OWN.owns && !S.dropping && IN(OWN.leaving, committed); S.dropping = true }
  :: d_step {
       MAY_VOTE(0) && S.dropping;
       printf("> shard %d drops the range, for move %d\n", me, OWN.leaving);
       next_record(0); OWN.owns = false; OWN.dropped = true; S.dropping = false; S.unheard = true
     }
  :: d_step {                   /* a take-over does this too */
       MAY_VOTE(0) && OWN.leaving != 0 && MAY_ABANDON;
       printf("> shard %d abandons move %d\n", me, OWN.leaving);
       next_record(0); OWN.owns = true; end_move()
     }
  :: d_step {                   /* it withdraws a drop that it has not proposed */
       S.stopped && OWN.owns && !S.dropping;
       S.stopped = false
     }
#ifdef BREAK_S15_RESUME         /* the source gives up on its drop and serves again */
  :: d_step { S.dropping && S.stopped; S.stopped = false }
#endif
#ifdef DRAFT_S15_TARGET_NEWS    /* it takes the move for ended once the target's record no longer stages it */
  :: d_step { S.stopped && IN(OWN.leaving, committed) && OTHER.staged != OWN.leaving; S.stopped = false }
#endif                          /* FIX: only news of its own record reopens the range */
  :: d_step { S.unheard; S.unheard = false; S.data = KEPT }
  :: d_step {                   /* a range between owners must still have its data at the target */
       !OWN.owns && !OTHER.owns;
       CHECK(no_lost_write, OWN.staged != 0 && S.data == latest || OTHER.staged != 0 && shard[1 - me].data == latest)
     }
  EACH(MOVES, commit)
  EACH(RECORDS, ballot)
  od
}

init {
  atomic {
    shard[0].rec[0].owns = true; shard[0].data = latest; shard[1].rec[0].epoch = 1;
    run Primary(0); run Primary(1)
  }
}
