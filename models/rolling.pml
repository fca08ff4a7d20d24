/* A rolling update of one shard's three nodes, each of which comes back with an empty folder: U1 and U2.
 *
 * The update stops a node only when every node is ready, and may kill it at once. With UNGATED it never looks at
 * readiness, but only ever sends SIGTERM, to any number of nodes. A new node is a spare until it is given the
 * shard. A killed copy stays in the record until it is missed. The record is an atomic register (shard.pml).
 *
 * BREAK_* breaks a rule. */
#include "common.h"

#define NODES 3
#define ALL (BIT(NODES) - 1)
#define MIN_COPIES 2

byte up = ALL;          /* sets of nodes */
byte recorded = ALL;    /* the record names a run of the node */
byte whole = ALL;       /* the present run is that one, and holds the data */
byte given = ALL;       /* it has been given the shard */
byte arrived = ALL;
byte leaving;           /* it has had SIGTERM */

hidden byte takes_writes;

#define IN_PLACE(n) (IN(n, whole) || !IN(n, given))
#define READY(n) (IN(n, up) && IN(n, arrived) && !IN(n, leaving) && IN_PLACE(n))
#define WITHOUT(set, n) set = set & ~BIT(n)

inline end(n) {
  WITHOUT(up, n); WITHOUT(whole, n); WITHOUT(given, n); WITHOUT(arrived, n); WITHOUT(leaving, n);
  CHECK(takes_writes, COUNT(whole) >= MIN_COPIES)
}

#ifdef UNGATED
inline update(n) { d_step { IN(n, up); printf("> SIGTERM to %d\n", n); leaving = leaving | BIT(n) } }
#else
inline update(n) { d_step { READY(0) && READY(1) && READY(2); printf("> node %d is killed\n", n); end(n) } }
#endif

#ifdef BREAK_U2_STAYS           /* SIGTERM gives up after a while */
#define SPARED(n) true
#else
#define SPARED(n) !IN(n, recorded)
#endif
inline exits(n) { d_step { IN(n, leaving) && SPARED(n); printf("> node %d exits\n", n); end(n) } }

inline release(n) {
  d_step {
    IN(n, leaving) && IN(n, whole) && COUNT(whole) > MIN_COPIES;
    WITHOUT(recorded, n); WITHOUT(whole, n); WITHOUT(given, n)
  }
}
inline miss(n) { d_step { IN(n, recorded) && !IN(n, whole); WITHOUT(recorded, n) } }
inline start(n) { d_step { !IN(n, up); printf("> node %d starts empty\n", n); up = up | BIT(n) } }
inline give(n) { d_step { IN(n, up) && !IN(n, leaving) && !IN(n, recorded); given = given | BIT(n) } }
inline admit(n) { d_step { IN(n, given) && !IN(n, leaving); recorded = recorded | BIT(n); whole = whole | BIT(n) } }

#if defined(BREAK_U1_ALL_COPIES)  /* only the copies that are left must answer */
#define MAY_ARRIVE SUB(recorded, whole)
#elif defined(BREAK_U1_REACHED)   /* the record is believed */
#define MAY_ARRIVE (recorded == ALL)
#else
#define MAY_ARRIVE (recorded == ALL && SUB(recorded, whole))
#endif
inline arrive(n) {
  d_step {
    IN(n, up) && !IN(n, arrived) && IN_PLACE(n) && MAY_ARRIVE;
    printf("> node %d is ready\n", n); arrived = arrived | BIT(n)
  }
}

init {
  do
  EACH(NODES, update)
  EACH(NODES, exits)
  EACH(NODES, release)
  EACH(NODES, miss)
  EACH(NODES, start)
  EACH(NODES, give)
  EACH(NODES, admit)
  EACH(NODES, arrive)
  od
}
