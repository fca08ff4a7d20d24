/* Deputies on demand: the rules A1 to A14 of ../decisions/deputies-on-demand.md, and how they meet S1-S5, S9, S14,
 * S18, S19, N10, L1-L4, R3 and R5. The feature is not built. `check-deputies` runs the searches.
 *
 * A shard has three nodes with full copies. A *tail* lies on a node outside the shard, and is a deputy's or a logger's.
 * The register is atomic. A primary's proposal is chosen late or never, and the primary hears so late or never.
 * Commands are numbered as they run, so a log is a bit set. An acknowledgement counts at once, but the reply may leave
 * at any later time. Any copy may be dropped or deposed at any time. A node that dies takes no further step, and one
 * that restarts with its ring has only paused.
 *
 * ASSISTED   The first record already has node 2 assisted, which saves a record.
 * LONE       Records may fall below the minimum, with eligible copies and loggers.
 * LATE_NEWS  An heir goes on following until it hears that it has won.
 * STALE      A copy may splice a tail that the newest record does not name.
 * RESTARTS   So many nodes lose their rings, and with them what they had not synced. One may come back on an older
 *            folder that nothing exposes, and any may come back empty.
 * POWER      All nodes do so at once, with one older folder and one empty one at most.
 * COLD       In any state the voters may forget any number of records, and one folder may be an older one.
 * HEAL       From any state, all in-sync copies die, and a fixed row of steps must end in an acknowledged write.
 * PROBES     With ONLY=name, the search must fail, which shows that the path of that name runs.
 *
 * BREAK_* breaks a rule. DRAFT_* is a reading that looks right and fails. LIMIT_* shows a known limit. */
#include "../../models/common.h"

#ifndef COMMANDS
#define COMMANDS 1      /* each is a write or a read of every key */
#endif
#ifndef RECORDS
#define RECORDS 3       /* the first one included */
#endif
#ifndef TAILS
#define TAILS 2         /* each naming takes a new one */
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifdef HEAL
#define SPARE 2
#else
#define SPARE 0
#endif
#ifdef PROBES
#define PROBE(name, cond) CHECK(name, !(cond))
#else
#define PROBE(name, cond) skip
#endif
#define OPENING  128    /* the entry that opens a tenure */
#define UPTO(k)  (BIT((k) + 1) - 1)
#define NODE(b)  ((b) >> 1)     /* the node of a set of one */

/* A tenure has the number of the record that began it. Tails count from 1, and 0 is none. */
typedef Record { byte primary, tenure, sync, assisted, tail, eligible, floor }
typedef Tail {
  byte replica;         /* whose deputy keeps it, as a set. A logger's has none */
  byte tenure, from, has;       /* `from` is the start of the stream, which it lacks */
  byte acked;
  bool called, sealed, unproven, lost
}
typedef Node {
  byte has, unsynced, last;     /* its log; the part that is only in its ring; the tenure of its last byte */
  byte highest, won;
  byte spliced;         /* the tail that this run has sealed and appended */
  bool sure;            /* that tail was proven complete */
  bool acting;          /* the rest is a primary's */
  byte known, held, owed, acked[3];     /* `owed` is all that it has inherited or answered */
  Record asked          /* its proposal, while it does not know the outcome */
}

Record rec[RECORDS + SPARE];
Tail   tail[TAILS + 2];
Node   node[3];
byte   stream[RECORDS + SPARE], inherited[RECORDS + SPARE];     /* by tenure */
byte   newest, opened = 1, tails, ran, writes, anchor;
byte   former;          /* the replica that was assisted when its primary fell below the minimum */
byte   ended, emptied, restarts;
bool   pending, rolled_back, healing;

/* What clients have seen. */
byte promised, denied, stale;
byte outlived;          /* the held commands that ran after a later tenure had opened */
byte acker[RECORDS + SPARE];    /* by epoch, as a set */

hidden byte i, j, x, y, z, b, best, cold_has[3], cold_last[3];
hidden byte no_lost_write, no_stale_read, no_dead_write, one_acker, one_leader, one_history, in_sync_has_all, pair_has_all,
            on_three_disks, on_two_full_copies, goes_on, comes_back, replica_has_all;
hidden byte deputy_answers_write, deputy_answers_read, tail_moves_on, tail_saves_write, heir_needs_no_tail, deputy_replaced,
            replicas_swap, calm_again, pair_is_minimum, eligible_by_tail, former_splices_logger, second_log_is_spliced,
            primary_outlives_cold, heals_by_tail;

#define NOW        rec[newest]
#define ME         node[me]
#define KNOWN      rec[ME.known]
#define BEFORE     rec[ME.known - (ME.known > 0)]
#define ASKED      ME.asked
#define UNSETTLED  (ASKED.sync != 0)
#define LOGGER(r)  (r.tail != 0 && tail[r.tail].replica == 0)
#define COPIES(r)  (r.sync | r.assisted)
#define GOOD(log)  (SUB(promised, log) && ((log) & denied) == 0)
#define ROOM       (newest < RECORDS - 1 || healing)
#define LEADS      (ME.acting && ME.highest == NOW.tenure)
#define DEPOSED    (opened >= BIT(ME.highest + 1))
#define SET(r, p, t, s, a, w, e, f) r.primary = p; r.tenure = t; r.sync = s; r.assisted = a; r.tail = w; r.eligible = e; r.floor = f
#define FORGET(r)  SET(r, 0, 0, 0, 0, 0, 0, 0)
#define TRY(guard, step) if :: guard -> step :: else fi

