/* A restarted node takes over in place of its earlier copy: rule S14, with min-copies.
 *
 * The register is atomic (roll.pml), and a round is confirmed in one step (shard.pml), but a deposed
 * primary goes on acting until it hears of a later tenure. A log is a set of writes and the tenure of
 * its last entry. A node that is down looks like a slow one, so a crash and its restart are one step.
 * One folder is copied at some moment, and may come back at any of that node's later restarts. With
 * MANY_OLD any number of them are, or are emptied, and a write is owed only while an in-sync copy is intact.
 *
 * With DISK defined, every copy syncs before it acknowledges. BREAK_* breaks a rule. DRAFT_* is a
 * looser reading that fails; FIX marks what the code does. LIMIT_* shows a known limit. */
#include "common.h"

#ifndef NODES
#define NODES 3
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef BALLOTS
#define BALLOTS 2
#endif
#ifndef WRITES
#define WRITES 1
#endif
#ifndef HOLDS
#define HOLDS 2
#endif
#ifndef OLD_DISKS
#define OLD_DISKS 7     /* the set of nodes from which the one with the older folder is drawn */
#endif
#define MIN_COPIES (NODES >= 3 -> 2 : 1)

typedef Folder {
  byte has, last;       /* the synced log */
  byte copies;          /* the copies that this log continues */
  byte complete;        /* those that it is known to hold in full */
  byte synced;          /* those that synced before they acknowledged */
  byte marks            /* alone marks */
}
typedef Node {
  byte copy, has, last; /* its live copy, whose ring holds whatever the log lacks */
  byte tenure;          /* the highest that it knows */
  byte wait;            /* as a primary, the in-sync copies of its last record; otherwise 0 */
  byte hold;            /* the alone mark under which it has stopped */
  byte ever;            /* all its copies so far */
  bool fresh            /* restarted, and has neither followed nor led */
}

Node   node[NODES];
Folder disk[NODES], old[NODES];
byte   backed_up;               /* the nodes whose folders are in `old` */
byte   spoiled;                 /* the copies whose folders were replaced */
byte   primary, in_sync, alone; /* the record: a copy, a set of copies, and an alone mark */
byte   ballots, restarts, ran, holds;
byte   promised;                /* writes acknowledged, or seen by an answered read */
bool   rolled_back, lost_power;
hidden byte i, j, x, no_lost_write, comes_back;

#define MANY(s)      (((s) & ((s) - 1)) != 0)
#define LONE(s)      (MIN_COPIES > 1 && !MANY(s))
#define LIVE(n)      IN(node[n].copy, in_sync)
#define LEADS(n)     (node[n].wait != 0 && node[n].copy == primary && node[n].wait == in_sync)
#define FLUSHED(n)   (disk[n].has == node[n].has && disk[n].last == node[n].last)
#define REMNANT(n)   (node[n].fresh -> (disk[n].copies & in_sync) : 0)
#define SYNCED(n)    ((REMNANT(n) & disk[n].synced) != 0)
#define SURE(n)      ((REMNANT(n) & (disk[n].synced | disk[n].complete)) != 0)

/* ---- S14 ---- */

#ifdef BREAK_S14_LATER
#define LATER(n, m) true
#else
#define LATER(n, m) (node[n].last > node[m].last || \
                     node[n].last == node[m].last && COUNT(node[n].has) >= COUNT(node[m].has))
#endif
#ifdef DRAFT_S14_ONE_SYNCED     /* only the winner's log has to be marked as synced */
#define WITNESS(n, m) (m < NODES && m != n && REMNANT(m % NODES) != 0 && LATER(n, m % NODES))
#elif defined(BREAK_S14_TWO)    /* one synced log is enough */
#define WITNESS(n, m) true
#else                           /* FIX: both logs are */
#define WITNESS(n, m) (m < NODES && m != n && SYNCED(m % NODES) && LATER(n, m % NODES))
#endif
#ifdef BREAK_S14_COMPLETE       /* any valid log will do */
#define BY_COMPLETE(n) (REMNANT(n) != 0)
#else
#define BY_COMPLETE(n) ((REMNANT(n) & disk[n].complete) != 0)
#endif
#if defined(DRAFT_S14_ANY_TWO) || defined(BREAK_S14_TWO)       /* the third copy need not be heard */
#define HEARD(n, m) true
#else                           /* FIX: each in-sync copy's node has restarted, and shows no later log */
#define HEARD(n, m) (m >= NODES || !LIVE(m % NODES) && (!SURE(m % NODES) || LATER(n, m % NODES)))
#endif
#define BY_TWO_LOGS(n) (SYNCED(n) && (WITNESS(n, 0) || WITNESS(n, 1) || WITNESS(n, 2)) && \
                        HEARD(n, 0) && HEARD(n, 1) && HEARD(n, 2))
