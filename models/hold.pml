/* A migration's target belongs to the migration: rule M1.
 *
 * Two shards have one slot each, and slot 1 may move between them. A shard is its log, so a failover changes
 * nothing here. The migration asks any shard at any time, and each answer names the slots that the shard owned.
 * It takes its hold, writes, and releases the hold at the cut-over, unless it dies first. One of its writes may
 * arrive at any later time. An operator may accept at any time, in the same way as the migration releases.
 *
 * A move sends the source's hold with its last frame. From then on the source answers nothing, until the move
 * has ended or failed.
 * BREAK_* breaks a rule. DRAFT_* is a looser reading that fails. */
#include "common.h"

#ifndef MOVES
#define MOVES 3
#endif
#define SLOTS 3                 /* both of them */
#define MOVING BIT(1)

byte owned[2], held[2];         /* each shard's slots, and those that its list of holds names */
byte copied, foreign;           /* the slots with the migration's data, and those that another client wrote */
byte opened;                    /* the slots that a client has been served since the migration took its hold */
mtype = { TAKING, COPYING, RELEASING, DONE, DEAD };
mtype tool = TAKING;
byte answered;                  /* the slots whose owners have answered the migration's present step */
bool cut_over, accepting;
byte accepted;                  /* the slots whose owners have answered the operator */
byte late;                      /* the slots of the migration's writes that are still on their way */
bool stopped; byte giver, moves;
hidden byte only_the_migration, no_late_write, all_served;

#define ANSWERS(s)   !(stopped && giver == s)
#define SERVES(s, x) (IN(x, owned[s]) && !(stopped && x == 1))
#define OWNER(x)     (IN(x, owned[0]) -> 0 : 1)
#ifdef DRAFT_M1_EACH_SHARD      /* a step is over once each shard has answered it */
#define SPOKEN_FOR(s) BIT(s)
#else
#define SPOKEN_FOR(s) owned[s]
#endif
#ifdef DRAFT_M1_RELEASE_ONCE    /* the same, for the release alone */
#define RELEASED(s) BIT(s)
#else
#define RELEASED(s) owned[s]
#endif

inline take(s) {
  d_step {
    tool == TAKING && ANSWERS(s) && (owned[s] & foreign) == 0;
    printf("> shard %d holds slots %d\n", s, owned[s]);
    held[s] = held[s] | owned[s]; answered = answered | SPOKEN_FOR(s);
    if :: answered == SLOTS -> tool = COPYING; answered = 0 :: else fi
  }
}
inline send(x) { d_step { tool == COPYING; late = late | BIT(x) } }
inline arrive(x) {
  d_step {
    IN(x, late) && SERVES(OWNER(x), x);
    late = late & ~BIT(x);
    if
#ifdef BREAK_M1_LATE_WRITE      /* a migration's connection may write wherever any client may */
    :: true ->
#else
    :: !IN(x, held[OWNER(x)])
    :: else ->
#endif
       printf("> the migration writes slot %d\n", x);
       CHECK(no_late_write, !IN(x, opened));
       copied = copied | BIT(x)
    fi
  }
}
inline release(s) {
  d_step {
    tool == RELEASING && ANSWERS(s);
    printf("> shard %d releases, and owns slots %d\n", s, owned[s]);
    held[s] = 0; answered = answered | RELEASED(s);
    if :: answered == SLOTS -> tool = DONE :: else fi
  }
}
inline accept(s) {
  d_step {
    ANSWERS(s) && tool != TAKING;
    printf("> shard %d accepts, and owns slots %d\n", s, owned[s]);
    accepting = true; held[s] = 0; accepted = accepted | owned[s]
  }
}
inline client(x) {
  d_step {
    SERVES(OWNER(x), x);
    if
    :: IN(x, held[OWNER(x)]) -> CHECK(all_served, tool != DONE && accepted != SLOTS)
    :: else ->
       printf("> a client is served slot %d\n", x);
       CHECK(only_the_migration, cut_over || accepting || tool != COPYING && !IN(x, copied));
       foreign = foreign | BIT(x);
       if :: tool != TAKING -> opened = opened | BIT(x) :: else fi
    fi
  }
}
inline send_last_frame(s) {
  d_step {
    !stopped && moves < MOVES && IN(1, owned[s]);
    printf("> shard %d sends the last frame of slot 1\n", s);
    stopped = true; giver = s; moves++;
#if defined(BREAK_M1_MOVE)      /* the hold stays behind */
    skip
#elif defined(DRAFT_M1_ONLY_ADD) /* a move may bring a hold, and never ends one */
    held[1 - s] = held[1 - s] | held[s] & MOVING
#else
    held[1 - s] = held[1 - s] & ~MOVING | held[s] & MOVING
#endif
  }
}

init {
  owned[0] = BIT(0); owned[1] = BIT(1);
  do
  EACH(2, take) EACH(2, send) EACH(2, arrive) EACH(2, release) EACH(2, accept) EACH(2, client)
  EACH(2, send_last_frame)
  :: d_step { stopped; printf("> the move fails\n"); stopped = false }
  :: d_step {
       stopped; printf("> slot 1 has moved\n");
       stopped = false; owned[giver] = owned[giver] & ~MOVING; owned[1 - giver] = owned[1 - giver] | MOVING
     }
  :: d_step { tool == COPYING; printf("> the cut-over\n"); cut_over = true; tool = RELEASING }
  :: d_step {
       tool != DONE; printf("> the migration dies\n"); tool = DEAD;
#ifdef BREAK_M1_LASTS           /* the hold ends with the migration's connections */
       held[0] = 0; held[1] = 0
#endif
     }
  od
}
