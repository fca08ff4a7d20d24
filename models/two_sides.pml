/* When may `recover` go on beside silent nodes (D1)?
 *
 * Nodes 0 to 2 are a shard's copies, and 3 is a spare. The other side has the spare and the copies that the survivors
 * lack. A survivor's copy never acknowledges the other side again. That side is destroyed, stopped or only cut off,
 * and the survivors see silence in each case.
 *
 * By default the roll is lost, and the other side has most voters, so it can drop the survivors' copies and admit its
 * spare. With SHARD the survivors have the voters. The other side then changes the record only if it reaches them
 * before the ballot that revives the shard, which may be after the operator has agreed. */
#include "common.h"

mtype = { destroyed, stopped, cut_off };
mtype other;
byte ours, members = 7, primary;
bool agreed, recovered;
hidden byte one_side_writes, recovers;

#define THEIRS (15 & ~ours)
#define RUNS   (other == cut_off)
#define ENDED  ((ours & members) != 0 || other == destroyed)
#if defined(DRAFT_D1_ONE_COPY)
#define MAY_RECOVER (COUNT(ours) >= 1)
#elif defined(DRAFT_D1_MOST_COPIES)
#define MAY_RECOVER (COUNT(ours) >= 2)
#elif defined(BREAK_D1_GONE)
#define MAY_RECOVER true
#elif defined(LIMIT_D1_FALSE_WORD)      /* the operator calls stopped hosts gone */
#define MAY_RECOVER (other != cut_off)
#elif defined(SHARD)                    /* FIX: one of the record's copies has ended, or all are truly gone */
#define MAY_RECOVER ENDED
#else                                   /* FIX: refused until the operator truly says that they are gone */
#define MAY_RECOVER (other == destroyed)
#endif

#ifdef SHARD
#define VOTES (RUNS && !recovered)
#else
#define VOTES RUNS
#endif
#if defined(SHARD) && !defined(BREAK_D1_ENDED)
#define STILL_HOLDS MAY_RECOVER         /* FIX: the ballot checks its own base again */
#else
#define STILL_HOLDS true
#endif

inline take_over(n) { d_step { VOTES && IN(n, THEIRS & members); primary = n; members = members & THEIRS } }
inline admit(n) { d_step { VOTES && IN(primary, THEIRS) && IN(n, THEIRS); members = members | BIT(n) } }

init {
  select(ours : 0 .. 7);
  if :: other = destroyed :: other = stopped :: other = cut_off fi;
  CHECK(recovers, other != destroyed || MAY_RECOVER);
  do
  :: d_step { MAY_RECOVER; agreed = true }
  :: d_step { agreed && STILL_HOLDS; recovered = true }
  :: d_step { other == stopped; other = cut_off }
  EACH(3, take_over) EACH(4, admit)
  :: d_step { CHECK(one_side_writes, !(recovered && RUNS && COUNT(members) >= 2 && SUB(members, THEIRS))) }
  od
}
