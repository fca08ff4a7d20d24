/* F1 to F4: a folder is trusted, or it counts for nothing.
 *
 * Three nodes are a shard's copies and also its voters. Any of them may lose power at any time, and need never
 * return. A folder may be copied at any moment, and be put back or emptied while its node is down. A copy of its
 * files breaks its seal. A snapshot of its disk does not, and only a later beat on another machine exposes that.
 *
 * A folder is five bits, each relative to the present, so writes, records, beats and restarts have no bound.
 * A ballot is one step at any two voters. A write reaches all of its copies or none. The seats are fixed.
 *
 * WAITS is the default rule: a restarted copy stands only once every node has shown its log, and none is later. It
 * needs no witness, so it is checked with any disks put back unseen, while some folder has every write. Without
 * WAITS, the operator has set restart-without-silent. The code then asks for more than this: a second trusted log,
 * and a wait. Both only take steps away, and are a defence against LIMIT_NO_WITNESS.
 *
 * OLD is how many nodes' folders may be copied. With ANY_OLD, every node may get any contents whose seal or beat
 * is wrong. MEMORY lets a power cut take a log's last write. */
#include "common.h"

#ifndef OLD
#define OLD 1
#endif
#define ALL    7
#define HAS    1        /* every acknowledged write. A rule may only compare two logs by it */
#define NAMED  2        /* its log is of a copy that the newest record names */
#define VOTED  4        /* its table has the newest record */
#define SEALED 8
#define FRESH  16       /* no machine that answers has saved a later beat of it */

byte disk[3] = 31, old[3];
byte members = ALL, primary, any;
byte up = ALL, trusted = ALL, live = ALL;       /* live: its copy is in sync, and has not stopped */
hidden byte i, no_lost_write, one_chain, comes_back;

#define IS(n, bits) ((disk[n] & (bits)) == (bits))
#define OTHERS(n)   (ALL & ~BIT(n))
#define KNOWS(q)    (IN(0, q) && IS(0, VOTED) || IN(1, q) && IS(1, VOTED) || IN(2, q) && IS(2, VOTED))

#if defined(MEMORY) && !defined(DRAFT_F4_UNSYNCED)         /* FIX: a seal says nothing of writes that were not synced */
#define PROVES false
#elif defined(UNSEALED)                                  /* S14 waits for every named node */
#define PROVES SUB(members, up)
#else
#define PROVES true
#endif
#ifdef DRAFT_F3_VOTES
#define VOTERS up
#else
#define VOTERS trusted
#endif
#ifdef DRAFT_F2_EARLY    /* it counts on before it has been checked, and so catches up */
#define BEATERS up
#else
#define BEATERS trusted
#endif
#ifdef LIMIT_NO_WITNESS         /* the snapshot is from its last beat, or every machine that answers is put back too */
#define WITNESSED(n) true
#else
#define WITNESSED(n) ((old[n] & FRESH) == 0)
#endif
#define SURVIVES (IS(0, HAS) || IS(1, HAS) || IS(2, HAS))
#ifdef WAITS              /* comparing two logs shows that one has a write which the other lacks */
#define LATEST(n)    (IS(n, HAS) || !(IN(0, up) && IS(0, HAS) || IN(1, up) && IS(1, HAS) || IN(2, up) && IS(2, HAS)))
#ifdef BREAK_F4_SILENT
#define MAY_STAND(n) (IN(n, trusted) && IS(n, NAMED) && (IN(n, live) || LATEST(n)))
#elif defined(BREAK_F5_SPARES)                  /* the older folders know node 2 only as a spare */
#define MAY_STAND(n) (IN(n, trusted) && IS(n, NAMED) && (IN(n, live) || SUB(3, up) && LATEST(n)))
#else
#define MAY_STAND(n) (IN(n, trusted) && IS(n, NAMED) && (IN(n, live) || up == ALL && LATEST(n)))
#endif
#define REMEMBERS(q) true                       /* the voters may have forgotten any record */
#define LOSES_NONE(n) (IS(n, HAS) || !SURVIVES)
#else
#define MAY_STAND(n) (IN(n, trusted) && IS(n, NAMED) && (IN(n, live) || PROVES))
#define REMEMBERS(q) KNOWS(q)
#define LOSES_NONE(n) IS(n, HAS)
#endif

