/* Folders are put back from older copies, the voters' too: rules R1 to R5.
 *
 * restart.pml trusts the register. Here it may go back, as it does when most voters return with older
 * folders. The shard first runs, and any folder may be copied at any moment. Then every node stops, any of
 * the copies are put back, and the nodes start in any order. Those that stand for the cluster's other
 * witnesses are this shard's own. A node saves the record and the roll that it knows at any later time.
 *
 * No write may be lost while there is a witness: a node whose folder is intact, and that was in sync at the
 * stop, or until the last record if no write followed that. With none, committed writes must be set aside.
 *
 * With STRANGERS defined, a record's folders know nothing of the shard's other nodes, as of a spare that came
 * later. Such a node can be no witness, and only R4 keeps its writes.
 * With LIVE defined, any nodes may run on through the stop, knowing only the records that they proposed and the
 * tenure of their logs.
 * With RECOVERED defined, a recovery has left node 2 out. An empty node may take its place, and be admitted.
 * With MEMORY defined, a log proves nothing after a loss of power, and may have lost its last write.
 * BREAK_* breaks a rule. DRAFT_* is a looser reading that fails; FIX marks what the code does. */
#include "common.h"

#ifndef RECORDS
#define RECORDS 2       /* after the first, before the stop */
#endif
#ifndef WRITES
#define WRITES 1
#endif
#define NODES 3
#define ALL   7

typedef Folder {
  byte has, last;       /* the log: a set of writes, and the tenure of its last entry */
  byte commit;          /* those that it knows every in-sync copy to hold */
  byte copy;            /* the record that admitted the copy which wrote it */
  bool complete;        /* it ends in a clean stop, or reaches its ring */
  byte record;          /* in its saved map */
  bool roll             /* that map has the later of two rolls */
}
typedef Record { byte members, primary, tenure; byte copy[NODES] }

Folder disk[NODES], old[NODES];
Record rec[RECORDS + 1];
byte newest, known;     /* the last record chosen, and the one that the voters return */
bool roll, voters_roll; /* likewise */
byte stopped;           /* nodes whose copies have ended */
byte backed_up;         /* the voters' folders count as node NODES */
byte old_known;
bool old_roll;
byte witnesses = ALL, restored, heard;
byte ran, promised;
byte live;              /* nodes whose copies have outlived the stop */
bool from_disks;        /* the renewal of the roll was cold (R1) */
bool lost_power;
bool unsynced;          /* the last write, until a record follows it */
hidden byte i, no_lost_write, one_roll, set_aside, comes_back, forgets_nothing;

#define R        rec[known]
#define UP(n)    (!IN(n, stopped))
#define MEMBERS  rec[newest].members
#define LEADER   rec[newest].primary
#define COPY_FOLDER(to, from) to.has = from.has; to.last = from.last; to.commit = from.commit; \
  to.copy = from.copy; to.complete = from.complete; to.record = from.record; to.roll = from.roll

/* ---- Before the stop ---- */

inline write() {
  d_step {
    ran < WRITES && COUNT(MEMBERS) > 1 && (MEMBERS & stopped) == 0 && disk[LEADER].has == promised;
    printf("> write %d is acknowledged\n", ran);
    promised = promised | BIT(ran); ran++; witnesses = MEMBERS;
#ifdef MEMORY
    unsynced = true;
#endif
    for (i : 0 .. NODES - 1) {
      if :: IN(i, MEMBERS) -> disk[i].has = promised; disk[i].commit = promised :: else fi
    }
  }
}

inline choose(members_, primary_) {
  newest++; unsynced = false;
  rec[newest].tenure = (primary_ == rec[newest - 1].primary -> rec[newest - 1].tenure : newest);
  rec[newest].members = members_; rec[newest].primary = primary_;
  for (i : 0 .. NODES - 1) {
    rec[newest].copy[i] = disk[i].copy;
    if :: IN(i, MEMBERS & ~stopped) -> disk[i].last = rec[newest].tenure :: else fi
  }
  witnesses = witnesses & rec[newest - 1].members | MEMBERS;
  printf("> record %d: members %d, led by %d\n", newest, MEMBERS, LEADER)
}