/* Wipes the records and tails that no step can read again, so that the search meets fewer states. */
#define READS(n, r) (node[n].acting && node[n].known == r || node[n].won == r && r > 0)
#define NAMES(n, w) (node[n].acting && (rec[node[n].known].tail == w || node[n].asked.tail == w) || node[n].won != 0 && rec[node[n].won].tail == w)
inline tidy() {
#if !defined(PROBES) && !defined(STALE) && !defined(BREAK_A8_NAMED) && !defined(BREAK_A14_SPLICE)
  for (z : 1 .. tails) {
    if
    :: NOW.tail != z && !NAMES(0, z) && !NAMES(1, z) && !NAMES(2, z) ->
       tail[z].acked = 0; tail[z].called = false; tail[z].sealed = false; tail[z].unproven = false; tail[z].lost = false;
       TRY(tail[z].replica != 0, tail[z].replica = 1; tail[z].tenure = 0; tail[z].from = 0; tail[z].has = 0);
       for (b : 0 .. 2) { TRY(node[b].spliced == z, node[b].spliced = 0; node[b].sure = false) }
    :: else
    fi
  }
#endif
#if !defined(COLD) && !defined(PROBES)
  for (z : 0 .. newest - 1) {
    if
    :: !READS(0, z) && !READS(1, z) && !READS(2, z) ->
       rec[z].sync = 0; rec[z].assisted = 0; rec[z].tail = 0; rec[z].eligible = 0; rec[z].floor = 0
    :: else
    fi
  }
#endif
  skip
}

/* ---- A2, A3, A4: when a reply may leave ---- */

#define ACKERS(n)  (BIT(me) | IN(n, ME.acked[0]) | IN(n, ME.acked[1]) << 1 | IN(n, ME.acked[2]) << 2)
#define KEPT(r, n) (tail[r.tail].tenure == ME.highest && IN(n, tail[r.tail].acked))
#if defined(BREAK_A2_WRITES)    /* nobody answers for the assisted replica */
#define STANDS_IN(r, n) true
#elif defined(BREAK_A2_READS)   /* a read needs only the in-sync copies */
#define STANDS_IN(r, n) (COUNT(r.sync) >= 2 && (KEPT(r, n) || !IN(n, writes) && SUB(stream[ME.highest] & writes, ME.owed)))
#elif defined(BREAK_A3_TWO)     /* a deputy stands in beside a single in-sync copy */
#define STANDS_IN(r, n) KEPT(r, n)
#elif defined(BREAK_A7_TENURE)  /* an heir goes on with its predecessor's tail */
#define STANDS_IN(r, n) (COUNT(r.sync) >= 2 && IN(n, tail[r.tail].acked))
#else
#define STANDS_IN(r, n) (COUNT(r.sync) >= 2 && KEPT(r, n))
#endif
#define HOLD(r, n)   (SUB(r.sync, ACKERS(n)) && (SUB(r.assisted, ACKERS(n)) || STANDS_IN(r, n)) && (!LOGGER(r) || KEPT(r, n)))
#define VOTERS(r)    (r.eligible == 0 || NOW.tenure == ME.highest)      /* S19 */
#define ENOUGH(r)    (COUNT(COPIES(r)) >= 2 || LOGGER(r))
#define TAKES_WRITES (ENOUGH(KNOWN) && (!UNSETTLED || ENOUGH(ASKED)))
#ifdef DRAFT_A4_ELIGIBLE        /* a deputy goes on counting beside a proposal that makes its replica eligible */
#define BY_ASKED(n)  HOLD(ASKED, n)
#else
#define BY_ASKED(n)  (HOLD(ASKED, n) && SUB(ASKED.eligible & KNOWN.assisted, ACKERS(n)))
#endif
#define BY_KNOWN(n)  (HOLD(KNOWN, n) && VOTERS(KNOWN))
#define SAME_COPIES  (UNSETTLED && COPIES(ASKED) == COPIES(KNOWN))
#if defined(BREAK_A4_CHOSEN)    /* a deputy counts as soon as it is proposed */
#define CONFIRMED(n) ((SAME_COPIES || BY_KNOWN(n)) && (!UNSETTLED || BY_ASKED(n)))
#elif defined(BREAK_A4_PROPOSED) /* it counts until the record that ends it is known to be chosen */
#define CONFIRMED(n) (BY_KNOWN(n) && (SAME_COPIES || !UNSETTLED || BY_ASKED(n)))
#else
#define CONFIRMED(n) (BY_KNOWN(n) && (!UNSETTLED || BY_ASKED(n)))
#endif
#define MAY_ANSWER(n) (ME.acting && IN(n, ME.held) && CONFIRMED(n) && (TAKES_WRITES || !IN(n, writes)))
#define STORES(n, m)  IN(n, node[m].has & ~node[m].unsynced)

