/* R1: what a receipt proves, when disks move between hosts and snapshots of them are put back.
 *
 * Three nodes are a shard's copies and the seats of roll 0. A node may be killed at any time, and start again on
 * its first host or on another. Only the first host has its receipt, which follows each save that is made there.
 * Each disk has a snapshot from the start, or from the end of its first run. Once, those of nodes 0 or 1 are put back, and no
 * seal or beat exposes them. Any node may be silent for any time. With OUTSIDER, node 2 belongs to another shard.
 *
 * Roll 0 may be renewed again once disks are put back, since those may forget the first renewal. The later roll has the higher
 * number. A ballot and a renewal are one step at any two voters. With HALVES, a renewal may also stop once its
 * driver has accepted it, and any two voters may finish it before the disks are put back.
 * Logs are complete, as after kill -9.
 *
 * No write may be lost while some folder has them all. */
#include "common.h"

#ifndef RECORDS
#define RECORDS 1
#endif
#ifdef OUTSIDER
#define SHARD 3
#else
#define SHARD 7
#endif
#define ALL  7
#define GONE 255
#define SEALED   1
#define ACCEPTED 2

typedef Folder {
  byte roll, record, seal;      /* its table */
  byte copy;                    /* the last record that named the copy of its log, or GONE if a later ring belies that */
  bool has                      /* every acknowledged write */
}
Folder disk[3], old[3];
byte receipt[3];                /* on the first host, for the table that was last saved there */
byte members[RECORDS + 1] = SHARD;
byte record[3], seated[3];      /* of each roll */
bool in_question[3];            /* the roll does not vouch for its record */
byte rolls, records;
bool restored;
byte up = ALL, first_run = ALL, live = ALL, away, doubted, wanted;
hidden byte i, r, no_lost_write, goes_on;

#define TABLE(n)     (disk[n].roll * 16 + disk[n].seal * 4 + disk[n].record)
#define HOLDS(n, r)  (IN(n, up) && disk[n].roll == (r))
#define HOLDERS(r)   ((HOLDS(0, r) -> 1 : 0) | (HOLDS(1, r) -> 2 : 0) | (HOLDS(2, r) -> 4 : 0))
#define RECEIPTS     (up & ~away & ~doubted)
#define VOTED(n, q)  (IN(n, q) -> disk[n].record : 0)
#define LATEST_IN(q) MAX(VOTED(0, q), MAX(VOTED(1, q), VOTED(2, q)))
#define AT(state)    ((disk[0].seal >= state -> 1 : 0) | (disk[1].seal >= state -> 2 : 0) | (disk[2].seal >= state -> 4 : 0))
#define SURVIVES     (disk[0].has || disk[1].has || disk[2].has)
#define COPY(to, from) to.roll = from.roll; to.record = from.record; to.seal = from.seal; to.copy = from.copy; to.has = from.has

inline save(n, roll_, record_, seal_) {
  disk[n].roll = roll_; disk[n].record = record_; disk[n].seal = seal_;
  receipt[n] = (IN(n, away) -> receipt[n] : TABLE(n))
}

/* ---- Renewals ---- */

#if defined(BREAK_R1_VOUCHES)           /* receipts are enough */
#define WITNESSED(q) true
#elif defined(DRAFT_R1_SEATED)          /* one voter has run on, whether or not it has a copy in sync */
#define WITNESSED(q) (((q) & first_run) != 0)
#elif defined(DRAFT_R1_NEVER)           /* a receipt never counts */
#define WITNESSED(q) SUB(q, first_run)
#else                                   /* FIX: an in-sync copy has run on, and still holds this roll */
#define WITNESSED(q) ((members[LATEST_IN(q)] & first_run & live & HOLDERS(0)) != 0)
#endif
#ifdef DRAFT_R1_WITNESS_ALONE           /* such a copy is enough, with no receipts */
#define SURE(q) true
#elif defined(DRAFT_R1_SEALED)          /* receipts count though another driver has begun a renewal */
#define SURE(q) SUB(q, RECEIPTS)
#else
#define SURE(q) SUB(q, RECEIPTS & ~AT(SEALED))
#endif
#define WARM(q) (SUB(q, first_run) || SURE(q) && WITNESSED(q))

inline begin(driver, q) {
  d_step {
    rolls == 0 && records == 0 && AT(SEALED) == 0 && !restored && SUB(q, first_run);
    printf("> node %d seals voters %d, and accepts its own renewal\n", driver, q);
    wanted = up;
    for (i : 0 .. 2) { if :: IN(i, q) -> save(i, 0, 0, (i == driver -> ACCEPTED : SEALED)) :: else fi }
    skip
  }
}

inline renew(q) {
  d_step {
    rolls <= restored && SUB(q, HOLDERS(0) & ~doubted) && !(restored && (q & AT(ACCEPTED)) != 0);
    rolls++; record[rolls] = LATEST_IN(q);
    if
    :: (q & AT(ACCEPTED)) != 0 -> seated[rolls] = wanted
    :: else -> seated[rolls] = q; in_question[rolls] = !WARM(q)
    fi;
    printf("> voters %d choose roll %d, cold: %d\n", q, rolls, in_question[rolls]);
    /* A primary that has run on needs no silent node when one other node is killed and started again. */
    CHECK(goes_on, !in_question[rolls] || records > 0 || rolls > 1 || AT(SEALED) != 0 || !SUB(q, RECEIPTS) ||
                   (q & first_run & SHARD) == 0);
    for (i : 0 .. 2) { if :: IN(i, q) -> save(i, rolls, record[rolls], 0) :: else fi }
    skip
  }
}

