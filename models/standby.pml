/* Two clusters, of which one follows the other: promotion, confirmation and turning round (B1 to B9).
 *
 * A "part" is one slot on one side. Its shard is one reliable store, except that a standby's failover drops
 * what it has applied and not committed. Each run of `quorate promote` may stall for ever after any step, or
 * go on however late, so that covers interruptions, rival runs and requests that linger in the network.
 * A slot's data is a set of writes, and a place in a stream is the data that the slot had there.
 *
 * FORCED lets runs skip the other side, whether or not it is really gone. RECOVERIES is how often
 * `quorate recover` may take writes from a source. BREAK_* breaks a rule. */
#include "common.h"

#ifndef SLOTS
#define SLOTS 1
#endif
#if SLOTS == 1
#define PARTS 2
#else
#define PARTS 4
#endif
#ifndef RUNS
#define RUNS 2
#endif
#ifndef WRITES
#define WRITES 2
#endif

#ifndef RECOVERIES
#define RECOVERIES 0
#endif

#define SIDE(p)    ((p) & 1)
#define SLOT(p)    ((p) >> 1)
#define PEER(p)    ((p) ^ 1)
#define ALL        (BIT(PARTS) - 1)
#define PARTS_OF(side) ((5 << (side)) & ALL)
#define NONE       128  /* no place */

#define SOURCE  0
#define STOPPED 1
#define STANDBY 2

/* What a part's shard has committed. */
byte role[PARTS];
byte promised[PARTS];         /* the highest generation that has stopped it */
byte generation[PARTS];       /* of the promotion from which its data comes */
byte data[PARTS];
byte cursor[PARTS] = NONE;    /* a standby's place in its peer's stream */
byte handed[PARTS];           /* the last generation that it took with all of its peer's writes, */
byte handed_at[PARTS];        /* and its own place then */

byte batch[PARTS] = NONE;     /* on its way to this part: the changes up to that place */
byte applied[PARTS] = NONE;   /* a batch that it has yet to commit */
byte receipt[PARTS] = NONE;   /* the last one that was sent to this part */
byte saved_in[PARTS], saved_for[PARTS];  /* `quorate standby`: both generations as it set the writes aside */

/* A lineage counts a source's recoveries. */
byte lineage[PARTS], batch_lineage[PARTS], handed_lineage[PARTS], recoveries;
byte followed[PARTS];         /* the lineage of a standby's cursor, or the one that an operator accepted */
byte halted, given_up;        /* parts, and the writes that recoveries took */

/* The runs of `quorate promote`. */
byte runs, number[RUNS], target[RUNS], stopped[RUNS], ready[RUNS], forced;

byte writes, written[SLOTS], late, confirmed, aside;

hidden byte one_writer, loses_nothing, confirmed_is_kept, old_side_unconfirmed, once_at_source, set_aside,
            stops_on_meeting, outlives_recovery;
hidden byte i, top, writers;

inline check_all() {
  writers = 0;
  for (i : 0 .. PARTS - 1) {
    writers = writers | (role[i] == SOURCE -> BIT(SIDE(i)) : 0);
#ifdef LIMIT_FORCED
    CHECK(loses_nothing, role[i] != SOURCE || SUB(written[SLOT(i)], data[i]));
#else
    CHECK(loses_nothing, forced || role[i] != SOURCE || SUB(written[SLOT(i)], data[i] | given_up));
#endif
    CHECK(confirmed_is_kept, role[i] != SOURCE || SUB(confirmed & written[SLOT(i)], data[i] | given_up));
    CHECK(outlives_recovery, SUB(confirmed & given_up & written[SLOT(i)], data[i] | data[PEER(i)] | aside));
    CHECK(once_at_source, cursor[i] == NONE || data[i] == cursor[i]);
    CHECK(set_aside, SUB(written[SLOT(i)], data[i] | data[PEER(i)] | aside | given_up))
  }
  CHECK(one_writer, forced || writers != 3)
}

inline write(p) {
  d_step {
    role[p] == SOURCE && writes < WRITES; printf("> part %d takes write %d\n", p, writes);
    data[p] = data[p] | BIT(writes); written[SLOT(p)] = written[SLOT(p)] | BIT(writes);
    late = late | (generation[PEER(p)] > generation[p] -> BIT(writes) : 0);
    writes++; check_all()
  }
}

