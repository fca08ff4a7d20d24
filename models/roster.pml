/* The count that a gateway's PUBLISH gives: rule P9.
 *
 * Subscribers come and go at one listener, which tells whichever hub it believes in. A deposed hub goes on
 * running, and a publisher may ask any hub. An heir has what was committed, or what was written since. A hub may
 * strike the listener off at any moment, since no clock is trusted.
 *
 * BREAK_* breaks a rule. DRAFT_IN_MEMORY keeps the roster out of the shard's stream. */
#include "common.h"

#define HUBS 3

byte tenure;                    /* the hub that can still commit */
byte written[HUBS], committed;  /* the listener's subscribers on the roster */
byte source;                    /* the listener's hub */
bool started, told;             /* that hub has a session for it, and has written its latest number */
byte wanted, sure;              /* the listener's subscribers, and how many it had at the last confirmation */
bool struck, uncounted;         /* since then, a message has been counted without them */

hidden byte never_low, never_high, counted_or_closed;

#define MIN(a, b) ((a) < (b) -> (a) : (b))

inline change(n) { d_step { wanted == sure && n != wanted; wanted = n; told = false } }
inline turn_to(h) { d_step { h <= tenure; source = h; started = false; told = false } }

/* It follows a round, and replays what the listener has missed. */
inline start() {
  d_step {
    !started && source == tenure; started = true; committed = written[tenure];
    if
#ifndef BREAK_P9_STRUCK
    :: struck -> wanted = 0; sure = 0
#endif
    :: else -> CHECK(counted_or_closed, !uncounted)
    fi;
    struck = false; uncounted = false
  }
}

inline record() { d_step { started && !told; written[source] = wanted; told = true } }

inline confirm() {
  d_step {
#ifdef BREAK_P9_ROUND
    told && sure != wanted;
#else
    told && sure != wanted && source == tenure; committed = written[tenure];
#endif
    sure = wanted
  }
}

inline strike() {
  d_step {
    written[tenure] != 0; written[tenure] = 0; committed = 0; struck = true;
    started = started && source != tenure; told = told && started
  }
}

inline take_over(with_tail) {
  d_step {
    tenure + 1 < HUBS;
#ifndef DRAFT_IN_MEMORY
    written[tenure + 1] = (with_tail -> written[tenure] : committed);
#endif
    tenure++
  }
}

/* Its reply waits for a round, as that of any command does. */
inline publish(h) {
  d_step {
#ifdef BREAK_P9_WOKEN
    h <= tenure;
#else
    h == tenure; committed = written[h];
#endif
    printf("> hub %d counts %d\n", h, written[h]);
    uncounted = uncounted || (struck && sure > 0);
    CHECK(never_low, struck || written[h] >= MIN(sure, wanted));
    CHECK(never_high, written[h] <= MAX(sure, wanted))
  }
}

active proctype roster() {
  do
  :: start()
  :: record()
  :: confirm()
  :: strike()
  EACH(3, change)
  EACH(2, take_over)
  EACH(HUBS, turn_to)
  EACH(HUBS, publish)
  od
}