inline execute(is_write) {
  printf("> node %d runs command %d (write: %d)\n", me, ran, is_write);
  stale = stale | (SUB(promised, ME.has) -> 0 : BIT(ran));
  outlived = outlived | (DEPOSED << ran);
  stream[ME.highest] = stream[ME.highest] | BIT(ran); ME.held = ME.held | BIT(ran);
  writes = writes | (is_write << ran); ME.has = ME.has | (is_write << ran);
  ran++
}

inline answer(n) {
  printf("> node %d answers command %d\n", me, n);
  CHECK(no_stale_read, !IN(n, stale));
  CHECK(one_leader, !IN(n, outlived));
  x = stream[ME.highest] & writes & UPTO(n) & (TAKES_WRITES -> 255 : ME.owed);  /* N10 */
  CHECK(no_dead_write, (x & denied) == 0);
  y = !SUB(KNOWN.assisted, ACKERS(n));
  if
  :: IN(n, writes) ->
     acker[ME.known] = acker[ME.known] | BIT(me);
     CHECK(one_acker, COUNT(acker[ME.known]) == 1);
     CHECK(on_two_full_copies, COUNT(ACKERS(n)) >= 2 || LOGGER(KNOWN));
     CHECK(on_three_disks, COUNT(COPIES(KNOWN)) < 3 || COUNT(ACKERS(n)) + KEPT(KNOWN, n) >= 3);
     PROBE(deputy_answers_write, y);
     PROBE(deputy_replaced, y && BEFORE.assisted == KNOWN.assisted && tail[BEFORE.tail].lost && tail[BEFORE.tail].acked != 0);
     PROBE(replicas_swap, y && BEFORE.assisted != 0 && BEFORE.assisted != KNOWN.assisted && COPIES(BEFORE) == 7);
     PROBE(calm_again, KNOWN.sync == 7 && KNOWN.tail == 0 && BEFORE.assisted != 0 && tail[BEFORE.tail].called);
     PROBE(pair_is_minimum, KNOWN.tenure == ME.known && COUNT(KNOWN.sync) == 1 && KNOWN.assisted != 0)
  :: else -> PROBE(deputy_answers_read, y)
  fi;
  ME.held = ME.held & ~BIT(n); ME.owed = ME.owed | x;
  promised = promised | x; denied = denied | (writes & UPTO(n) & ~stream[ME.highest]);
#ifdef LONE
#ifndef DRAFT_A12_ANCHOR        /* broken: the anchor is the commit mark, as L2 has it */
  TRY(y, x = x & ME.acked[NODE(KNOWN.assisted)]);
#endif
  TRY(COUNT(COPIES(KNOWN)) >= 2, anchor = anchor | x);
#endif
  skip
}

inline step_down() {
  stale = stale & ~ME.held; outlived = outlived & ~ME.held;
  ME.acting = false; ME.known = 0; ME.held = 0; ME.owed = 0;
  ME.acked[0] = 0; ME.acked[1] = 0; ME.acked[2] = 0; FORGET(ASKED);
  TRY(NOW.primary == me, pending = false)
}

/* ---- Following: S4, S5 ---- */

#define SENDER(t)    node[rec[t].primary]
#define SENDS(t)     (SENDER(t).acting && SENDER(t).highest == t)
#define HEARS(t)     (!healing && IN(t, opened) && rec[t].primary != me && !IN(me, ended) && t >= ME.highest)
inline heed(t) {
  TRY(t > ME.highest, step_down(); ME.highest = t);
  TRY(t > ME.won, ME.won = 0)
}
inline follow(t) {
  d_step {
    HEARS(t); printf("> node %d syncs the stream of tenure %d\n", me, t);
#ifdef DRAFT_A9_LINK            /* after a splice it goes on appending, with no new welcome to cut its log */
    x = (t == ME.highest -> ME.has : 0);
#else
    x = 0;
#endif
    heed(t); ME.has = x | (stream[t] & writes); ME.unsynced = 0; ME.last = t;
    TRY(SENDS(t), SENDER(t).acked[me] = stream[t] | OPENING);
    tidy()
  }
}
inline welcome(t) {             /* it adopts a new primary's history and cuts its log, but has yet to catch up */
  d_step {
    HEARS(t) && (t > ME.highest || ME.spliced != 0); printf("> node %d is welcomed in tenure %d\n", me, t);
    heed(t); ME.has = ME.has & stream[t]; ME.unsynced = ME.unsynced & ME.has;
    TRY(ME.last > 0 && !SUB(inherited[ME.last], ME.has), ME.last = 0);
    tidy()
  }
}

/* ---- A6, A7: calling a deputy, or sending to a logger ---- */