/* ---- Following ---- */

#ifdef BREAK_B2_ROLE    /* the reader outlives the promotion */
#define FOLLOWS(p) (role[p] == STANDBY || generation[p] > generation[PEER(p)])
#else
#define FOLLOWS(p) (role[p] == STANDBY)
#endif

/* A feed goes on only from a place that is still in the source's stream. */
#define IS_THERE(p, place) ((place) == NONE || SUB(place, data[PEER(p)]) || !RECOVERIES)

inline feed(p) {
  d_step {
    FOLLOWS(p) && !IN(p, halted) && batch[p] == NONE && cursor[p] != data[PEER(p)] &&
    IS_THERE(p, cursor[p]) && IS_THERE(p, applied[p]);
    batch[p] = data[PEER(p)]; batch_lineage[p] = lineage[PEER(p)]
  }
}

#if defined(BREAK_B9_HALT) || defined(DRAFT_B9_AT_LOSS)
#define MUST_HALT(p) false
#else
#define MUST_HALT(p) (cursor[p] == NONE && batch_lineage[p] != followed[p])
#endif

inline halt(p) {
  d_step {
    batch[p] != NONE && applied[p] == NONE && MUST_HALT(p); printf("> part %d halts\n", p);
    halted = halted | BIT(p); batch[p] = NONE
  }
}

inline apply(p) {
  d_step {
    batch[p] != NONE && applied[p] == NONE && !MUST_HALT(p);
    applied[p] = batch[p]; batch[p] = NONE; followed[p] = batch_lineage[p];
#ifdef BREAK_B2_ATOMIC  /* the cursor is committed ahead of its changes */
    cursor[p] = (cursor[p] == NONE -> NONE : applied[p]);
#endif
#ifdef BREAK_B3_STAGED  /* a copy begins by emptying the slot */
    data[p] = (cursor[p] == NONE -> 0 : data[p]);
#endif
  }
}

/* A later entry of the same stream commits the earlier ones with it. */
inline settle(p) {
  if
  :: applied[p] != NONE ->
     printf("> part %d commits the changes up to %d\n", p, applied[p]);
     data[p] = (cursor[p] == NONE -> applied[p] : data[p] | (applied[p] & ~cursor[p]));
     cursor[p] = applied[p]; applied[p] = NONE
  :: else
  fi
}

inline commit(p) { d_step { applied[p] != NONE; settle(p); check_all() } }

inline fail_over(p) { d_step { batch[p] != NONE || applied[p] != NONE; batch[p] = NONE; applied[p] = NONE; check_all() } }

inline lose_place(p) {
  d_step {
    cursor[p] != NONE && batch[p] == NONE && applied[p] == NONE; printf("> part %d needs a new copy\n", p);
#ifdef DRAFT_B9_AT_LOSS  /* it looks for a recovery as it loses its place, and not as the copy ends */
    halted = halted | (followed[p] != lineage[PEER(p)] -> BIT(p) : 0);
#endif
    cursor[p] = NONE
  }
}

/* ---- WAITSTANDBY ---- */

#ifdef BREAK_B4_COMMITTED
#define REACHED(p) (applied[p] != NONE -> applied[p] : cursor[p])
#else
#define REACHED(p) cursor[p]
#endif

inline send_receipt(p) { d_step { REACHED(p) != NONE; receipt[PEER(p)] = REACHED(p) } }

/* A connection waits for the place at which it got its reply. That is the write's own place or, for a stored
 * reply, any later one, so the earliest is the worst case. */
#ifdef BREAK_B5_REPLAYED  /* a repeat wrote nothing, so it waits for nothing */
#define COVERED(p) data[p]
#else
#define COVERED(p) (data[p] & receipt[p])
#endif

inline confirm(p) {
  d_step {
    role[p] != STANDBY && !SUB(COVERED(p), confirmed); printf("> part %d confirms the writes %d\n", p, COVERED(p));
    CHECK(old_side_unconfirmed, generation[p] >= generation[PEER(p)] || (COVERED(p) & late) == 0);
    confirmed = confirmed | COVERED(p); check_all()
  }
}

/* ---- quorate promote ---- */

#ifdef BREAK_B6_PARITY
#define NEXT(n, side) ((n) + 1)
#else
#define NEXT(n, side) ((n) + 1 + (((n) + (side)) & 1))  /* side 0 has the odd generations */
#endif

