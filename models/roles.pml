/* A slot's role through restarts, recoveries and a third cluster (B11 to B14).
 *
 * Sides 0 and 1 are a pair, and `standby` checks how they copy data and promote. Here a promotion is its three
 * steps and no more. A side's primary knows a role in memory, and writes it to its data only when its shard lets
 * it. A replica may die at any time, and `quorate recover` may later bring its copy back. A source may take a third
 * cluster for its standby, after which its pairing no longer names the other side.
 *
 * FORCED lets promotions skip the other side. */
#include "common.h"

#ifndef RUNS
#define RUNS 2
#endif
#ifndef RECOVERIES
#define RECOVERIES 1
#endif

#define SOURCE  0
#define STOPPED 1
#define STANDBY 2
#define OTHER(s) (1 - (s))

#define SURE      0
#define STARTED   1
#define RECOVERED 2

typedef Pairing { byte role, promised, generation }
Pairing known[2], stored[2], dead[2];   /* in the primary's memory, in the data, and in a dead replica's folder */
byte doubt[2];
bool unstamped[2];                      /* its data does not say that it was checked after its recovery */
bool moved_on[2];                       /* it has a third cluster for its standby */

/* A side must not serve in a generation below this. It rises when the side hears of a promotion, and when it starts
 * while the other side has been promoted. */
byte barred_below[2];

byte runs, recoveries, number, target, stage;
bool forced, ever_forced;

/* One client's write at side 0: whether that side's data has it, and which replacement came before it. */
bool wrote, has_write;
byte replaced[2], wrote_after;

hidden byte one_writer, serves_no_ended_role, has_a_source, confirmed_is_kept, hears_of_its_heir, i, theirs;

#define SERVES(s) (stored[s].role == SOURCE && known[s].role == SOURCE && doubt[s] == SURE)
#define COPY(to, from) to.role = from.role; to.promised = from.promised; to.generation = from.generation

inline check_all() {
  CHECK(one_writer, ever_forced || !SERVES(0) || !SERVES(1));
  for (i : 0 .. 1) { CHECK(serves_no_ended_role, !SERVES(i) || known[i].generation >= barred_below[i]) }
  CHECK(has_a_source, doubt[0] != SURE || doubt[1] != SURE || recoveries > 1 ||
                      known[0].role != STANDBY || known[1].role != STANDBY)
}

inline promise(s, n) {
  known[s].role = (known[s].role == SOURCE && n > known[s].promised -> STOPPED : known[s].role);
  known[s].promised = MAX(known[s].promised, n)
}

inline store(s) { COPY(stored[s], known[s]); unstamped[s] = doubt[s] == RECOVERED }
inline write_role(s) { d_step { store(s); check_all() } }

/* ---- Asking the other side ---- */

#ifdef BREAK_B14_HEIR     /* a source that has moved on does not answer the side that it deposed */
#define ANSWERS(s) (!moved_on[s])
#else
#define ANSWERS(s) true
#endif

inline ask(s) {
  d_step {
    if
    :: ANSWERS(OTHER(s)) ->
       barred_below[s] = MAX(barred_below[s], known[OTHER(s)].generation);
#ifndef BREAK_B12_LEAD    /* a recovered standby stays one, though the other side has followed it since */
       if
       :: doubt[s] == RECOVERED && known[OTHER(s)].role == STANDBY && known[OTHER(s)].generation > known[s].generation ->
          known[s].generation = known[OTHER(s)].generation;
          known[s].role = (known[s].promised > known[s].generation -> STOPPED : SOURCE);
          known[s].promised = MAX(known[s].promised, known[s].generation)
       :: else
       fi;
#endif
#ifndef BREAK_B12_PROMISE /* a recovered slot does not make again the promises that it may have forgotten */
       theirs = (doubt[s] == RECOVERED -> known[OTHER(s)].promised : 0); promise(s, theirs);
#endif
#ifdef BREAK_B11_UNWRITTEN /* a shard that cannot write just now learns nothing */
       skip;
#else
       promise(s, known[OTHER(s)].generation);
#endif
       doubt[s] = SURE
    :: else
    fi;
    CHECK(hears_of_its_heir, !SERVES(s) || known[s].generation >= known[OTHER(s)].generation);
    check_all()
  }
}

#if defined(BREAK_B11_SILENCE)    /* a restarted shard gives up waiting for a silent standby */
#define MAY_STOP_WAITING(s) (doubt[s] == STARTED)
#elif defined(BREAK_B11_PATIENT)  /* a recovered shard does */
#define MAY_STOP_WAITING(s) (doubt[s] == RECOVERED)
#else                             /* an operator says, truly, that the other side was not promoted */
#define MAY_STOP_WAITING(s) (doubt[s] != SURE && known[s].role == SOURCE && known[OTHER(s)].promised <= known[s].generation)
#endif

