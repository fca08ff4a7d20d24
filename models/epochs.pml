/* D3 and D6: epochs never fall in a cluster that has been recovered.
 *
 * Time passes while the cluster runs or is stopped. A cold renewal reads a clock that may be fast. A recovery reads
 * a right clock, on the latest folders or on ones that have missed anything, the first recovery too. Each takes at
 * least one tick, in which the clock gives RATE numbers.
 *
 * With SNAPSHOTS, folders from any moment since the last recovery may be put back, and a renewal then has a silent
 * node or doubted folders. Clocks are right in that case: nothing passes a number that is both forgotten and fast. */
#include "common.h"

#define TICKS  9
#define RATE   8
#define MARGIN (2 * RATE)

typedef Folder { short anchor, top, sure, saved }       /* saved: the clock as the cluster last ran */
Folder own, old;
short now, issued, clock, number;
byte ran, stopped;              /* ticks since the last recovery */
bool proved, put_back, was_fast;
hidden byte epochs_rise, needs_no_operator;

#define COPY(to, from) to.anchor = from.anchor; to.top = from.top; to.sure = from.sure; to.saved = from.saved
#define MIN(a, b)      ((a) < (b) -> (a) : (b))
#define SLOW           (clock < own.anchor -> clock : own.anchor + (clock - own.anchor) / 4)

#if defined(BREAK_D6_SURE)              /* it takes the clock's number */
#define BY_CLOCK clock
#define WAITS    false
#elif defined(DRAFT_D6_LAG)             /* the clock less a margin */
#define BY_CLOCK (clock - MARGIN)
#define WAITS    false
#elif defined(DRAFT_D6_RANGE)           /* a slow clock within a range, which the next recovery adds */
#define BY_CLOCK MIN(SLOW, own.anchor + MARGIN)
#define WAITS    false
#elif defined(DRAFT_D6_SAVED)           /* any clock that is near the time which the folders saved */
#define BY_CLOCK SLOW
#define WAITS    (clock > own.saved + MARGIN)
#elif defined(BREAK_D6_WAIT)            /* it goes on though the slow clock is beyond what is sure */
#define BY_CLOCK MIN(SLOW, own.sure)
#define WAITS    false
#else                                   /* FIX */
#define BY_CLOCK MIN(SLOW, own.sure)
#define WAITS    (!proved && SLOW > MAX(own.sure, own.top + 1))
#endif

inline issue() {
  printf("> number %d at tick %d\n", number, now / RATE);
  CHECK(epochs_rise, number > issued);
  issued = number; own.top = number; number = 0; clock = 0
}

inline renew(lead, proved_) {
  d_step {
    now < TICKS * RATE && !(proved_ && put_back);
    now = now + RATE; stopped++; clock = now + lead * RATE; was_fast = was_fast || lead > 0; proved = proved_;
    printf("> a cold renewal, with a clock that is %d ticks fast\n", lead);
    CHECK(needs_no_operator, !WAITS || was_fast || put_back || !proved && stopped > 3 * ran);
    if
    :: WAITS -> clock = 0
    :: else -> own.saved = clock; number = MAX(own.top + 1, BY_CLOCK); put_back = false; issue()
    fi;
    proved = false
  }
}

inline recover(top_) {
  d_step {
    now < TICKS * RATE; now = now + RATE;
    printf("> a recovery from number %d\n", top_);
#ifdef DRAFT_D6_RANGE
    number = MAX(now, (top_ > 0 -> top_ + MARGIN + 1 : 0));
#else
    number = MAX(now, top_ + 1);
#endif
    own.anchor = number; own.sure = number; own.saved = now; issue();
    COPY(old, own); ran = 0; stopped = 0; put_back = false
  }
}

init {
  recover(0);
  do
  :: d_step { now < TICKS * RATE && !put_back; now = now + RATE; own.sure = own.sure + RATE; own.saved = own.saved + RATE; ran++ }
  :: d_step { now < TICKS * RATE; now = now + RATE; stopped++ }
  :: d_step { COPY(old, own) }
  :: renew(0, false) :: renew(0, true)
#ifdef SNAPSHOTS
  :: d_step { printf("> older folders are put back\n"); COPY(own, old); put_back = true; ran = 0 }
#else
  :: renew(2, false) :: renew(2, true) :: renew(40, false) :: renew(40, true)
#endif
  :: recover(own.top) :: recover(old.top) :: recover(0)
  od
}
