/* A replica that is sent elsewhere discards its data: the Quit and Released exchange, and S17.
 *
 * The register is atomic (roll.pml), but a claim is chosen late or never, and a deposed primary goes on
 * acting until it hears of a later tenure. The rebalancer may send the node away and call it back at any time.
 * Records, the node's entry and both messages arrive late, twice or never.
 *
 * BREAK_* breaks a rule. DRAFT_* is a looser reading that fails; FIX marks what the code does. */
#include "common.h"

#ifndef RECORDS
#define RECORDS 4       /* the first among them */
#endif
#ifndef WISHES
#define WISHES 4        /* versions of the node's entry. In odd ones it wants to go */
#endif
#ifndef TENURES
#define TENURES 2
#endif
#define QUITS 3         /* nonces are 1..QUITS - 1 */

typedef Primary {
  byte known;           /* the newest record that it knows to be chosen */
  byte entry;           /* the newest version of the node's entry that it has seen */
  bool caught_up;       /* the node has followed it */
  bool claimed;         /* it has claimed a record with the node in it, and has not settled that */
  byte base             /* the record that the claim was built on */
}
Primary primary[TENURES];       /* one for each tenure */
byte tenure[RECORDS], names, newest;    /* `names` is the set of records that have the node's copy in sync */

byte version, known;            /* the node's entry, and the newest record that it knows */
bool bound = true;              /* it keeps its data, and follows its primary */
bool discarded;
/* The agent's orders to its copy alternate: odd ones send it away, and even ones bring it back. While it obeys an
 * odd one it may discard its data at any time. The agent hears late how many it has obeyed. */
byte orders, obeyed, reported;
bool wants = true;              /* to hold this shard */
byte nonce, nonces;
byte quit_with[QUITS];          /* the entry that each Quit carried */
byte released[QUITS];           /* the records with which each was answered */
hidden byte no_discard_in_sync;

#define AWAY(v)  ((v) % 2 == 1)
#define P        primary[me]
#define LEADS    (tenure[P.known] == me && (me == 0 || P.known > 0))

inline choose(t, named) {
  newest++; tenure[newest] = t; names = names | (named -> BIT(newest) : 0);
  printf("> chosen: record %d of tenure %d, node in sync: %d\n", newest, t, named)
}

inline watch() { CHECK(no_discard_in_sync, !(discarded && IN(newest, names))) }

/* ---- A primary ---- */

#ifdef DRAFT_QUIT_CLAIM         /* it is enough that its record leaves the node out */
#define NO_CLAIM true
#else                           /* FIX: so must every claim that may yet be chosen */
#define NO_CLAIM !P.claimed
#endif

inline answer(n) {
  d_step {
    n != 0 && n <= nonces && LEADS;
#ifndef DRAFT_QUIT_ENTRY        /* FIX: a Quit carries the node's entry, which bars its admission */
    P.entry = MAX(P.entry, quit_with[n]);
#endif
    if
    :: AWAY(MAX(P.entry, quit_with[n])) && NO_CLAIM && !IN(P.known, names) ->
       printf("> tenure %d releases the node, for Quit %d\n", me, n);
       released[n] = released[n] | BIT(P.known)
    :: else
    fi
  }
}

inline see_entry(v)  { d_step { LEADS && v > P.entry && v <= version; P.entry = v } }
inline see_record(k) { d_step { LEADS && k > P.known && k <= newest; P.known = k } }

proctype Leader(byte me) {
  do
  :: d_step { LEADS && bound && obeyed == orders && !discarded && tenure[known] == me; P.caught_up = true }
  :: d_step {
       LEADS && P.caught_up && !AWAY(P.entry) && !P.claimed && tenure[newest] == me && !IN(newest, names);
       printf("> tenure %d claims a record that admits the node\n", me);
       P.claimed = true; P.base = newest
     }
  :: d_step { P.claimed && P.base == newest && newest < RECORDS - 1; choose(me, true); watch() }
  :: d_step { P.claimed; P.claimed = false; P.base = 0; P.known = newest }      /* it settles the claim */
  :: d_step {
       LEADS && tenure[newest] == me && IN(newest, names) && newest < RECORDS - 1;
       choose(me, false); P.known = newest
     }
  :: d_step {
       me == tenure[newest] + 1 && newest < RECORDS - 1;
       if :: IN(newest, names) -> choose(me, true) :: else -> choose(me, false) fi;
       P.known = newest
     }
  EACH(QUITS, answer)
  EACH(WISHES, see_entry)
  EACH(RECORDS, see_record)
  od
}

/* ---- The node ---- */

#ifdef DRAFT_QUIT_NONCE         /* the answer to any Quit will do */
#define ANSWERED(k) IN(k, released[1] | released[2])
#else                           /* FIX: only that to the one since it last changed its mind */
#define ANSWERED(k) IN(k, released[nonce])
#endif
#ifdef DRAFT_QUIT_TENURE        /* any primary's word will do */
#define LATEST(k) true
#else                           /* FIX: only that of the latest tenure that it knows */
#define LATEST(k) (tenure[k] == tenure[known])
#endif
#if defined(BREAK_S17_OBEYED)   /* its entry follows its wish at once */
#define SETTLED true
#elif defined(DRAFT_S17_DEPARTURE)      /* it waits only until the order that sent it away has been obeyed */
#define SETTLED (reported + 1 >= orders)
#else                           /* FIX: and the one that brings it back */
#define SETTLED (reported == orders)
#endif

inline learn(k) {
  d_step { k > known && k <= newest; known = k; nonce = (IN(k, names) -> 0 : nonce) }
}

inline be_released(k) {
  d_step {
    nonce != 0 && ANSWERED(k);
    known = MAX(known, k);
    if :: LATEST(k) -> printf("> the node takes the word of record %d\n", k); bound = false; nonce = 0 :: else fi
  }
}

proctype Node() {
  do
  :: d_step { wants && !AWAY(version) && version < WISHES - 1; wants = false; version++;
              printf("> the node's entry %d: it wants to go\n", version) }
  :: d_step { !wants; wants = true; nonce = 0; bound = true; orders = orders + orders % 2 }
  :: d_step { wants && AWAY(version) && version < WISHES - 1 && SETTLED && !discarded; version++;
              printf("> the node's entry %d: it wants to stay\n", version) }
  :: d_step {
       !wants && bound && !IN(known, names) && nonce == 0 && nonces < QUITS - 1;
       nonces++; nonce = nonces; quit_with[nonce] = version;
       printf("> the node sends Quit %d\n", nonce)
     }
#ifdef BREAK_QUIT_UNASKED       /* it goes as soon as its own map leaves it out */
  :: d_step { !wants && bound && !IN(known, names); bound = false }
#endif
  :: d_step { !bound && !AWAY(orders) && !IN(known, names); orders++ }
  :: d_step { obeyed < orders; obeyed++ }
  :: d_step { reported < obeyed; reported++ }
  :: d_step { AWAY(obeyed) && !discarded; printf("> the node discards its data\n"); discarded = true; watch() }
  EACH(RECORDS, learn)
  EACH(RECORDS, be_released)
  od
}

init {
  byte t;
  atomic {
    if :: names = 1 :: skip fi;
    for (t : 0 .. TENURES - 1) { run Leader(t) }
    run Node()
  }
}
