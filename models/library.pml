/* A change of functions through a gateway while shards come and go: N12.
 *
 * A shard copies its source's library with its first slot, and never again. One that has lost all of its slots
 * is gone for good. The gateway sends the change to each shard that it knows of. In a second pass, shards that
 * have it confirm that they are still in the epoch in which the gateway knew them when that pass began. Its
 * map may be as old as it likes about each shard.
 *
 * BREAK_* breaks a rule. DRAFT_* is a looser reading that fails. */
#include "common.h"

#define SHARDS 3
#define SLOTS 3
#define ALL (BIT(SLOTS) - 1)
#ifndef MOVES
#define MOVES 4
#endif

byte serves[SHARDS], epoch[SHARDS];
byte known_slots[SHARDS], known_epoch[SHARDS];  /* the gateway's map */
byte asked_slots[SHARDS], asked_epoch[SHARDS];  /* the parts of the second pass that are under way */
byte born = 3, loaded;                          /* sets of shards */
byte answered, covered;                         /* the shards that have answered the first pass, and their slots */
byte moves;
bool confirming, done;

hidden byte reaches_every_shard, i, k;

#define FROM(n) ((n) / SHARDS)
#define TO(n)   ((n) % SHARDS)

inline move_set(n, set) {
  d_step {
    !done && moves < MOVES && FROM(n) != TO(n) && SUB(set, serves[FROM(n)]) &&
    (serves[TO(n)] != 0 || !IN(TO(n), born));
    printf("> the slots %d go from shard %d to shard %d\n", set, FROM(n), TO(n));
    if :: !IN(TO(n), born) -> loaded = loaded | (IN(FROM(n), loaded) << TO(n)) :: else fi;
    born = born | BIT(TO(n)); moves++;
    serves[FROM(n)] = serves[FROM(n)] & ~set; serves[TO(n)] = serves[TO(n)] | set;
    epoch[FROM(n)]++; epoch[TO(n)]++
  }
}
inline move_first(n)  { move_set(n, 1) }
inline move_second(n) { move_set(n, 2) }
inline move_third(n)  { move_set(n, 4) }

inline hear(s) { d_step { !done && known_epoch[s] != epoch[s]; known_slots[s] = serves[s]; known_epoch[s] = epoch[s] } }

inline load(s) {
  d_step {
    !done && !confirming && !IN(s, answered) && known_slots[s] != 0 && SUB(known_slots[s], serves[s]);
    printf("> shard %d loads it\n", s);
    loaded = loaded | BIT(s); answered = answered | BIT(s); covered = covered | known_slots[s]
  }
}

inline answer_client() {
  done = true;
  for (i : 0 .. SHARDS - 1) { CHECK(reaches_every_shard, serves[i] == 0 || IN(i, loaded)) }
  skip
}

#define HAS_ANSWERED(s) (known_slots[s] == 0 || IN(s, answered))
#define FIRST_PASS_OVER (!done && !confirming && HAS_ANSWERED(0) && HAS_ANSWERED(1) && HAS_ANSWERED(2))

#ifdef DRAFT_N12_SLOTS          /* a shard confirms only that it serves the slots */
#define UNCHANGED(s) SUB(asked_slots[s], serves[s])
#else
#define UNCHANGED(s) (asked_epoch[s] == epoch[s])
#endif
inline confirm(s) {
  d_step {
    asked_slots[s] != 0;
    k = UNCHANGED(s);
    printf("> shard %d is asked to confirm: %d\n", s, k);
    for (i : 0 .. SHARDS - 1) { if :: i == s || !k -> asked_slots[i] = 0; asked_epoch[i] = 0 :: else fi }
    confirming = (asked_slots[0] | asked_slots[1] | asked_slots[2]) != 0;
    if :: k && !confirming -> answer_client() :: else fi
  }
}

init {
  d_step { serves[0] = 1; serves[1] = 6; known_slots[0] = 1; known_slots[1] = 6 }
end:
  do
#ifdef BREAK_N12_CONFIRM        /* there is no second pass */
  :: d_step { FIRST_PASS_OVER && covered == ALL; answer_client() }
#else
  :: d_step {
       FIRST_PASS_OVER && (known_slots[0] | known_slots[1] | known_slots[2]) == ALL;
       confirming = true;
       for (i : 0 .. SHARDS - 1) { asked_slots[i] = known_slots[i]; asked_epoch[i] = known_epoch[i] }
       skip
     }
#endif
  EACH(9, move_first)
  EACH(9, move_second)
  EACH(9, move_third)
  EACH(SHARDS, hear)
  EACH(SHARDS, load)
  EACH(SHARDS, confirm)
  od
}