#define REPLICA(w) NODE(tail[w].replica)
#if defined(BREAK_A6_COMMIT)    /* a tail begins at the commit mark */
#define START(w)   ME.owed
#elif defined(DRAFT_A6_END)     /* it begins at the replica's synced end, which an heir may cut */
#define START(w)   ME.acked[REPLICA(w)]
#elif defined(DRAFT_A6_RING)    /* it begins after what the replica has confirmed, synced or not */
#define START(w)   (node[REPLICA(w)].has & ME.owed)
#else
#define START(w)   (ME.acked[REPLICA(w)] & ME.owed)
#endif
#if defined(BREAK_A6_OPENING)   /* a deputy stands in for a replica that has yet to follow this primary */
#define BASED(w)   SUB(KNOWN.sync & ~tail[w].replica, ACKERS(7))
#elif defined(DRAFT_A6_INHERITED) /* what the primary inherited counts as committed at once, as it does for S3 */
#define BASED(w)   SUB(tail[w].replica, ACKERS(7))
#else                           /* every copy has synced the entry that opens the tenure */
#define BASED(w)   SUB(KNOWN.sync | tail[w].replica, ACKERS(7))
#endif
#ifdef BREAK_A7_TENURE
#define OWNS(w)    true
#else
#define OWNS(w)    (tail[w].tenure == ME.highest)
#endif
#define MAY_SEND(w) (ME.acting && (KNOWN.tail == w || ASKED.tail == w) && OWNS(w) && !tail[w].sealed && (tail[w].replica == 0 || BASED(w)))
inline send(w) {
  printf("> tail %d syncs the stream of tenure %d\n", w, ME.highest);
  if
  :: tail[w].replica != 0 ->
     PROBE(tail_moves_on, (START(w) & tail[w].has) != 0);
     tail[w].from = START(w) & writes
  :: else
  fi;
  tail[w].has = stream[ME.highest] & writes & ~tail[w].from; tail[w].acked = stream[ME.highest]; tail[w].called = true
}

/* ---- A1, A5, A12: a primary changes its record ---- */

#define HAS_ALL(f) (f == me || SUB(ME.owed, ME.acked[f]))
#ifdef BREAK_A5_RETURN          /* an assisted replica goes back in sync although it is behind */
#define MAY_SYNC(f) (!IN(f, members) || IN(f, COPIES(NOW)) || HAS_ALL(f))
#else
#define MAY_SYNC(f) (!IN(f, members) || IN(f, NOW.sync) || HAS_ALL(f))
#endif
#ifdef BREAK_A5_REPLACE         /* its deputy is replaced although it is behind */
#define MAY_ASSIST(s) (SUB(s, COPIES(NOW)) || HAS_ALL(NODE(s)))
#else
#define MAY_ASSIST(s) (SUB(s, NOW.sync) || HAS_ALL(NODE(s)))
#endif
#define NEITHER  0              /* a proposal's kind. From 1 to 3, that node less one gets a new deputy */
#define SAME     4
#define LOGGING  5
#define MAY_PROPOSE (LEADS && !UNSETTLED && ROOM)
#ifdef LONE
#define SIZE_OK(s) true
#else
#define SIZE_OK(s) (COUNT(s) >= 2)
#endif

inline new_tail(owner) { tails++; tail[tails].replica = owner; tail[tails].tenure = ME.highest }

inline propose(kind) {
  if
  :: kind == NEITHER && SIZE_OK(members) && (members != NOW.sync || NOW.assisted != 0 || LOGGER(NOW)) ->
     SET(ASKED, me, NOW.tenure, members, 0, 0, 0, 0);
     if
     :: COUNT(members) < 2 && !LOGGER(NOW) ->   /* S18 */
        ASKED.eligible = COPIES(NOW) & ~members; ASKED.floor = ME.owed & writes;
#ifndef BREAK_A12_KEEP          /* broken: the record releases the deputy of an eligible replica */
        ASKED.tail = NOW.tail
#endif
     :: else
     fi
  :: kind == SAME && NOW.assisted != 0 && (members & NOW.assisted) == 0 && members != NOW.sync ->
     SET(ASKED, me, NOW.tenure, members, NOW.assisted, NOW.tail, 0, 0)
  :: kind >= 1 && kind <= 3 && tails < TAILS && !IN(kind - 1, members | ended) && MAY_ASSIST(BIT(kind - 1)) ->
     new_tail(BIT(kind - 1)); SET(ASKED, me, NOW.tenure, members, BIT(kind - 1), tails, 0, 0);
#ifdef BREAK_A12_LIST           /* a record that takes writes on a pair still lists eligible copies */
     TRY(COUNT(members) < 2, ASKED.eligible = (NOW.eligible | NOW.sync) & ~COPIES(ASKED); ASKED.floor = ME.owed & writes)
#endif
  :: kind == LOGGING && (tails < TAILS || healing) && members == BIT(me) && !ENOUGH(NOW) ->     /* L1 to L3 */
     new_tail(0); tail[tails].from = anchor; tail[tails].has = ME.has & ~anchor; tail[tails].called = true;
     SET(ASKED, me, NOW.tenure, members, 0, tails, 0, 0)
  :: else
  fi;
  pending = UNSETTLED
}