inline stop_waiting(s) { d_step { MAY_STOP_WAITING(s); printf("> side %d stops waiting\n", s); doubt[s] = SURE; check_all() } }

/* ---- Faults ---- */

inline begin_to_doubt(s) {
#ifdef BREAK_B11_STAMP    /* a restart makes it forget that it was recovered */
  doubt[s] = STARTED
#else
  doubt[s] = (unstamped[s] -> RECOVERED : STARTED)
#endif
}

inline restart(s) {
  d_step {
    printf("> side %d restarts\n", s);
    COPY(known[s], stored[s]); barred_below[s] = stored[OTHER(s)].generation;
#ifndef BREAK_B11_START
    begin_to_doubt(s);
#endif
    check_all()
  }
}

inline fail_over(s) {
  d_step {
    printf("> side %d fails over\n", s);
#ifndef BREAK_B11_VOUCH   /* the heir of a primary that had doubts has none */
    if
    :: doubt[s] != SURE || known[s].role != stored[s].role || unstamped[s] -> begin_to_doubt(s)
    :: else
    fi;
#else
    doubt[s] = SURE;
#endif
    COPY(known[s], stored[s]); check_all()
  }
}

inline lose_replica(s) { d_step { recoveries < RECOVERIES; COPY(dead[s], stored[s]) } }

/* A promotion that a recovery takes back, and of which nothing has heard, bars nobody. */
inline recover(s) {
  d_step {
    recoveries < RECOVERIES; printf("> side %d is recovered in generation %d\n", s, dead[s].generation);
    recoveries++; COPY(stored[s], dead[s]); COPY(known[s], dead[s]); doubt[s] = RECOVERED; unstamped[s] = true;
    barred_below[s] = stored[OTHER(s)].generation; barred_below[OTHER(s)] = 0;
    stage = (target == s -> 0 : stage); wrote = wrote && s != 0; check_all()
  }
}

/* ---- The operator ---- */

inline begin(s, force) {
  d_step {
    runs < RUNS && (force || !(moved_on[0] || moved_on[1])); runs++; target = s; forced = force; ever_forced = ever_forced || force;
    number = MAX(known[s].promised, (force -> 0 : known[OTHER(s)].promised));
    number = number + 1 + ((number + s) & 1);
    printf("> side %d promises generation %d, forced: %d\n", s, number, force);
    promise(s, number); store(s); stage = (force -> 2 : 1)
  }
}

inline turn(s) {
  d_step {
    known[s].role == STOPPED && stored[OTHER(s)].role == SOURCE && stored[OTHER(s)].generation > known[s].generation;
    printf("> side %d follows\n", s);
    promise(s, stored[OTHER(s)].generation); known[s].role = STANDBY; known[s].generation = stored[OTHER(s)].generation;
    store(s); moved_on[0] = false; moved_on[1] = false;
    replaced[s] = known[s].generation; has_write = has_write && s != 0; check_all()
  }
}

inline move_on(s) { d_step { ever_forced && SERVES(s); moved_on[s] = true } }

#ifdef BREAK_B13_REPLACED
#define MAY_CONFIRM true
#else
#define MAY_CONFIRM (replaced[0] == wrote_after)
#endif

init {
  d_step {
    for (i : 0 .. 1) {
      known[i].promised = 1; known[i].generation = 1; known[i].role = (i -> STANDBY : SOURCE);
      store(i); COPY(dead[i], known[i])
    }
    skip
  }
  do
  EACH(2, ask) EACH(2, write_role) EACH(2, restart) EACH(2, fail_over) EACH(2, lose_replica) EACH(2, recover)
  EACH(2, turn) EACH(2, move_on)
  EACH(2, stop_waiting)
  :: begin(0, 0)
  :: begin(1, 0)
#ifdef FORCED
  :: begin(0, 1)
  :: begin(1, 1)
#endif
  :: d_step {
       stage == 1 && number >= known[OTHER(target)].promised; printf("> the other side promises too\n");
       promise(OTHER(target), number); store(OTHER(target)); stage = 2
     }
  :: d_step {
       stage == 2 && number == known[target].promised; printf("> side %d is promoted\n", target);
       known[target].role = SOURCE; known[target].generation = number; stage = 0;
       if
       :: forced -> doubt[target] = SURE; barred_below[target] = 0
       :: else
       fi;
       store(target); check_all()
     }
#ifdef CLIENT
  :: d_step { SERVES(0) && !wrote; wrote = true; has_write = true; wrote_after = replaced[0] }
  /* A receipt for a later place shows only that the standby has what this side has now. */
  :: d_step { wrote && SERVES(0) && stored[1].role == STANDBY && MAY_CONFIRM; CHECK(confirmed_is_kept, has_write) }
#endif
  od
}