inline learn(n) { d_step { IN(n, up) && disk[n].roll < rolls; save(n, rolls, record[rolls], 0) } }

/* ---- The shard ---- */

#define ROLL(n)     disk[n].roll
#define MEMBERS(n)  members[record[ROLL(n)]]
/* R5 and R3: every copy stands by under this roll, or every node has shown its log and none is later. */
#define NAMED(m, n) (disk[m].copy == record[ROLL(n)])
#define STANDS(m, n) (!IN(m, MEMBERS(n)) || IN(m, live) && HOLDS(m, ROLL(n)) && NAMED(m, n))
#define STOOD_BY(n) (STANDS(0, n) && STANDS(1, n) && STANDS(2, n))
#define COMPARED(n) (SUB(SHARD, HOLDERS(ROLL(n))) && (disk[n].has || !SURVIVES))
#define MAY_LEAD(n) (IN(n, up & MEMBERS(n)) && (!in_question[ROLL(n)] && NAMED(n, n) || STOOD_BY(n) || COMPARED(n)))

#define VOTERS(n)   (seated[ROLL(n)] & HOLDERS(ROLL(n)) & ~AT(SEALED))

inline stand(n) {
  d_step {
    MAY_LEAD(n) && COUNT(VOTERS(n)) >= 2; printf("> node %d may lead under roll %d\n", n, ROLL(n));
    CHECK(no_lost_write, disk[n].has || !SURVIVES)
  }
}

/* It leads the nodes `next`, which have caught up with it. */
inline choose(n, q, next) {
  d_step {
    records < RECORDS && !restored && MAY_LEAD(n) && SUB(q, VOTERS(n)) && SUB(next, SHARD & HOLDERS(ROLL(n)));
    printf("> node %d leads %d under roll %d\n", n, next, ROLL(n));
    r = ROLL(n); records++; members[records] = next; record[r] = records; in_question[r] = false; live = live | next;
    for (i : 0 .. 2) {
      if :: IN(i, q) -> save(i, r, records, 0) :: else fi;
      if :: IN(i, next) -> disk[i].has = true; disk[i].copy = records :: else fi
    }
    skip
  }
}

inline write(n) {
  d_step {
    !restored && IN(n, MEMBERS(n)) && STOOD_BY(n) && !in_question[ROLL(n)];
    printf("> nodes %d acknowledge a write\n", MEMBERS(n));
    CHECK(no_lost_write, disk[n].has || !SURVIVES);
    for (i : 0 .. 2) { old[i].has = false; disk[i].has = IN(i, MEMBERS(n)) }
    skip
  }
}

/* ---- Faults ---- */

inline kill(n, snapshot) {
  d_step {
    IN(n, (snapshot -> first_run : up)); printf("> node %d is killed, with a snapshot: %d\n", n, snapshot);
    if :: snapshot && !restored -> COPY(old[n], disk[n]) :: else fi;
    up = up & ~BIT(n); first_run = first_run & up; live = live & up; away = away & up; doubted = doubted & up; wanted = wanted & up;
    for (i : 0 .. 2) { seated[i] = seated[i] & up }
    skip
  }
}
inline start(n) {
  d_step {
    !IN(n, up); printf("> node %d starts on its first host\n", n);
    up = up | BIT(n); doubted = doubted | (receipt[n] != TABLE(n) -> BIT(n) : 0); old[n].copy = GONE
  }
}
inline start_away(n) { d_step { n < 2 && !IN(n, up); printf("> node %d starts elsewhere\n", n); up = up | BIT(n); away = away | BIT(n) } }
inline put_back(nodes) {
  d_step {
    !restored && nodes != 0 && (nodes & up) == 0 && records > 0; printf("> disks %d are put back\n", nodes);
    restored = true;
    for (i : 0 .. 2) {
      if :: IN(i, nodes) -> COPY(disk[i], old[i]) :: else fi;
      old[i].roll = 0; old[i].record = 0; old[i].seal = 0; old[i].copy = GONE; old[i].has = false
    }
    skip
  }
}

#define PAIRS(n, a, b) :: choose(n, 3, a) :: choose(n, 5, a) :: choose(n, 6, a) :: choose(n, 3, b) :: choose(n, 5, b) :: choose(n, 6, b)

init {
  d_step {
    seated[0] = ALL;
    for (i : 0 .. 2) { disk[i].has = IN(i, SHARD); COPY(old[i], disk[i]); old[i].copy = GONE }
    skip
  }
  do
  :: renew(3) :: renew(5) :: renew(6)
  PAIRS(0, 3, 5) PAIRS(1, 3, 6) PAIRS(2, 5, 6)
#ifdef HALVES
  :: begin(0, 3) :: begin(0, 5) :: begin(1, 3) :: begin(1, 6) :: begin(2, 5) :: begin(2, 6)
#endif
  EACH(3, stand) EACH(3, write) EACH(3, learn) EACH(3, start) EACH(3, start_away) EACH(4, put_back)
  :: kill(0, 0) :: kill(0, 1) :: kill(1, 0) :: kill(1, 1) :: kill(2, 0)
  od
}