inline announce() {
  printf("> record %d: primary %d, in sync %d, assisted %d, tail %d, eligible %d\n",
         newest, NOW.primary, NOW.sync, NOW.assisted, NOW.tail, NOW.eligible);
#if defined(HEAL) && defined(LONE)
  former = (COUNT(COPIES(NOW)) >= 2 || NOW.tenure == newest -> 0 : former | rec[newest - 1].assisted);
#endif
  pending = false
}
inline choose() {
  newest++; SET(NOW, me, ASKED.tenure, ASKED.sync, ASKED.assisted, ASKED.tail, ASKED.eligible, ASKED.floor); announce()
}
inline settle() { printf("> node %d learns record %d\n", me, newest); ME.known = newest; FORGET(ASKED); pending = false }

/* ---- A8, A9, A10, A11: splicing, and who may take over ---- */

#ifdef DRAFT_A9_HISTORY         /* a log's tenure is its history's latest, and not that of its last byte */
#define PAST(n, w) (node[n].highest > tail[w].tenure)
#else
#define PAST(n, w) (node[n].last > tail[w].tenure)
#endif
#ifdef BREAK_A9_APPEND          /* a tail of an earlier tenure is appended too */
#define SKIPS(n, w) false
#else
#define SKIPS(n, w) PAST(n, w)
#endif
#ifdef BREAK_A8_GAP
#define MEETS(n, w) true
#else
#define MEETS(n, w) (SUB(tail[w].from, node[n].has) && (tail[w].replica == 0 || !tail[w].called || node[n].last >= tail[w].tenure))
#endif
#ifdef DRAFT_A8_ANY_COPY        /* as L4 has it, any full copy that reaches the tail may splice it and lead */
#define SERVES(n, w) true
#define PAIRED(n)    (NOW.assisted != 0 && !IN(n, NOW.sync))
#else
#define SERVES(n, w) SUB(tail[w].replica, BIT(n))
#define PAIRED(n)    IN(n, NOW.assisted)
#endif
#ifdef BREAK_A10_UNKNOWN        /* a deputy that does not know the tail answers that it is empty */
#define FOUND(w)   true
#else
#define FOUND(w)   (!tail[w].lost)
#endif
#define MAY_SPLICE(n, w) (w != 0 && node[n].spliced != w && !node[n].acting && node[n].won == 0 && !IN(n, emptied) && \
                          SERVES(n, w) && FOUND(w) && !SKIPS(n, w) && MEETS(n, w))
inline splice(n, w) {
#ifndef BREAK_A8_SEAL
  tail[w].sealed = true;
#endif
  TRY(tail[w].replica == 0 && node[n].last != tail[w].tenure,
      node[n].has = node[n].has & tail[w].from; node[n].last = tail[w].tenure; node[n].highest = tail[w].tenure);
  node[n].has = node[n].has | tail[w].has; node[n].unsynced = 0; node[n].spliced = w;
#if defined(BREAK_A10_DEPUTY)   /* a deputy that restarted with no proof is believed */
  node[n].sure = true;
#elif defined(BREAK_A10_UNKNOWN)
  node[n].sure = !tail[w].unproven || tail[w].lost;
#else
  node[n].sure = !tail[w].unproven;
#endif
  printf("> node %d seals and splices tail %d, and has writes %d\n", n, w, node[n].has)
}

#ifdef BREAK_A8_NAMED           /* any tail that it has spliced will do, whichever the returned record names */
#define SPLICED(n) (node[n].spliced != 0)
#else
#define SPLICED(n) (node[n].spliced == NOW.tail)
#endif
#ifdef DRAFT_A10_REPLICA        /* as L4 has it, the tail is the proof, whatever became of the replica's folder */
#define RUNS(n)    (!IN(n, emptied))
#else
#define RUNS(n)    (!IN(n, ended))
#endif
#ifdef BREAK_A1_IN_SYNC         /* an assisted replica stands as an in-sync one does */
#define IN_SYNC(n) IN(n, COPIES(NOW) & ~ended)
#else
#define IN_SYNC(n) IN(n, NOW.sync & ~ended)
#endif
#define BY_DEPUTY(n) (PAIRED(n) && RUNS(n) && (SKIPS(n, NOW.tail) || SPLICED(n) && node[n].sure))
#define BY_LOGGER(n) (LOGGER(NOW) && node[n].spliced == NOW.tail && node[n].sure)
#ifdef DRAFT_A12_RING           /* an eligible replica reaches the position by what is only in its ring */
#define SYNCED(n)    true
#else
#define SYNCED(n)    (node[n].unsynced == 0)
#endif
#define ELIGIBLE(n)  (IN(n, NOW.eligible & ~emptied) && SYNCED(n) && \
                      (node[n].has == NOW.floor || node[n].last == NOW.tenure && SUB(NOW.floor, node[n].has)))

