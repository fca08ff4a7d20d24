/* Ballots whose requests a coordinator carries: rules S20 to S22.
 *
 * One shard and three seats. P leads in number 0, and drops a replica in its reserved number 1. A holds a ballot
 * in number 4, and B one in number 8. Each proposer may ask any seat itself or by a round, in either phase, and
 * counts both kinds of answer together. Any answer may be lost or come late, and anyone may stop for ever.
 * In B's place, RIVAL has a later run of A use number 4 again, and RENEWAL has the roll renewed once. */
#include "common.h"

#define BASE     0
#define EVICTION 1
#define HEIRS    2
#define RIVALS   3
#define LATER    4
#define GARBLED  5              /* What a voter would make of a motion from another base. */

#define MAJORITY(s) (COUNT(s) >= 2)
#define OPEN        (r == 1 || !IN(s, sealed))
#define SEAT        (3 * r + s) /* Seats 0 to 2 are roll 0, and 3 to 5 are roll 1. */
#define PICK        if :: s = 0 :: s = 1 :: s = 2 fi
#define MAY_PROMISE (OPEN && (number[v] > voted[SEAT] || number[v] == voted[SEAT] && promised_to[SEAT] == v))

#ifdef BREAK_S21_CLEAN
#define CLEAN true
#else
#define CLEAN (number[accepted[SEAT]] <= number[known])
#endif

byte number[6], ancestors[6], chosen = BIT(BASE);
byte voted[6], promised_to[6], accepted[6], holders[12];
byte roll, sealed;
hidden byte x, y;
bool one_chain;

inline choose(w) {
  printf("> record %d is chosen\n", w);
  chosen = chosen | BIT(w);
  for (x : 0 .. 5) {
    for (y : 0 .. 5) {
      CHECK(one_chain, x == y || !IN(x, chosen) || !IN(y, chosen) || number[x] > number[y] || IN(x, ancestors[y]))
    }
  }
}

inline promise() {
  printf("> roll %d seat %d promises number %d\n", r, s, number[v]);
  voted[SEAT] = number[v];
  promised_to[SEAT] = v
}

/* A round does not say who proposed, so `proposer` is then zero. */
inline accept(w, proposer, answers) {
  if
  :: OPEN && number[v] >= voted[SEAT] ->
     printf("> roll %d seat %d accepts record %d\n", r, s, w);
     voted[SEAT] = number[v];
     promised_to[SEAT] = proposer;
     accepted[SEAT] = w;
     holders[6 * r + w] = holders[6 * r + w] | BIT(s);
     answers = answers | BIT(s);
     if
     :: MAJORITY(holders[6 * r + w]) -> choose(w)
     :: else
     fi
  :: else
  fi
}

/* `counted` is what the coordinator has under this request's serial, and `yes` what the proposer has. */
proctype Proposer(byte v) {
  byte r, s, yes, counted, known, best;
  atomic {
    r = roll;
    if
    :: v == EVICTION -> r = 0; goto claim
    :: v != EVICTION && IN(EVICTION, chosen) -> known = EVICTION
    :: v == LATER && IN(HEIRS, chosen) -> known = HEIRS
    :: v != EVICTION
    fi;
    best = known
  }
  do
  :: atomic {
       PICK;
       if
       :: MAY_PROMISE ->
          promise();
          yes = yes | BIT(s);
          best = (number[accepted[SEAT]] > number[best] -> accepted[SEAT] : best)
       :: MAY_PROMISE && CLEAN -> promise(); counted = counted | BIT(s)
       :: else
       fi;
       s = 0
     }
  :: yes = yes | counted
  :: atomic {
       MAJORITY(yes) ->
       ancestors[v] = ancestors[best] | BIT(best);
#ifndef BREAK_S22_SERIAL        /* The claim gets the serial that the promises had. */
       counted = 0;
#endif
       yes = 0; known = 0; best = 0;
       break
     }
  od;
claim:
  do
  :: atomic { PICK; accept(v, v, yes); s = 0 }
  :: atomic { PICK; accept(v, 0, counted); s = 0 }
#ifdef BREAK_S20_BASE
  :: atomic { v == HEIRS -> PICK; accept(GARBLED, 0, counted); s = 0 }
#endif
#ifdef BREAK_S22_ONE_ROLL       /* A case outlives its roll. */
  :: atomic { r < roll -> r = 1 }
#endif
  :: yes = yes | counted
  :: atomic { MAJORITY(yes) -> choose(v); yes = 0; counted = 0; break }
  od
}

proctype Renewal() {
  byte s, top, best;
  do
  :: atomic {
       PICK;
       sealed = sealed | BIT(s);
       top = MAX(voted[s], top);
       best = (number[accepted[s]] > number[best] -> accepted[s] : best);
       s = 0
     }
  :: atomic {
       MAJORITY(sealed) ->
       printf("> the roll is renewed\n");
       for (s : 3 .. 5) { voted[s] = top; accepted[s] = best };
       roll = 1;
       break
     }
  od
}

init {
  atomic {
    number[EVICTION] = 1; number[HEIRS] = 4; number[RIVALS] = 4; number[GARBLED] = 4; number[LATER] = 8;
    ancestors[EVICTION] = BIT(BASE); ancestors[GARBLED] = BIT(BASE);
    run Proposer(HEIRS);
#ifdef RIVAL
    run Proposer(RIVALS);
#elif !defined(RENEWAL)
    run Proposer(LATER);
#endif
    run Proposer(EVICTION);
#ifdef RENEWAL
    run Renewal()
#endif
  }
}