#define BEFORE rec[newest - 1]
inline hand_over(n) {
  d_step { newest < RECORDS && n != LEADER && IN(n, MEMBERS) && UP(n); choose(BEFORE.members, n) }
}
inline evict(n) {
  d_step {
    newest < RECORDS && n != LEADER && UP(LEADER) && MEMBERS == ALL;
    choose((ALL & ~BIT(n)), BEFORE.primary)
  }
}
inline admit(n) {
  d_step {
    newest < RECORDS && UP(LEADER) && !IN(n, MEMBERS);
    stopped = stopped & ~BIT(n);
    disk[n].has = promised; disk[n].commit = promised; disk[n].copy = newest + 1; disk[n].complete = false;
    choose(ALL, BEFORE.primary)
  }
}
inline resume(n) {              /* all its nodes start again, as new copies */
  d_step {
    newest < RECORDS && MEMBERS == ALL && stopped == ALL && n != LEADER;
    stopped = 0;
    for (i : 0 .. NODES - 1) { disk[i].copy = newest + 1; disk[i].complete = false }
    choose(ALL, n)
  }
}
inline stop(n) { d_step { UP(n); printf("> node %d stops\n", n); stopped = stopped | BIT(n); disk[n].complete = true } }
inline save(n) { d_step { UP(n); disk[n].record = newest; disk[n].roll = roll } }
inline back_up(n) {
  d_step {
    !IN(n, backed_up); printf("> node %d's folder is copied\n", n);
    backed_up = backed_up | BIT(n); COPY_FOLDER(old[n], disk[n])
  }
}

/* ---- After it ---- */

#define LATER(n, m) (disk[n].last > disk[m].last || \
                     disk[n].last == disk[m].last && COUNT(disk[n].has) >= COUNT(disk[m].has))
#define MEMBER(m)   IN(m, R.members)
#define NAMED(m)    (MEMBER(m) && IN(m, heard) && disk[m].copy == R.copy[m])

#if defined(DRAFT_R3_MEMBERS) || defined(STRANGERS)     /* only the nodes that the record names are asked */
#define ASKED(m)    MEMBER(m)
#elif defined(DRAFT_R3_LEFT_OUT)        /* no one waits at the address of a node that was left out */
#define ASKED(m)    (MEMBER(m) || m != 2)
#else                           /* FIX: all of the shard's, if the record is short of any */
#define ASKED(m)    true
#endif
#ifdef BREAK_R3_EVERY           /* it does without a node that has not started */
#define WORD(n, m)  (!ASKED(m) || !IN(m, heard) || LATER(n, m))
#elif defined(DRAFT_R3_NAMED)   /* only a log of the very copy that the record names can be later */
#define WORD(n, m)  (!ASKED(m) || IN(m, heard) && (!NAMED(m) || LATER(n, m)))
#else                           /* FIX: any log on that node */
#define WORD(n, m)  (!ASKED(m) || IN(m, heard) && LATER(n, m))
#endif
#define LATEST(n)   (ASKED(n) && IN(n, heard) && WORD(n, 0) && WORD(n, 1) && WORD(n, 2))