/* S14's second proof. */
#ifdef DRAFT_A11_RUNNING        /* the assisted replica's log counts while that copy runs on */
#define STOPPED    NOW.assisted
#else
#define STOPPED    (NOW.assisted & ended)
#endif
#if defined(BREAK_A11_UNSPLICED) /* it counts as it is */
#define COUNTS(n)  IN(n, (NOW.sync | STOPPED) & ~emptied)
#elif defined(BREAK_A11_NEVER)  /* it never counts */
#define COUNTS(n)  IN(n, NOW.sync & ~emptied)
#else
#define COUNTS(n)  (!IN(n, emptied) && (IN(n, NOW.sync) || IN(n, STOPPED) && (SKIPS(n, NOW.tail) || SPLICED(n))))
#endif
#define LATER(n, m) (!COUNTS(m) || node[n].last > node[m].last || node[n].last == node[m].last && COUNT(node[n].has) >= COUNT(node[m].has))
#if RESTARTS > 0 || defined(POWER)
#define BY_LOGS(n) (SUB(NOW.sync, ended) && COUNTS(n) && COUNTS(0) + COUNTS(1) + COUNTS(2) >= 2 && LATER(n, 0) && LATER(n, 1) && LATER(n, 2))
#else
#define BY_LOGS(n) false
#endif
#define MAY_LEAD   (ROOM && (NOW.primary != me || IN(me, ended)) && (IN_SYNC(me) || BY_DEPUTY(me) || BY_LOGGER(me) || ELIGIBLE(me) || BY_LOGS(me)))

inline open_tenure() {
  step_down();
  printf("> node %d opens tenure %d with writes %d\n", me, ME.won, ME.has);
  ME.highest = ME.won; ME.last = ME.won; ME.known = ME.won; ME.won = 0; ME.acting = true;
#ifdef BREAK_A1_EPOCH           /* an heir that the record already names answers in that record's epoch */
  acker[ME.known] = acker[ME.known - 1];
#endif
  ME.spliced = 0; ME.sure = false; ME.unsynced = 0; ME.owed = ME.has | OPENING; ended = ended & ~BIT(me);
  opened = opened | BIT(ME.last); stream[ME.last] = ME.has; inherited[ME.last] = ME.has;
  CHECK(no_lost_write, !LEADS || GOOD(ME.has))
}

inline take_over() {            /* it keeps the running copies that are in `members`, each in its role */
  PROBE(tail_saves_write, IN(me, NOW.assisted) && (promised & tail[NOW.tail].has & ~node[NOW.primary].acked[me]) != 0 && SENDS(NOW.tenure));
  PROBE(heir_needs_no_tail, IN(me, NOW.assisted) && ME.spliced == 0 && promised != 0);
  PROBE(eligible_by_tail, IN(me, NOW.eligible) && ME.spliced != 0 && (NOW.floor & ~node[NOW.primary].acked[me]) != 0 && SENDS(NOW.tenure));
  PROBE(former_splices_logger, IN(me, former) && BY_LOGGER(me) && (promised & tail[1].has & tail[2].has) != 0);
  PROBE(second_log_is_spliced, IN(me, ended & NOW.assisted) && (NOW.sync & emptied) != 0 && promised != 0 && NOW.eligible == 0);
  x = (members & NOW.sync & ~ended) | BIT(me); y = members & NOW.assisted & ~ended & ~BIT(me);
#ifdef BREAK_A7_PROMOTE         /* an heir's record has the assisted replica in sync */
  x = x | y; y = 0;
#endif
  j = (COUNT(x | y) < 2 -> COPIES(NOW) & ~x : 0); b = (((y | j) & NOW.assisted) != 0 -> NOW.tail : 0);
  newest++; SET(NOW, me, newest, x, y, b, j, (j != 0 -> ME.has : 0)); announce();
  ME.won = newest;
#ifdef LATE_NEWS                /* one that proposes to be alone has stopped at its mark (S14) */
  TRY(COUNT(COPIES(NOW)) < 2, open_tenure())
#else
  open_tenure()
#endif
}

/* ---- Restarts ---- */

#define INTACT 0
#define EMPTY  1
#define OLDER  2                /* from the opening of its last tenure */
#define OLDEST 3                /* from the start */
inline restart(n, how) {
  printf("> node %d restarts with no ring (folder: %d)\n", n, how);
  stale = stale & ~node[n].held; outlived = outlived & ~node[n].held;
  node[n].acting = false; node[n].known = 0; node[n].held = 0; node[n].owed = 0; node[n].won = 0;
  node[n].acked[0] = 0; node[n].acked[1] = 0; node[n].acked[2] = 0; FORGET(node[n].asked);
  TRY(NOW.primary == n, pending = false);
  ended = ended | BIT(n); node[n].has = node[n].has & ~node[n].unsynced; node[n].unsynced = 0;
  node[n].spliced = 0; node[n].sure = false;
  if
  :: how == OLDER -> node[n].has = node[n].has & inherited[node[n].last]
  :: how == EMPTY || how == OLDEST -> node[n].has = 0; node[n].last = 0
  :: else
  fi;
  node[n].highest = node[n].last; rolled_back = rolled_back || how >= OLDER; emptied = emptied | ((how == EMPTY) << n)
}
inline restart_tail(w, how) {
  printf("> tail %d's node restarts with no ring (folder: %d)\n", w, how);
#ifdef BREAK_A10_RESUME         /* a restarted deputy goes on under the same id, and has forgotten its seal */
  tail[w].sealed = false;
#else
  tail[w].sealed = true;
#endif
  tail[w].unproven = true; tail[w].lost = tail[w].lost || how == EMPTY; rolled_back = rolled_back || how >= OLDER;
  TRY(how != INTACT, tail[w].from = 0; tail[w].has = 0; tail[w].called = false)
}
#define FATE(n) (n == members -> OLDEST - (k & 1) : (n == k / 2 -> EMPTY : INTACT))