#define ASKED(r) (IN(r, forced) -> PARTS_OF(target[r]) : ALL)

/* The run gets no answer from the `unseen` parts as it picks its generation. */
inline begin(side, force, unseen) {
  d_step {
    runs < RUNS; target[runs] = side; forced = forced | (force << runs); top = 0;
    for (i : 0 .. PARTS - 1) { top = (IN(i, ASKED(runs) & ~(unseen)) -> MAX(top, promised[i]) : top) }
    number[runs] = NEXT(top, side);
    printf("> run %d promotes side %d in generation %d, forced: %d\n", runs, side, number[runs], force);
    runs++
  }
}

inline promise(p, n) {
  role[p] = (role[p] == SOURCE && n > promised[p] -> STOPPED : role[p]); promised[p] = MAX(promised[p], n)
}

inline stop(r, p) {
  d_step {
    r < runs && IN(p, ASKED(r) & ~stopped[r]) && number[r] >= promised[p]; printf("> run %d stops part %d\n", r, p);
    promise(p, number[r]); stopped[r] = stopped[r] | BIT(p)
  }
}

#ifdef BREAK_B7_DRAINED
#define HAS_ALL(p) true
#else
#define HAS_ALL(p) (role[p] == STANDBY -> receipt[PEER(p)] == data[PEER(p)] : generation[p] >= generation[PEER(p)])
#endif

#ifdef BREAK_B7_STOPPED   /* it looks before the source has stopped */
#define MAY_LOOK(r, p) true
#else
#define MAY_LOOK(r, p) SUB(BIT(p) | BIT(PEER(p)), stopped[r])
#endif

inline look(r, p) {
  d_step {
    r < runs && !IN(r, forced) && SIDE(p) == target[r] && !IN(p, ready[r]) && MAY_LOOK(r, p) && HAS_ALL(p);
    ready[r] = ready[r] | BIT(p)
  }
}

#ifdef BREAK_B7_RESUME    /* a stopped slot resumes before all of the other side has promised */
#define RESUMES(r, p) (role[p] == STOPPED && IN(p, ready[r]))
#else
#define RESUMES(r, p) (role[p] == STOPPED && IN(p, ready[r]) && SUB(PARTS_OF(1 - target[r]), stopped[r]))
#endif

#ifdef DRAFT_B7_EACH_SLOT /* a slot is taken as soon as it is ready itself */
#define PREPARED(r, p) IN(p, ready[r])
#else
#define PREPARED(r, p) \
  (IN(r, forced) -> IN(p, stopped[r]) : RESUMES(r, p) || (stopped[r] == ALL && ready[r] == PARTS_OF(target[r])))
#endif

#ifdef BREAK_B6_PROMISE
#define MAY_TAKE(r, p) (number[r] > generation[p])
#else
#define MAY_TAKE(r, p) (number[r] == promised[p])
#endif

inline take(r, p) {
  d_step {
    r < runs && SIDE(p) == target[r] && PREPARED(r, p) && role[p] != SOURCE && MAY_TAKE(r, p) &&
    (IN(r, forced) || role[p] == STOPPED || cursor[p] != NONE);
    settle(p); printf("> run %d makes part %d a source\n", r, p);
    if
#ifdef BREAK_B8_HANDED    /* a forced promotion counts as a hand-over */
    :: role[p] == STANDBY ->
#else
    :: role[p] == STANDBY && !IN(r, forced) ->
#endif
       handed[p] = number[r]; handed_at[p] = data[p]; handed_lineage[p] = lineage[p]
    :: else
    fi;
    role[p] = SOURCE; generation[p] = number[r]; cursor[p] = NONE; batch[p] = NONE; halted = halted & ~BIT(p);
    late = late & ~data[p]; check_all()
  }
}

#define RUN_STEPS(r, p) :: stop(r, p) :: look(r, p) :: take(r, p)
#if SLOTS == 1
#define RUN(r) RUN_STEPS(r, 0) RUN_STEPS(r, 1)
#else
#define RUN(r) RUN_STEPS(r, 0) RUN_STEPS(r, 1) RUN_STEPS(r, 2) RUN_STEPS(r, 3)
#endif

/* ---- The old source ---- */

