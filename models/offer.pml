/* Consumers that are blocked on one list through gateways, which may stall at any step: N11.
 *
 * The node never pops for a waiter. It offers an element, and the gateway sends the pop again if the
 * consumer's socket is still open. Elements are counted, since the order of waiters is all that matters.
 *
 * BREAK_* breaks a rule. LIMIT_* shows a known limit. */
#include "common.h"

#define CONSUMERS 3     /* in the order of their places */
#define PUSHES 3

byte waiting = BIT(CONSUMERS) - 1;      /* sets of consumers: in the node's queue */
byte consenting;                        /* those of them whose pop has come back, and gave way */
byte offered;                           /* with an offer that has neither ended nor lapsed */
byte told;                              /* their gateway has yet to act on READY */
byte popping;                           /* their pop is on its way to the node */
byte closed;
byte closed_unpolled;                   /* they closed while their gateway had not sent the pop again */
byte passed_over;                       /* an offer of theirs has lapsed */
byte elements, pushes;

hidden byte none_for_closed, in_order, none_stranded, i;

#define AHEAD(c) (BIT(c) - 1)

inline take(c) {
  printf("> consumer %d gets an element\n", c);
#ifdef LIMIT_LATE_CLOSE         /* a close after the gateway's look at the socket counts too */
  CHECK(none_for_closed, !IN(c, closed));
#else
  CHECK(none_for_closed, !IN(c, closed_unpolled));
#endif
  CHECK(in_order, (AHEAD(c) & (waiting | told | popping) & ~passed_over & ~closed) == 0);
  elements--; waiting = waiting & ~BIT(c); consenting = consenting & ~BIT(c)
}

/* The node's walk of the queue, after every change. */
inline walk() {
  for (i : 0 .. CONSUMERS - 1) {
    if
    :: !IN(i, waiting) || elements == 0
#ifdef BREAK_N11_OFFER          /* the node pops for a waiter */
    :: else -> take(i)
#else
    :: IN(i, waiting) && elements > 0 ->
       if
       :: IN(i, consenting) && (offered & AHEAD(i)) == 0 -> take(i)
       :: !IN(i, consenting) && ((offered & AHEAD(i)) == 0 || COUNT(offered | (consenting & AHEAD(i))) < elements) ->
          waiting = waiting & ~BIT(i); offered = offered | BIT(i); told = told | BIT(i)
       :: else
       fi
#endif
    fi
  }
  if :: elements == 0 -> consenting = 0 :: else fi;
  CHECK(none_stranded, elements == 0 || waiting == 0 || offered != 0)
}

inline hang_up(c) {
  d_step {
    !IN(c, closed) && IN(c, waiting | told | popping); printf("> consumer %d closes\n", c);
    closed = closed | BIT(c); closed_unpolled = closed_unpolled | (BIT(c) & ~popping & ~consenting)
  }
}

/* The gateway has read the close, and closes the link. */
inline end_wait(c) {
  d_step {
    IN(c, closed) && IN(c, waiting | told);
    waiting = waiting & ~BIT(c); consenting = consenting & ~BIT(c); told = told & ~BIT(c);
    offered = offered & ~BIT(c); walk()
  }
}

#ifdef BREAK_N11_POLL           /* the gateway goes by the events that it has read */
#define SEEMS_OPEN(c) true
#else
#define SEEMS_OPEN(c) !IN(c, closed)
#endif
inline accept_offer(c) { d_step { IN(c, told) && SEEMS_OPEN(c); told = told & ~BIT(c); popping = popping | BIT(c) } }

#ifdef BREAK_N11_GIVE_WAY       /* pops take elements in the order in which they come back */
#define GIVES_WAY(c) false
#else
#define GIVES_WAY(c) ((offered & AHEAD(c)) != 0)
#endif
inline arrive(c) {
  d_step {
    IN(c, popping); popping = popping & ~BIT(c); offered = offered & ~BIT(c);
    if
    :: elements > 0 && !GIVES_WAY(c) -> take(c)
    :: elements > 0 && GIVES_WAY(c) -> waiting = waiting | BIT(c); consenting = consenting | BIT(c)
    :: else -> waiting = waiting | BIT(c)
    fi;
    walk()
  }
}

inline lapse(c) {
  d_step { IN(c, offered); offered = offered & ~BIT(c); passed_over = passed_over | BIT(c); consenting = 0; walk() }
}

init {
end:
  do
  :: d_step { pushes < PUSHES; printf("> a push\n"); pushes++; elements++; walk() }
  :: d_step { elements > 0; printf("> an LPOP\n"); elements--; walk() }
  EACH(CONSUMERS, hang_up)
  EACH(CONSUMERS, end_wait)
  EACH(CONSUMERS, accept_offer)
  EACH(CONSUMERS, arrive)
  EACH(CONSUMERS, lapse)
  od
}