inline choose(q, next) {
  CHECK(one_chain, REMEMBERS(q));
  members = next; live = live & members;
  for (i : 0 .. 2) {
    old[i] = old[i] & ~VOTED; disk[i] = (IN(i, q) -> disk[i] | VOTED : disk[i] & ~VOTED);
    if :: !IN(i, members) -> disk[i] = disk[i] & ~NAMED; old[i] = old[i] & ~NAMED :: else fi
  }
  printf("> members %d, led by %d\n", members, primary)
}
inline take_over(n, q) {
  d_step {
    SUB(q, VOTERS) && MAY_STAND(n);
    primary = n; live = live | BIT(n); choose(q, live);
    CHECK(no_lost_write, LOSES_NONE(n));
    if :: !IS(n, HAS) ->          /* no folder had them all, so this log is the shard's history from now on */
          for (i : 0 .. 2) { old[i] = old[i] & ~HAS }
          disk[n] = disk[n] | HAS
       :: else fi
  }
}
#define LEADS(q) (SUB(q, VOTERS) && IN(primary, live))
inline evict(n, q) { d_step { LEADS(q) && n != primary && IN(n, members); choose(q, (members & ~BIT(n))) } }
inline admit(n, q) {
  d_step {
    LEADS(q) && IN(n, trusted & ~members);
    disk[n] = disk[n] & ~HAS | disk[primary] & HAS | NAMED; live = live | BIT(n); choose(q, (members | BIT(n)))
  }
}
#define BALLOTS(n, q) :: take_over(n, q) :: evict(n, q) :: admit(n, q)
#define BY_ANY(n)     BALLOTS(n, 3) BALLOTS(n, 5) BALLOTS(n, 6)

inline write() {
  d_step {
    SUB(members, live); printf("> a write is acknowledged\n");
    for (i : 0 .. 2) { old[i] = old[i] & ~HAS; if :: !IN(i, members) -> disk[i] = disk[i] & ~HAS :: else fi }
    skip
  }
}
inline lose_power(n) {
  d_step {
    IN(n, up); printf("> node %d loses power\n", n);
#ifdef MEMORY
    disk[n] = disk[n] & ~HAS;
#endif
    up = up & ~BIT(n); trusted = trusted & up; live = live & up
  }
}
inline start(n) { d_step { !IN(n, up); printf("> node %d starts\n", n); up = up | BIT(n) } }
inline check(n) {
  d_step { IN(n, up & ~trusted) && IS(n, SEALED | FRESH); printf("> node %d is trusted\n", n); trusted = trusted | BIT(n) }
}
/* A trusted majority seats it afresh. Only then is it sealed again, and as no copy that a record names. */
inline reseat(n) {
  d_step {
    IN(n, up) && trusted == OTHERS(n) && !IS(n, SEALED | FRESH); printf("> node %d is seated afresh\n", n);
    CHECK(one_chain, REMEMBERS(OTHERS(n)));
    disk[n] = disk[n] | VOTED | SEALED | FRESH; old[n] = old[n] & ~FRESH; trusted = ALL;
#ifndef DRAFT_F1_CARRY
    disk[n] = disk[n] & ~NAMED
#endif
  }
}
inline beat(n) { d_step { IN(n, BEATERS); printf("> node %d beats\n", n); disk[n] = disk[n] | FRESH; old[n] = old[n] & ~FRESH } }
inline reseal(n) { d_step { IN(n, up); printf("> node %d seals itself\n", n); disk[n] = disk[n] | SEALED } }

inline back_up(n) { d_step { n < OLD; printf("> folder %d is copied\n", n); old[n] = disk[n] } }
inline wipe(n) { d_step { !IN(n, up); printf("> folder %d is emptied\n", n); disk[n] = 0 } }
inline put_files_back(n) {
  d_step {
    !IN(n, up); printf("> folder %d is put back\n", n); disk[n] = old[n];
#ifndef BREAK_F1_SEAL
    disk[n] = disk[n] & ~SEALED
#endif
  }
}
inline put_disk_back(n) { d_step { !IN(n, up) && WITNESSED(n); printf("> disk %d is put back\n", n); disk[n] = old[n] } }
inline put_any_back(n) {
  atomic { !IN(n, up); select(any : 0 .. 23); disk[n] = any; any = 0 }
}

#define STANDS(n) (!(IN(n, trusted) && IS(n, NAMED)) || MAY_STAND(n))

init {
  do
  :: write()
  BY_ANY(0) BY_ANY(1) BY_ANY(2)
  EACH(3, lose_power) EACH(3, start) EACH(3, check) EACH(3, reseat) EACH(3, beat)
  EACH(3, back_up) EACH(3, wipe) EACH(3, put_files_back) EACH(3, put_disk_back)
#ifdef ANY_OLD
  EACH(3, put_any_back)
#endif
#ifdef DRAFT_F1_RESEALS            /* each run seals the folder as it starts */
  EACH(3, reseal)
#endif
#if !defined(MEMORY) && !defined(WAITS)          /* one trusted in-sync copy needs no other */
  :: d_step { CHECK(comes_back, STANDS(0) && STANDS(1) && STANDS(2)) }
#endif
  od
}