/* ---- A13, A14: the voters return record i after a cold renewal. No step changes the state ---- */

#ifdef BREAK_A13_ASK            /* R5 asks only the in-sync copies */
#define ASKS(r)    rec[r].sync
#else
#define ASKS(r)    COPIES(rec[r])
#endif
#ifdef DRAFT_A13_NAMING         /* only an unknown admission to the in-sync set ends the primary */
#define ADMITS     (ASKED.sync & ~COPIES(KNOWN))
#else
#define ADMITS     (COPIES(ASKED) & ~COPIES(KNOWN))
#endif
#define STANDS_BY(r, m) (!IN(m, ASKS(r)) || !IN(m, ended) && node[m].highest <= ME.highest)
#define OUTLIVES(r) (ME.acting && r >= ME.known && rec[r].tenure == ME.highest && rec[r].eligible == 0 && !LOGGER(rec[r]) && \
                     (r > ME.known || ADMITS == 0 && !LOGGER(ASKED)) && STANDS_BY(r, 0) && STANDS_BY(r, 1) && STANDS_BY(r, 2))
#ifdef BREAK_A14_AWAIT          /* the assisted replica's log is not awaited */
#define AWAITED(r) (7 & ~rec[r].assisted)
#else
#define AWAITED(r) 7
#endif
#define BEHIND(t, s) (cold_last[best] < t || cold_last[best] == t && COUNT(cold_has[best]) < COUNT(s))

inline cold_start() {
  for (i : 0 .. newest) {
    CHECK(one_history, !OUTLIVES(i) || NOW.tenure == ME.highest);
    PROBE(primary_outlives_cold, OUTLIVES(i) && i < newest && rec[i].assisted != 0);
#ifdef BREAK_A14_SPLICE         /* a spliced tail is a proof, whoever renewed the roll */
    CHECK(no_lost_write, !IN(me, rec[i].assisted) || ME.highest > i || ME.spliced != rec[i].tail || GOOD(ME.has));
#endif
    /* All copies end, and the latest log leads, with no deputy asked. With y = 1 this node has its oldest folder. */
    for (y : 0 .. 1) {
      for (j : 0 .. 2) { cold_has[j] = node[j].has & ~node[j].unsynced; cold_last[j] = node[j].last }
      TRY(y, cold_has[me] = 0; cold_last[me] = 0);
#ifdef LIMIT_A14_TWO_OLDER
      TRY(y, cold_has[(me + 1) % 3] = 0; cold_last[(me + 1) % 3] = 0);
#endif
      best = rec[i].primary;
      for (j : 0 .. 2) { TRY(IN(j, AWAITED(i)) && BEHIND(cold_last[j], cold_has[j]), best = j) }
      x = false;                /* no log leads that ends before a logger's tail */
      for (j : 1 .. TAILS) { x = x || j <= tails && tail[j].replica == 0 && BEHIND(tail[j].tenure, tail[j].from | tail[j].has) }
      CHECK(no_lost_write, x || SUB(promised, cold_has[best]) || y && COPIES(NOW) == BIT(me) && !LOGGER(NOW))
    }
  }
  skip
}

/* ---- What holds in every state ---- */

inline invariants() {
  CHECK(in_sync_has_all, !IN(me, NOW.sync & ~ended) || GOOD(ME.has & ~ME.unsynced));
  if
  :: IN(me, NOW.assisted & ~ended) && !tail[NOW.tail].unproven ->
     x = ME.has & ~ME.unsynced;
     CHECK(pair_has_all, (SKIPS(me, NOW.tail) -> GOOD(x) : (MEETS(me, NOW.tail) && SUB(tail[NOW.tail].from, x) && GOOD(x | tail[NOW.tail].has))));
#ifdef LIMIT_A8_NO_DEPUTY
     CHECK(replica_has_all, GOOD(x))
#endif
  :: else
  fi;
  skip
}

/* This node and the tail's are all that is left, and a spare is free to be the logger. */
#define MUST_HEAL (!IN(me, ended) && !tail[NOW.tail].unproven && \
                   (IN(me, NOW.assisted) || IN(me, former) && (LOGGER(NOW) || NOW.eligible != 0 && ME.last == NOW.tenure)))
inline heal() {
  printf("> all the other copies die\n");
  healing = true; step_down(); ME.won = 0; ME.unsynced = 0; best = ME.has;
  TRY(MAY_SPLICE(me, NOW.tail), splice(me, NOW.tail));
  PROBE(heals_by_tail, !SUB(promised, best));
  members = BIT(me);
  TRY(MAY_LEAD, take_over());
  TRY(ME.won != 0, open_tenure());
  TRY(MAY_PROPOSE, propose(LOGGING));
  TRY(LEADS && pending, choose(); settle());
  k = ran;
  TRY(ME.acting && TAKES_WRITES, execute(1));
  TRY(MAY_SEND(tails), send(tails));
  TRY(MAY_ANSWER(k), answer(k));
  CHECK(goes_on, IN(k, promised))
}