#ifdef BREAK_S14_MARK           /* any alone mark will do */
#define BY_MARK(n) (REMNANT(n) != 0 && alone != 0 && disk[n].marks != 0)
#else
#define BY_MARK(n) (REMNANT(n) != 0 && alone != 0 && IN(alone, disk[n].marks))
#endif
#define MAY_STAND(n) (LIVE(n) || BY_COMPLETE(n) || BY_TWO_LOGS(n) || BY_MARK(n))

/* ---- The stream ---- */

inline flush(n) { disk[n].has = node[n].has; disk[n].last = node[n].last }

inline end_remnants(n) {        /* from here on the log is the live copy's alone */
  node[n].fresh = false;
  disk[n].copies = BIT(node[n].copy);
  disk[n].complete = 0;
  disk[n].synced = disk[n].synced & disk[n].copies
}

#ifdef DRAFT_S14_HELD_WRITES    /* under a hold it stops acknowledging, but still takes writes in */
#define TAKES_WRITES(n) true
#else                           /* FIX: its stream ends at the mark */
#define TAKES_WRITES(n) (node[n].hold == 0)
#endif
#ifdef BREAK_S14_MIN_COPIES
#define ENOUGH(n) true
#else
#define ENOUGH(n) !LONE(node[n].wait)
#endif

inline write(n) {
  d_step {
    node[n].wait != 0 && ENOUGH(n) && TAKES_WRITES(n) && ran < WRITES;
    printf("> node %d runs write %d\n", n, ran);
    node[n].has = node[n].has | BIT(ran); node[n].last = node[n].tenure;
    ran++
  }
}

#define DURABLE(m, p) (FLUSHED(m) || !IN(node[m].copy, disk[m].synced) && MANY(node[p].wait))
#define ACKS(m, p)    (node[m].tenure == node[p].tenure && node[m].has == node[p].has && \
                       node[m].last == node[p].last && node[m].hold == 0 && !node[m].fresh && \
                       (DURABLE(m, p) || LONE(node[p].wait)))
#define ACKED(m, p)   (m < NODES && ACKS(m % NODES, p) -> BIT(node[m % NODES].copy) : 0)
#define CONFIRMS(p)   SUB(node[p].wait, ACKED(0, p) | ACKED(1, p) | ACKED(2, p))

/* The record that sends a restarted node to a primary may be old, and that primary deposed. */
#ifdef DRAFT_S14_STALE_PRIMARY  /* it is enough that this log's copies are out of that record */
#define GIVES_UP_LOG(n, p) ((disk[n].copies & node[p].wait) == 0)
#else                           /* FIX: the primary waits for no copy that the node ever held */
#define GIVES_UP_LOG(n, p) ((node[n].ever & node[p].wait) == 0)
#endif
#define MAY_FOLLOW(n, p) (node[p].tenure >= node[n].tenure && (!node[n].fresh || GIVES_UP_LOG(n, p)) && \
                          (node[n].wait == 0 || SUB(node[n].has, node[p].has)))

inline follow(n, p) {
  d_step {
    p != n && node[p].wait != 0 && MAY_FOLLOW(n, p) && TAKES_WRITES(n);
    printf("> node %d follows node %d\n", n, p);
    node[n].wait = 0; node[n].tenure = node[p].tenure;
    node[n].has = node[p].has; node[n].last = node[p].last;
    if :: node[n].fresh -> end_remnants(n) :: else fi;
#ifdef DISK
    flush(n)
#endif
  }
}

