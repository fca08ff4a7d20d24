/* Loggers: L1 to L6, and how they meet S1-S3, S5, N10, S14, S18, S19, R3, R5 and F4.
 *
 * It follows eligible.pml. The register is atomic, each node learns of records late or never, and a stream is a
 * set of writes. Nodes 0 and 1 are the last two full copies, and the others are spares. A node that dies, or loses
 * its disk, takes no further step. Any node may keep a tail: its primary's stream but for a prefix, `lacks`. That
 * prefix stands for a place in a history, so a full copy can tell whether it reaches it.
 *
 * OLDER   Nodes restart with no proof that their logs are complete, and one of them on an older folder that no seal
 *         or beat exposes.
 * MEMORY  With `ack-after memory`, a full copy that is out of sync loses any end of its log with its power.
 * MOVES   A write may be the cargo of a move, whose source drops the slots once it is confirmed.
 * COLD    The voters forget any number of records at the end, as in eligible.pml.
 * HEAL    From any state, a fixed row of steps must end in a confirmed write.
 *
 * BREAK_* breaks a rule. DRAFT_* is a looser reading that fails; FIX marks what the code does. */
#include "common.h"

#ifndef NODES
#define NODES 3
#endif
#ifndef RECORDS
#define RECORDS 5
#endif
#ifndef WRITES
#define WRITES 2
#endif
#ifdef HEAL
#define ROOM (RECORDS + 3)
#else
#define ROOM RECORDS
#endif
#define NONE 7

typedef Record { byte primary, tenure, sync, logger, eligible, floor, mark }
Record rec[ROOM];
byte newest, writes;
byte known[4], has[4], follows[4];      /* by node: its newest record; its full copy; the tenure of that one's end */
byte ran[4];                            /* what it has applied as a primary, and so cannot cut (S5) */
byte tail[4], lacks[4], tail_of[4];     /* its tail; what lies before that; the tenure that sent it */
byte asked[4];                          /* by primary: a logger in its wait set that no record it knows has named */
byte spliced;                           /* the nodes that have the whole tail of the newest record's logger */
byte whole = 3, logging, sealed, doubted;
byte stream[ROOM], visible[ROOM];       /* by tenure: all of it; the part that is no lone write (N10) */
byte anchor;                            /* what two full copies last confirmed */
byte shown, denied, cargo;
byte copied = NONE, old_known, old_has, old_follows, old_tail, old_mark;
bool cold, healing;
byte ended, restored;
hidden byte no_lost_write, no_stale_reply, no_dead_write, outlives_the_primary, on_two_full_copies, moves_to_full_copies,
            writes_resume, i;