/* A log of a later tenure shows that the record is old, so that the copies which it names do not matter. */
#define OUTRUN(n)   (disk[n].last > R.tenure)
#define COUNTS(n, m) (OUTRUN(n) -> (ASKED(m) && IN(m, heard)) : NAMED(m))
#ifdef DRAFT_R3_ANY_COMPLETE    /* a complete log vouches for any that is later */
#define VOUCHES(n, m) (COUNTS(n, m) && disk[m].complete)
#else                           /* FIX: not for one of a tenure that the record knows nothing of */
#define VOUCHES(n, m) (COUNTS(n, m) && disk[m].complete && (!OUTRUN(n) || disk[m].last == disk[n].last))
#endif
#ifdef MEMORY
#define SYNCED(n)   false
#else
#define SYNCED(n)   (COUNTS(n, 0) + COUNTS(n, 1) + COUNTS(n, 2) >= 2)
#endif
#define COMPARED(n) (LATEST(n) && (VOUCHES(n, 0) || VOUCHES(n, 1) || VOUCHES(n, 2) || SYNCED(n)))
#ifdef BREAK_R3_ALONE           /* a clean stop or a ring is enough, whoever renewed the roll */
#define ALONE(n)    (NAMED(n) && disk[n].complete)
#else
#define ALONE(n)    (!from_disks && NAMED(n) && disk[n].complete)
#endif
#define MAY_STAND(n) (ALONE(n) || COMPARED(n))

inline learn(n) {
  if :: IN(n, heard) -> known = MAX(known, disk[n].record); voters_roll = voters_roll || disk[n].roll
     :: else
  fi
}
inline start(n) { d_step { !IN(n, heard); printf("> node %d starts\n", n); heard = heard | BIT(n); learn(n) } }

#if defined(BREAK_R2_WITNESSES) || defined(LIVE)        /* with LIVE, other shards are the witnesses */
#define WITNESSED true
#else
#define WITNESSED SUB(R.members, heard)
#endif
#define SAVED_ROLL(n) (IN(n, witnesses) && MEMBER(n) && disk[n].roll)

/* With MEMORY, a log that lost its end is no witness, unless its tenure gives the record away. */
#if defined(STRANGERS) && !defined(LIMIT_R3_STRANGER)
#define KNOWN(n) MEMBER(n)
#else
#define KNOWN(n) true
#endif
#ifdef LIMIT_R3_NO_WITNESS      /* with every folder put back, the nodes start as if no write had followed */
#define OWED(n) true
#else
#define OWED(n) (IN(n, witnesses) && KNOWN(n) && (disk[n].has == promised || disk[n].last > R.tenure))
#endif

#ifdef LIMIT_R3_LEFT_OUT        /* they would come back after a cold renewal too */
#define REMEMBERED true
#else
#define REMEMBERED !from_disks
#endif

#ifdef BREAK_R4_SET_ASIDE
#define SETS_ASIDE(m, stream) false
#elif defined(DRAFT_R4_LENGTH)  /* its commit mark is beyond the end of the primary's stream */
#define SETS_ASIDE(m, stream) (COUNT(disk[m].commit) > COUNT(stream))
#else                           /* FIX: beyond what the two streams share */
#define SETS_ASIDE(m, stream) (COUNT(disk[m].commit) > COUNT(disk[m].has & (stream)))
#endif

#define RUNS(m)     (IN(m, live) && NAMED(m))
#define NONE_RUNS   (!RUNS(0) && !RUNS(1) && !RUNS(2))
#ifdef BREAK_R5_LIVE            /* a running copy that the record names leads, whoever renewed the roll */
#define TRUSTED     true
#else
#define TRUSTED     !from_disks
#endif
#ifdef DRAFT_R5_UNASKED         /* the primary takes its mates' silence for consent */
#define STANDS_BY(m) (!MEMBER(m) || IN(m, live))
#else                           /* FIX: each has said that it knows of no later tenure */
#define STANDS_BY(m) (!MEMBER(m) || RUNS(m) && disk[m].last <= R.tenure)
#endif

inline start_anew(n) {
  d_step { IN(n, live & heard) && from_disks; printf("> node %d's copy ends\n", n); live = live & ~BIT(n); disk[n].complete = true }
}

/* The primary marks its record, and the voters vouch for it again. */
inline outlive() {
  d_step {
    from_disks && RUNS(R.primary) && STANDS_BY(0) && STANDS_BY(1) && STANDS_BY(2);
    printf("> record %d has outlived the renewal\n", known);
    CHECK(forgets_nothing, known == newest)
  }
}

