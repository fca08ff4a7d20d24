/* One client's writes to one slot, each in a session of its own, as on private links: the fences of N7.
 *
 * No floor then keeps a write that was left in doubt from running late. So the client's later writes name it,
 * and the shard cancels it in the same step as it runs one of them. The shard may forget any session, and
 * sends arrive in any order and however late. gateway.pml covers pipelines within one session.
 *
 * BREAK_* breaks a rule. */
#include "common.h"

#ifndef WRITES
#define WRITES 3
#endif
#define SENDS 2         /* of each write */

byte current;           /* the client sends one write at a time */
byte sent;              /* how often it has sent that one */
byte flying[WRITES];    /* sends that have yet to arrive */
byte names[WRITES];     /* the fences that each write carries */
byte fences;            /* the writes that the gateway has left in doubt, and has not seen fenced */
byte acknowledged;

byte ran, stored;       /* a stored reply may be CANCELLED */
byte forgotten;         /* those whose stamps are at or below the horizon */

hidden byte runs_once, in_order;

inline send() {
  d_step { current < WRITES && sent < SENDS; sent++; flying[current]++; names[current] = fences }
}

#ifdef BREAK_N7_FENCE
#define CANCELLED(w) 0
#else
#define CANCELLED(w) (names[w] & ~forgotten)
#endif

inline arrive(w) {
  d_step {
    flying[w] > 0; flying[w]--;
    if
    :: !IN(w, stored | forgotten) ->
       printf("> write %d runs\n", w);
       CHECK(runs_once, !IN(w, ran));
       CHECK(in_order, acknowledged < BIT(w + 1));
       ran = ran | BIT(w); stored = stored | BIT(w) | CANCELLED(w)
    :: else
    fi
  }
}

inline turn_away(w) { d_step { flying[w] > 0; flying[w]-- } }

/* The horizon passes its stamp, and may pass the older ones too. */
inline forget(w) {
  d_step {
    IN(w, stored); printf("> the shard forgets the session of %d\n", w);
    stored = stored & ~BIT(w);
#ifndef BREAK_N6_HORIZON
    forgotten = forgotten | (BIT(w + 1) - 1)
#endif
  }
}

inline take_reply() {
  d_step {
    current < WRITES && IN(current, ran & stored); printf("> the client gets the reply to %d\n", current);
    acknowledged = acknowledged | BIT(current); fences = 0; current++; sent = 0
  }
}

inline give_up() {
  d_step {
    current < WRITES && sent > 0; printf("> the gateway leaves %d in doubt\n", current);
#ifdef BREAK_N7_KEEP_FENCES     /* they are spent by a write that may never run */
    fences = 0;
#endif
    fences = fences | BIT(current); current++; sent = 0
  }
}

init {
  do
  :: send()
  :: take_reply()
  :: give_up()
  EACH(WRITES, arrive)
  EACH(WRITES, turn_away)
  EACH(WRITES, forget)
  od
}