#define MINE       rec[known[me]]
#define NOW        rec[newest]
#define RUNNING    (!cold && !healing)
#define LEADS      (MINE.primary == me && !IN(me, doubted))
#define LAST       (healing -> ROOM - 1 : RECORDS - 1)
#define ACTING     (LEADS && known[me] == newest && newest < LAST)
#define HEARS(f)   (!IN(f, doubted) && rec[known[f]].tenure == MINE.tenure)
#define FOLLOWS(f) (HEARS(f) && IN(f, whole) && follows[f] == MINE.tenure && has[f] == has[me])
#ifdef BREAK_L1_SYNC            /* with `ack-after memory`, a logger acknowledges what it has not synced */
#define SYNCED(f)  true
#else
#define SYNCED(f)  ((tail[f] | lacks[f]) == has[me])
#endif
#define LOGS(f)    (HEARS(f) && IN(f, logging & ~sealed) && tail_of[f] == MINE.tenure && SYNCED(f))
#ifdef DRAFT_L1_UNRECORDED      /* the primary counts a logger as soon as it waits for it */
#define COUNTED    (MINE.logger | asked[me])
#else                           /* FIX: only once a chosen record names it */
#define COUNTED    MINE.logger
#endif
#ifdef BREAK_L1_WAIT_SET        /* S3 does not apply to a logger */
#define WAITED(p)  rec[known[p]].logger
#else
#define WAITED(p)  (rec[known[p]].logger | asked[p])
#endif
#define ENOUGH     (COUNT(MINE.sync | COUNTED) >= 2)
#define ACKS(f)    (f == me || (!IN(f, MINE.sync) || FOLLOWS(f)) && (!IN(f, WAITED(me)) || LOGS(f)))
#define CONFIRMS   (LEADS && ACKS(0) && ACKS(1) && ACKS(2) && ACKS(3) && (MINE.eligible == 0 || NOW.tenure == MINE.tenure))
#define ELIGIBLE   (IN(me, NOW.eligible) && (has[me] == NOW.floor || follows[me] == NOW.tenure && SUB(NOW.floor, has[me])))
#define MARKED     (NOW.sync == BIT(me) && NOW.mark != 0 && mark[me] == NOW.mark) /* S14's third proof */
#if defined(BREAK_L1_STANDS)    /* a logger is an in-sync copy like any other */
#define IN_SYNC    (IN(me, NOW.sync | NOW.logger) && !IN(me, doubted))
#elif defined(DRAFT_L5_ONE_LOG) /* as F4 has it for an only copy, the primary's trusted log is enough */
#define IN_SYNC    (IN(me, NOW.sync) && (!IN(me, doubted) || NOW.logger != 0))
#else
#define IN_SYNC    (IN(me, NOW.sync) && !IN(me, doubted))
#endif
#if defined(DRAFT_L2_END)       /* a tail begins where a full copy's stream does */
#define START(t)   stream[t]
#elif defined(DRAFT_L2_SHOWN)   /* it begins before the lone writes, but after those of an earlier logger */
#define START(t)   visible[t]
#else                           /* FIX */
#define START(t)   anchor
#endif
#ifdef BREAK_L4_GAP
#define MEETS(b, l) true
#else
#define MEETS(b, l) SUB(lacks[l], has[b])
#endif
#ifdef BREAK_L4_APPLIED         /* a deposed primary keeps in its memory what the shard has dropped */
#define KEPT       ran[me]
#else                           /* FIX: no primary is left to repair it (N4), so it loads its files again */
#define KEPT       0
#endif
#ifdef BREAK_L5_RESTARTED       /* a logger that restarted with no proof is believed */
#define VOUCHED(l) true
#else                           /* FIX: then it is only the second log, beside the primary's own */
#define VOUCHED(l) (!IN(l, doubted) || NOW.primary == me && follows[me] == NOW.tenure)
#endif
#define JOINED(l)  ((follows[me] == tail_of[l] -> has[me] : has[me] & (lacks[l] | KEPT)) | tail[l])
#define MAY_SPLICE(l) (IN(l, NOW.logger & logging) && tail_of[l] == NOW.tenure && IN(me, whole) && !LEADS && \
                       known[me] == newest && MEETS(me, l) && VOUCHED(l))
#define MAY_LEAD   ((NOW.primary != me || IN(me, doubted)) && newest < LAST && (IN_SYNC || ELIGIBLE || MARKED || IN(me, spliced)))
/* Its primary has the same record, and waits for no logger. */
#define MAY_LOG(l, p) (p != l && !IN(l, doubted) && !IN(p, doubted) && known[p] == known[l] && COUNT(rec[known[p]].sync) < 2 && \
                       (rec[known[p]].logger | asked[p]) == 0)

/* Without the primary's disk, all that was shown can be put together from the others. */
#define PAIR(b, l) (IN(l, COUNTED) && SUB(lacks[l], has[b]) && SUB(shown, lacks[l] | tail[l]))
#define BASE(b)    (b != me && IN(b, whole) && (SUB(shown, has[b]) || PAIR(b, 0) || PAIR(b, 1) || PAIR(b, 2) || PAIR(b, 3)))
byte mark[4];

inline choose(leader, term, members, loggers) {
  i = (NOW.eligible | NOW.sync) & ~(members);
  if :: COUNT(members) >= 2 || term != NOW.tenure -> i = 0 :: else fi;
#ifndef BREAK_L3_ELIGIBLE
  if :: loggers != 0 -> i = 0 :: else fi;
#endif
  rec[newest + 1].primary = leader; rec[newest + 1].tenure = term;
  rec[newest + 1].sync = members; rec[newest + 1].logger = loggers;
  rec[newest + 1].floor = (i == 0 -> 0 : (NOW.eligible == 0 -> visible[term] : NOW.floor));
  rec[newest + 1].eligible = i;
  if
  :: COUNT(members | loggers) < 2 -> mark[leader] = newest + 1; rec[newest + 1].mark = newest + 1
#ifdef BREAK_L3_MARK
  :: else -> rec[newest + 1].mark = NOW.mark
#else
  :: else
#endif
  fi;
  newest++; spliced = 0; i = 0;
  printf("> record %d: primary %d, in sync %d, logger %d, eligible %d\n", newest, leader, NOW.sync, NOW.logger, NOW.eligible)
}