inline take_over(n) {
  d_step {
    MAY_STAND(n) && NONE_RUNS || RUNS(n) && TRUSTED;
    printf("> node %d takes over under record %d, with writes %d\n", n, known, disk[n].has);
    CHECK(no_lost_write, SUB(promised, disk[n].has) || !(OWED(0) || OWED(1) || OWED(2)));
    for (i : 0 .. NODES - 1) {  /* it takes a new write, and then the others follow it */
      CHECK(set_aside, SUB(disk[i].commit, disk[n].has) || SETS_ASIDE(i, disk[n].has | BIT(WRITES)))
    }
    skip
  }
}

inline end_run(n) {
  if
#ifdef LIVE
  :: UP(n) ->
     printf("> node %d runs on\n", n);
     live = live | BIT(n); backed_up = backed_up & ~BIT(n);
     for (i : 1 .. newest) { if :: rec[i].primary == n -> disk[n].record = i :: else fi }
#endif
  :: UP(n) -> disk[n].complete = !lost_power
#ifdef MEMORY
  :: UP(n) && lost_power && unsynced && disk[n].has == promised -> disk[n].has = disk[n].has >> 1; disk[n].commit = disk[n].has
#endif
  :: else
  fi;
  if
  :: IN(n, backed_up) ->
     printf("> node %d gets its older folder\n", n);
     COPY_FOLDER(disk[n], old[n]); restored = restored | BIT(n); witnesses = witnesses & ~BIT(n)
  :: true
  fi;
  old[n].has = 0; old[n].last = 0; old[n].commit = 0; old[n].copy = 0; old[n].complete = false;
  old[n].record = 0; old[n].roll = false
}

init {
#ifdef RECOVERED
  rec[0].members = ALL & ~BIT(2); witnesses = MEMBERS; stopped = BIT(2);
#else
  rec[0].members = ALL;
#endif
  do
  :: write()
  :: d_step { !roll; roll = true }
  :: d_step {
       !IN(NODES, backed_up); printf("> the voters' folders are copied\n");
       backed_up = backed_up | BIT(NODES); old_known = newest; old_roll = roll
     }
  EACH(NODES, hand_over) EACH(NODES, evict) EACH(NODES, admit) EACH(NODES, resume)
  EACH(NODES, stop) EACH(NODES, back_up)
#ifdef SAVES
  EACH(NODES, save)
#endif
  :: atomic {
       if :: lost_power = true :: true fi;
       end_run(0); end_run(1); end_run(2);
       known = newest; voters_roll = roll;
       if
       :: IN(NODES, backed_up) ->
          printf("> the voters get their older folders\n");
          known = old_known; voters_roll = old_roll;
#ifndef BREAK_R1_RECEIPT        /* an older folder does not match its receipt */
          from_disks = true
#endif
       :: from_disks = true
       :: !lost_power
       fi;
       backed_up = 0; stopped = 0; old_known = 0; old_roll = false; ran = 0;
       break
     }
  od;
  do
  EACH(NODES, start)
  :: atomic {
       !from_disks || WITNESSED;
       CHECK(one_roll, voters_roll || !(SAVED_ROLL(0) || SAVED_ROLL(1) || SAVED_ROLL(2)));
       break
     }
  od;
  do
  EACH(NODES, start)
  EACH(NODES, take_over)
  EACH(NODES, start_anew)
  :: outlive()
  :: d_step {
       heard == ALL && !lost_power && restored == 0 && live == 0;
       CHECK(comes_back, MAY_STAND(0) || MAY_STAND(1) || MAY_STAND(2))
     }
#ifdef RECOVERED                /* unless the renewal is cold, the survivors need no one else */
  :: d_step {
       newest == 0 && SUB(MEMBERS, heard) && REMEMBERED && restored == 0;
       CHECK(comes_back, MAY_STAND(0) || MAY_STAND(1))
     }
#endif
  od
}
