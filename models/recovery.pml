/* An operator recovers a lost roll, and says that the silent voters are gone, which may be false (see two_sides.pml).
 *
 * The others are dead, or are cut off and running, and the path may be mended at any time. Each side sees only
 * whether the other is silent. So the survivors cannot tell those two histories apart, and a side that has its
 * majority cannot tell survivors that are recovering from a minority that has crashed.
 *
 * That leaves three rules, and each fails somewhere: both sides go on (LIMIT_TWO_SIDES), the majority stops
 * beside silent nodes (DRAFT_MAJORITY_WAITS), or the survivors do (DRAFT_SURVIVORS_WAIT). The code has the first,
 * and stops the old side once the two have met (BREAK_BARRED), through any restarts (BREAK_D2_REMEMBER). */
#include "common.h"

bool old_runs, survivors_run, path, recovered, barred;
hidden byte one_side_writes, fails_over, recovers;

#define MEET (old_runs && survivors_run && path)
#ifdef DRAFT_MAJORITY_WAITS
#define OLD_WRITES (old_runs && !barred && MEET)
#else
#define OLD_WRITES (old_runs && !barred)
#endif
#ifdef DRAFT_SURVIVORS_WAIT
#define MAY_RECOVER false
#else
#define MAY_RECOVER (survivors_run && !MEET)
#endif

init {
  bool met;
  if :: old_runs = true :: true fi;
  if :: survivors_run = true :: true fi;
  do
  :: path = !path
#ifdef BREAK_D2_REMEMBER
  :: d_step { barred; printf("> the old voters restart\n"); barred = false }
#endif
  :: d_step { !old_runs; printf("> the old voters start\n"); old_runs = true }
  :: d_step { MAY_RECOVER && !recovered; printf("> the roll is recovered\n"); recovered = true }
  :: d_step {
       MEET && recovered; printf("> the two sides meet\n"); met = true;
#ifndef BREAK_BARRED
       barred = true
#endif
     }
  :: d_step {
#ifdef LIMIT_TWO_SIDES
       CHECK(one_side_writes, !(recovered && OLD_WRITES));
#else
       CHECK(one_side_writes, !(recovered && OLD_WRITES && met));
#endif
       CHECK(fails_over, !old_runs || survivors_run || OLD_WRITES);
       CHECK(recovers, old_runs || !survivors_run || MAY_RECOVER)
     }
  od
}