inline hear(n)      { known[n] = newest; asked[n] = 0 }
inline write()      { has[me] = has[me] | BIT(writes); ran[me] = ran[me] | BIT(writes); writes++; stream[MINE.tenure] = has[me] }
inline name_logger() { k = asked[me]; choose(me, NOW.tenure, NOW.sync, k); k = 0 }
inline drop_logger() { choose(me, NOW.tenure, NOW.sync, 0); hear(me) }
inline log_batch(l) { tail[l] = stream[tail_of[l]] & ~lacks[l] }
inline begin_tail(l) {
  tail_of[l] = rec[known[l]].tenure; lacks[l] = START(tail_of[l]) & stream[tail_of[l]]; tail[l] = 0;
  logging = logging | BIT(l); sealed = sealed & ~BIT(l);
  if :: copied == l -> copied = NONE - 1 :: else fi;   /* its older folder has no tail of this name */
  printf("> node %d logs all but writes %d\n", l, lacks[l])
}
inline splice(l) {
#ifndef BREAK_L4_SEAL
  sealed = sealed | BIT(l);
#endif
  has[me] = JOINED(l); follows[me] = NOW.tenure; ran[me] = 0; spliced = spliced | BIT(me);
  printf("> node %d splices node %d's tail, and has writes %d\n", me, l, has[me])
}
inline take_over() {
  printf("> node %d takes over with writes %d\n", me, has[me]);
  CHECK(no_lost_write, SUB(shown, has[me]));
  stream[newest + 1] = has[me]; visible[newest + 1] = has[me]; follows[me] = newest + 1;
  choose(me, newest + 1, BIT(me), 0); hear(me); doubted = doubted & ~BIT(me)
}

inline change(f) {              /* drops a full copy, or admits one, which ends the need for a logger */
  d_step {
    RUNNING && ACTING && f != me && (IN(f, NOW.sync) || COUNT(NOW.sync) < 2 && FOLLOWS(f));
    k = NOW.sync ^ BIT(f); choose(me, NOW.tenure, k, 0); k = 0; hear(me)
  }
}
inline await(f)      { d_step { RUNNING && ACTING && COUNT(NOW.sync | NOW.logger | asked[me]) < 2 && f != me && LOGS(f); asked[me] = BIT(f) } }
inline learn(r)      { d_step { RUNNING && r > known[me] && r <= newest; known[me] = r; asked[me] = 0 } }
inline try_splice(l) { d_step { RUNNING && MAY_SPLICE(l); splice(l) } }
inline put_back() {
  printf("> node %d restarts on its older folder\n", me);
  has[me] = old_has; follows[me] = old_follows; tail[me] = old_tail; mark[me] = old_mark; ran[me] = 0;
  restored = BIT(me); copied = NONE - 1; old_known = 0; old_has = 0; old_follows = 0; old_tail = 0; old_mark = 0
}
inline restart() { doubted = doubted | BIT(me); sealed = sealed | (logging & BIT(me)); spliced = spliced & ~BIT(me) }

/* ---- Healing: node `me` and node l are all that is left of the shard ---- */

#define TRY(guard, step) if :: guard -> step :: else fi
/* It is the primary, or l is the logger and it has what two full copies last confirmed. */
#define MUST_HEAL(l) (l != me && COUNT(NOW.sync) < 2 && (NOW.primary == me || IN(l, NOW.logger) && IN(me, whole) && SUB(anchor, has[me])))
inline heal(l) {
  d_step {
    RUNNING && MUST_HEAL(l); healing = true; hear(me); hear(l);
    TRY(MAY_SPLICE(l), splice(l));
    TRY(MAY_LEAD, take_over());
    TRY(ACTING && NOW.logger != 0, drop_logger());
    hear(l);
    TRY(MAY_LOG(l, me), begin_tail(l));
    log_batch(l);
    TRY(ACTING && LOGS(l), asked[me] = BIT(l); name_logger(); hear(me));
    k = has[me];
    TRY(LEADS && ENOUGH, write());
    log_batch(l);
    CHECK(writes_resume, has[me] != k && CONFIRMS); k = 0
  }
}