inline confirm(n) {             /* S1: it answers a read, or the writes that it holds */
  d_step {
    node[n].wait != 0 && CONFIRMS(n);
    printf("> node %d answers with writes %d\n", n, node[n].has);
    CHECK(no_lost_write, SUB(promised, node[n].has));
    promised = node[n].has
  }
}

/* ---- Ballots ---- */

inline sync_mark(n) {
  d_step {
    MIN_COPIES > 1 && node[n].hold == 0 && holds < HOLDS && MAY_STAND(n);
    holds++;
    printf("> node %d syncs alone mark %d\n", n, holds);
    node[n].hold = holds; flush(n);
#ifdef DRAFT_S14_LAST_MARK      /* only a log's last mark counts */
    disk[n].marks = 0;
#endif
    disk[n].marks = disk[n].marks | BIT(holds)
  }
}

#define MAY_CLAIM(n, members) (ballots < BALLOTS && (!LONE(members) || node[n].hold != 0))

inline choose(n, members) {
  in_sync = members; primary = node[n].copy;
  alone = (LONE(in_sync) -> node[n].hold : 0);
  node[n].wait = in_sync; node[n].hold = 0;
  ballots++;
  printf("> chosen: node %d leads, in-sync copies %d, mark %d\n", n, in_sync, alone)
}

inline evict(n, c) {
  d_step {
    LEADS(n) && c != primary && IN(c, in_sync) && MAY_CLAIM(n, in_sync & ~BIT(c));
    choose(n, in_sync & ~BIT(c))
  }
}

inline admit(n, m) {            /* S3, once its snapshot is on disk */
  d_step {
    LEADS(n) && !LIVE(m) && ACKS(m, n) && ballots < BALLOTS;
    flush(m);
    choose(n, in_sync | BIT(node[m].copy))
  }
}

#define HEIRS(n, keep) ((keep -> (in_sync & ~BIT(primary) & ~REMNANT(n)) : 0) | BIT(node[n].copy))

inline take_over(n, keep) {     /* S9: it keeps the other followers, or drops them */
  d_step {
    node[n].copy != primary && MAY_STAND(n) && MAY_CLAIM(n, HEIRS(n, keep));
#ifdef MANY_OLD
    if :: SUB(in_sync, spoiled) -> promised = promised & node[n].has :: else fi;
#endif
    x = HEIRS(n, keep);
    choose(n, x);
    CHECK(no_lost_write, SUB(promised, node[n].has));
    node[n].tenure = ballots;
    if :: node[n].fresh -> end_remnants(n) :: else fi;
#ifndef DRAFT_S14_NO_OPENING    /* FIX: a tenure opens with an entry, so that positions order logs */
    node[n].last = ballots
#endif
  }
}

/* ---- Restarts ---- */

#define CLEAN     0
#define KILLED    1     /* its ring holds all that the log lacks */
#define RING_LEFT 2     /* the log lost what it had not synced, and the ring has dropped that too */
#define RING_GONE 3

#define COPY_FOLDER(to, from) to.has = from.has; to.last = from.last; to.copies = from.copies; \
  to.complete = from.complete; to.synced = from.synced; to.marks = from.marks

#ifdef BREAK_S14_REACH          /* that the ring is there is enough */
#define REACHES(n) true
#elif defined(DRAFT_S14_OFFSET) /* the log is as long as the ring says */
#define REACHES(n) (COUNT(disk[n].has) >= COUNT(node[n].has))
#else                           /* FIX: the log has the very entry that the ring names */
#define REACHES(n) FLUSHED(n)
#endif

/* When a shard may stay down: after an older folder unless it had three copies in sync, and after a loss
 * of power unless its logs were synced. */
#define OLD_AND_SHORT (rolled_back && (NODES < 3 || in_sync != 7 || MANY(backed_up)))
#if defined(LIMIT_S14_LONE_WRITER)
#define EXCUSED OLD_AND_SHORT
#elif defined(DISK)             /* a lone log that took writes cannot show that it is the newest */
#define EXCUSED (OLD_AND_SHORT || lost_power && MIN_COPIES == 1 && !MANY(in_sync))
#else
#define EXCUSED (OLD_AND_SHORT || lost_power && alone == 0)
#endif