#define ANSWER(n) d_step { MAY_ANSWER(n); answer(n) }
#define SPLICE(n) d_step { n < tails && MAY_SPLICE(me, (n + 1)); k = n + 1; splice(me, k); k = 0 }
#define SEND(n)   d_step { MAY_SEND(n + 1); send(n + 1) }

proctype Copy(byte me) provided (!healing) {
  byte members, k;
  do
  :: d_step { ME.acting && ran < COMMANDS && TAKES_WRITES; execute(1) }
  :: d_step { ME.acting && (ran > 0 || DEPOSED) && ran < COMMANDS; execute(0) }       /* no other first read can go wrong */
  EACH(COMMANDS, ANSWER)
  EACH(TAILS, SEND)
  EACH(RECORDS, follow)
  EACH(RECORDS, welcome)
  :: atomic {
       MAY_PROPOSE; select (members : 1 .. 7); select (k : 0 .. 5);
       d_step {
         TRY(IN(me, members) && (members & ended & ~NOW.sync) == 0 && MAY_SYNC(0) && MAY_SYNC(1) && MAY_SYNC(2), propose(k));
         members = 0; k = 0
       }
     }
  :: d_step { LEADS && pending; choose(); tidy() }
  :: d_step { LEADS && UNSETTLED; settle(); tidy() }
#ifdef STALE
  EACH(TAILS, SPLICE)
#else
  :: d_step { ROOM && MAY_SPLICE(me, NOW.tail); splice(me, NOW.tail) }
#endif
  :: atomic {
       MAY_LEAD; select (members : 0 .. 7);
       d_step { TRY(SIZE_OK((members & COPIES(NOW) & ~ended) | BIT(me)) || members == 0, take_over()); members = 0; tidy() }
     }
  :: d_step { invariants() }
#ifdef LATE_NEWS
  :: d_step { ME.won != 0; open_tenure(); tidy() }
#endif
#ifdef LONE
  :: d_step { ME.acting && !LEADS && LOGGER(NOW); step_down() }         /* it loads its files again, to splice */
  :: d_step {                   /* it cuts its log back to what a lone heir inherited (S18) */
       IN(me, NOW.eligible) && !ME.acting && ME.last < NOW.tenure && SUB(NOW.floor | inherited[ME.last], ME.has & NOW.floor);
       ME.has = NOW.floor; ME.unsynced = ME.unsynced & ME.has
     }
#endif
#if RESTARTS > 0 || defined(POWER)
  :: d_step {                   /* a batch reaches its ring, and is not yet synced */
       IN(me, NOW.assisted & ~ended) && ME.last == ME.highest && !ME.acting;
       printf("> node %d takes the stream into its ring\n", me);
       ME.unsynced = ME.unsynced | (stream[ME.last] & writes & ~ME.has); ME.has = ME.has | ME.unsynced
     }
#endif
#if RESTARTS > 0
  :: atomic {
       restarts < RESTARTS; select (k : 0 .. 3);
       d_step { TRY(k < OLDER || !rolled_back, restarts++; restart(me, k)); k = 0; tidy() }
     }
  :: atomic {
       restarts < RESTARTS && me == 0 && NOW.tail != 0; select (k : 0 .. 2);
       d_step { TRY(k < OLDER || !rolled_back, restarts++; restart_tail(NOW.tail, k)); k = 0 }
     }
#endif
#ifdef POWER
  :: atomic {                   /* `members` has the older folder, and k / 2 the empty one. 3 is the tail, and 4 none */
       me == 0 && restarts == 0 && ROOM; select (members : 0 .. 4); select (k : 0 .. 9);
       d_step {
         restarts++;
         for (i : 0 .. 2) { x = FATE(i); restart(i, x) }
         for (i : 1 .. tails) { x = (i == NOW.tail -> FATE(3) : EMPTY); restart_tail(i, x) }
         members = 0; k = 0; tidy()
       }
     }
  :: d_step {                   /* once the assisted replica has spliced what it can, some log leads */
       ended == 7 && !rolled_back && COUNT(COPIES(NOW)) == 3 && (NOW.assisted == 0 || !MAY_SPLICE(NODE(NOW.assisted), NOW.tail));
       CHECK(comes_back, BY_LOGS(0) || BY_LOGS(1) || BY_LOGS(2))
     }
#endif
#ifdef COLD
  :: d_step { cold_start() }
#endif
#ifdef HEAL
  :: d_step { MUST_HEAL; heal() }
#endif
  od
}

init {
  atomic {
#ifdef ASSISTED
    rec[0].sync = 3; rec[0].assisted = 4; rec[0].tail = 1; tails = 1; tail[1].replica = 4;
#else
    rec[0].sync = 7;
#endif
    node[0].acting = true; node[0].owed = OPENING; node[0].acked[1] = OPENING; node[0].acked[2] = OPENING;
    run Copy(0); run Copy(1); run Copy(2)
  }
}