/* ---- After a cold renewal, whose voters return the record r ---- */

#define RUNS(m)         (!IN(m, ended))
#define AS_FAR(t, s)    (follows[me] > t || follows[me] == t && COUNT(has[me]) >= COUNT(s))
#ifdef DRAFT_R3_TAILS           /* only full copies are compared */
#define PAST_TAIL(m)    true
#else                           /* FIX: no log leads that ends before a tail does */
#define PAST_TAIL(m)    (!IN(m, logging) || AS_FAR(tail_of[m], lacks[m] | tail[m]))
#endif
#define COMPARED(r, m)  (AS_FAR(follows[m], has[m]) && PAST_TAIL(m) && known[m] <= r && !(IN(m, rec[r].sync) && RUNS(m)))
#define STANDS_BY(r, m) (!IN(m, rec[r].sync) || RUNS(m) && rec[known[m]].tenure == rec[r].tenure && follows[m] <= rec[r].tenure)
#ifdef DRAFT_R5_LOGGER          /* a primary that has a logger goes on by itself */
#define UNCONTESTED(r)  (rec[r].eligible == 0)
#else                           /* FIX: its copy ends, since any full copy may have taken over */
#define UNCONTESTED(r)  ((rec[r].eligible | rec[r].logger) == 0)
#endif
#ifdef DRAFT_R5_NAMING          /* it takes the voters' word that its logger was not named */
#define SETTLED(r)      true
#else
#define SETTLED(r)      (asked[me] == 0 || r > known[me])
#endif
#ifdef BREAK_L4_COLD            /* a spliced tail is a proof, whoever renewed the roll */
#define HEIR(r, l)      (IN(l, rec[r].logger & logging) && tail_of[l] == rec[r].tenure && follows[me] == tail_of[l] && PAST_TAIL(l))
#else
#define HEIR(r, l)      false
#endif
#define OUTLIVES(r) (rec[r].primary == me && UNCONTESTED(r) && SETTLED(r) && STANDS_BY(r, 0) && STANDS_BY(r, 1) && STANDS_BY(r, 2))

inline lead(r) {
  d_step {
    cold && r >= known[me] && r <= newest && IN(me, whole) &&
      (OUTLIVES(r) || HEIR(r, 0) || HEIR(r, 1) || HEIR(r, 2) || COMPARED(r, 0) && COMPARED(r, 1) && COMPARED(r, 2));
    printf("> copy %d leads on record %d, with writes %d\n", me, r, has[me]);
    CHECK(no_lost_write, SUB(shown, has[me]) || SUB(NOW.sync | NOW.logger, restored))
  }
}
inline extend(l) {
  d_step { cold && !RUNS(me) && IN(me, whole) && IN(l, logging) && follows[me] == tail_of[l] && MEETS(me, l); has[me] = JOINED(l) }
}