inline restart(n, how, roll_back) {
  d_step {
    restarts < RESTARTS && (!roll_back || IN(n, backed_up));
    printf("> node %d restarts (kind %d, older folder: %d)\n", n, how, roll_back);
    x = BIT(node[n].copy);
    if :: how == CLEAN -> flush(n); disk[n].complete = disk[n].complete | x :: else fi;
    if :: roll_back -> COPY_FOLDER(disk[n], old[n]); rolled_back = true :: else fi;
#ifdef MANY_OLD
    if :: roll_back -> spoiled = spoiled | node[n].ever :: else fi;
#endif
#ifdef DRAFT_S14_RING_ONCE      /* what a ring proved is not written into the log */
    if :: how != CLEAN -> disk[n].complete = 0 :: else fi;
#endif
    if :: how == KILLED && (disk[n].copies & x) != 0 -> flush(n) :: else fi;
    if
    :: (how == KILLED || how == RING_LEFT) && REACHES(n) ->
       disk[n].complete = disk[n].complete | (disk[n].copies & x)
    :: else
    fi;
    lost_power = lost_power || how >= RING_LEFT;
    node[n].copy = NODES + restarts; restarts++;
    node[n].has = disk[n].has; node[n].last = disk[n].last;
    node[n].tenure = disk[n].last;
    node[n].ever = node[n].ever | BIT(node[n].copy);
    node[n].wait = 0; node[n].hold = 0; node[n].fresh = true;
    disk[n].copies = disk[n].copies | BIT(node[n].copy);
#if defined(DISK)
    disk[n].synced = disk[n].synced | BIT(node[n].copy);
#endif
    x = 0;
    for (i : 0 .. NODES - 1) { x = x || MAY_STAND(i) }
    CHECK(comes_back, x || EXCUSED)
  }
}

#ifdef MANY_OLD
#define MAY_COPY(n) !IN(n, backed_up)
#else
#define MAY_COPY(n) (backed_up == 0)
#endif

#define FOLLOW(p)  follow(me, p)
#define ADMIT(m)   admit(me, m)
#define EVICT(c)   evict(me, c)
#define RESTART(k) restart(me, k, 0) :: restart(me, k, 1)

proctype Process(byte me) {
  do
  :: write(me)
  :: confirm(me)
  :: d_step { !FLUSHED(me); flush(me) }
  :: sync_mark(me)
  :: d_step { node[me].hold != 0 && FLUSHED(me); node[me].hold = 0 }    /* its claim was not chosen */
  :: take_over(me, 0)
  :: take_over(me, 1)
  EACH(NODES, FOLLOW)
  EACH(NODES, ADMIT)
  EACH(6, EVICT)
#ifdef POWER_ONLY
  :: RESTART(RING_GONE)
#else
  EACH(4, RESTART)
#endif
  :: d_step {
       MAY_COPY(me) && IN(me, OLD_DISKS);
       printf("> node %d's folder is copied\n", me);
       backed_up = backed_up | BIT(me); COPY_FOLDER(old[me], disk[me])
     }
#ifdef MANY_OLD
  :: d_step { MAY_COPY(me); printf("> node %d's folder may be emptied\n", me); backed_up = backed_up | BIT(me) }
#endif
#ifdef MIXED                    /* a copy stops syncing, and its log says so first */
  :: d_step { IN(node[me].copy, disk[me].synced); disk[me].synced = disk[me].synced & ~BIT(node[me].copy) }
#endif
  od
}

init {
  byte n;
  atomic {
    in_sync = BIT(NODES) - 1;
    node[0].wait = in_sync;
    for (n : 0 .. NODES - 1) {
      node[n].copy = n; node[n].ever = BIT(n); disk[n].copies = BIT(n);
#if defined(DISK) || defined(MIXED)
      disk[n].synced = BIT(n);
#endif
      run Process(n)
    }
  }
}