inline meet(p) {
  d_step {
    promise(p, generation[PEER(p)]);
    CHECK(stops_on_meeting, role[p] != SOURCE || role[PEER(p)] != SOURCE || generation[p] > generation[PEER(p)])
  }
}

#ifdef BREAK_B8_LATER     /* it has been a source again since the hand-over */
#define WAS_HANDED(p) (handed[PEER(p)] != 0)
#else
#define WAS_HANDED(p) (handed[PEER(p)] > generation[p])
#endif

#ifdef BREAK_B9_SWAP      /* it has been recovered since the hand-over */
#define UNRECOVERED(p) true
#else
#define UNRECOVERED(p) (followed[PEER(p)] == lineage[p])
#endif

inline swap(p) {
  d_step {
    role[p] == STOPPED && WAS_HANDED(p) && UNRECOVERED(p); printf("> part %d follows from the hand-over\n", p);
    role[p] = STANDBY; generation[p] = handed[PEER(p)]; cursor[p] = handed_at[PEER(p)];
    followed[p] = handed_lineage[PEER(p)]; check_all()
  }
}

inline save(p) {
  d_step {
    (forced || recoveries) && role[p] == STOPPED && role[PEER(p)] == SOURCE && generation[PEER(p)] > generation[p];
    printf("> the writes of part %d are set aside\n", p);
    aside = aside | (data[p] & ~data[PEER(p)]); saved_in[p] = generation[p]; saved_for[p] = generation[PEER(p)];
    followed[p] = lineage[PEER(p)]
  }
}

#ifdef BREAK_B8_SAVED
#define IS_SAVED(p) (saved_in[p] != 0)
#else
#define IS_SAVED(p) (saved_in[p] == generation[p])
#endif

inline turn(p) {
  d_step {
    role[p] == STOPPED && IS_SAVED(p); printf("> part %d turns round\n", p);
    promise(p, saved_for[p]); role[p] = STANDBY; generation[p] = saved_for[p]; saved_in[p] = 0; saved_for[p] = 0
  }
}

/* ---- quorate recover ---- */

/* It takes any one write, but not from both sides. A later write has a new number, as a later tenure has. */
inline recover(p, w) {
  d_step {
    recoveries < RECOVERIES && role[p] != STANDBY && IN(w, data[p] & ~given_up);
    printf("> part %d is recovered without write %d\n", p, w);
    recoveries++; lineage[p]++; data[p] = data[p] & ~BIT(w); given_up = given_up | BIT(w); receipt[p] = NONE; check_all()
  }
}
inline recover_first(p) { recover(p, 0) }
inline recover_second(p) { recover(p, 1) }

inline resume(p) {
  d_step {
    IN(p, halted); printf("> an operator sets part %d aside, and lets it go on\n", p);
    aside = aside | data[p]; followed[p] = lineage[PEER(p)]; halted = halted & ~BIT(p)
  }
}

init {
  d_step {
    for (i : 0 .. PARTS - 1) {
      promised[i] = 1; generation[i] = 1; role[i] = (SIDE(i) -> STANDBY : SOURCE); cursor[i] = (SIDE(i) -> 0 : NONE)
    }
    skip
  }
  do
  EACH(PARTS, write)
  EACH(PARTS, feed)
  EACH(PARTS, apply)
  EACH(PARTS, commit)
  EACH(PARTS, fail_over)
  EACH(PARTS, lose_place)
  EACH(PARTS, send_receipt)
  EACH(PARTS, confirm)
  :: begin(0, 0, 0)
  :: begin(1, 0, 0)
#if SLOTS > 1
  :: begin(0, 0, BIT(2))
  :: begin(1, 0, BIT(3))
#endif
#ifdef FORCED
  :: begin(0, 1, 0)
  :: begin(1, 1, 0)
#if SLOTS > 1
  :: begin(0, 1, BIT(2))
  :: begin(1, 1, BIT(3))
#endif
#endif
  RUN(0)
#if RUNS > 1
  RUN(1)
#endif
#if RUNS > 2
  RUN(2)
#endif
  EACH(PARTS, meet)
  EACH(PARTS, swap)
  EACH(PARTS, save)
  EACH(PARTS, turn)
#if RECOVERIES
  EACH(PARTS, recover_first)
  EACH(PARTS, recover_second)
  EACH(PARTS, halt)
  EACH(PARTS, resume)
#endif
  od
}