proctype Copy(byte me) {
  byte k;
  do
  :: d_step { RUNNING && LEADS && ENOUGH && writes < WRITES; write() }
#ifdef MOVES
#ifdef BREAK_L6_MOVE
  :: d_step { RUNNING && LEADS && ENOUGH && writes < WRITES; cargo = cargo | BIT(writes); write() }
#else
  :: d_step { RUNNING && LEADS && COUNT(MINE.sync) >= 2 && writes < WRITES; cargo = cargo | BIT(writes); write() }
#endif
#endif
  :: d_step {                   /* a round: it answers the writes that it has run, and a read of each key */
       RUNNING && CONFIRMS;
       k = ENOUGH && visible[MINE.tenure] != has[me];
       if :: ENOUGH -> visible[MINE.tenure] = has[me] :: else fi;
       if :: COUNT(MINE.sync) >= 2 -> anchor = has[me] :: else fi;
       printf("> copy %d shows writes %d\n", me, visible[MINE.tenure]);
       CHECK(no_stale_reply, SUB(shown, has[me]));
       CHECK(no_dead_write, (denied & visible[MINE.tenure]) == 0);
       shown = shown | visible[MINE.tenure];
       denied = denied | ((BIT(writes) - 1) & ~has[me]);
#if !defined(OLDER) && !defined(MEMORY)
       CHECK(outlives_the_primary, !k || BASE(0) || BASE(1) || BASE(2) || BASE(3));
#endif
#ifdef LIMIT_ONE_FULL_COPY
       CHECK(on_two_full_copies, !k || COUNT(MINE.sync) >= 2);
#endif
#ifdef MOVES
#ifndef BREAK_L6_MOVE           /* a move ends when its target is left with one full copy */
       if :: COUNT(MINE.sync) < 2 -> cargo = cargo & ~ran[me] :: else fi;
#endif
       CHECK(moves_to_full_copies, SUB(cargo & ran[me] & shown, anchor));
#endif
       k = 0
     }
  :: d_step {                   /* a batch, a repair or the end of a full copy */
       RUNNING && !LEADS && !IN(me, doubted) && rec[known[MINE.primary]].tenure == MINE.tenure;
       has[me] = stream[MINE.tenure]; follows[me] = MINE.tenure; ran[me] = 0; whole = whole | BIT(me)
     }
  :: d_step { RUNNING && MAY_LOG(me, MINE.primary); begin_tail(me) }
  :: d_step { RUNNING && IN(me, logging & ~sealed) && tail_of[me] == MINE.tenure; log_batch(me) }
  :: d_step { RUNNING && ACTING && asked[me] != 0; name_logger() }   /* the primary hears so later or never */
  :: d_step { RUNNING && ACTING && NOW.logger != 0; drop_logger() }
  :: d_step { RUNNING && MAY_LEAD; take_over() }
  EACH(NODES, change)
  EACH(NODES, await)
  EACH(NODES, try_splice)
  EACH(RECORDS, learn)
#ifdef HEAL
  EACH(NODES, heal)
#endif
#ifdef MEMORY
  :: d_step {
       RUNNING && !LEADS && !IN(me, NOW.sync) && has[me] != 0; printf("> node %d loses its last write\n", me);
       has[me] = has[me] & (has[me] > 1 -> 1 : 0); ran[me] = 0; restart()
     }
#endif
#ifdef OLDER
  :: d_step {
       RUNNING && copied == NONE && IN(me, whole | logging); printf("> node %d's folder is copied\n", me);
       copied = me; old_has = has[me]; old_follows = follows[me]; old_tail = tail[me];
#ifdef COLD
       old_known = known[me]
#else
       old_mark = mark[me]
#endif
     }
#ifdef COLD
  :: d_step { cold && copied == me && !RUNS(me); known[me] = old_known; put_back() }
#else
  :: d_step { RUNNING && !IN(me, doubted) && IN(me, NOW.sync | NOW.logger); printf("> node %d restarts\n", me); restart() }
  :: d_step { RUNNING && copied == me; put_back(); restored = 0; restart() }
#endif
#endif
  :: d_step {                   /* once nothing names its earlier copy, it may follow as a new one */
       RUNNING && IN(me, doubted) && !IN(me, NOW.sync | NOW.logger | asked[NOW.primary]); doubted = doubted & ~BIT(me); hear(me)
     }
#ifdef COLD
  EACH(RECORDS, lead)
  EACH(NODES, extend)
  :: d_step {
       RUNNING; printf("> the voters start from older folders\n");
       for (i : 0 .. RECORDS - 1) { stream[i] = 0; visible[i] = 0 }
       for (i : 0 .. 3) { ran[i] = 0; mark[i] = 0 }
       cold = true; denied = 0; writes = 0; anchor = 0; sealed = 0; spliced = 0
     }
  :: d_step { cold && RUNS(me); printf("> copy %d ends\n", me); ended = ended | BIT(me) }
#endif
  od
}

init {
  atomic {
    rec[0].sync = 3; run Copy(0); run Copy(1); run Copy(2);
#if NODES > 3
    run Copy(3)
#endif
  }
}
