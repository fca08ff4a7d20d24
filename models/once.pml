/* The attempts of one request under ONCE, and what their refusals may say: S23.
 *
 * The shard is as shard.pml proves it: a round is confirmed only while its node leads, and a new primary has
 * every confirmed write and perhaps the old one's others. A replaced primary hears of that late. A standby
 * gets the token late. The client sends each attempt anywhere, also through a gateway, and may stop waiting for
 * it. Any node or gateway may refuse any attempt, for any reason.
 *
 * BREAK_* breaks a rule. DRAFT_* is a looser reading that fails; FIX marks what the code does. */
#include "common.h"

#ifndef ATTEMPTS
#define ATTEMPTS 3
#endif
#define OLD     0
#define NEW     1
#define STANDBY 2

mtype = { Unsent, Sent, HeldReply, HeldRefusal, Over };
mtype state[ATTEMPTS] = Unsent;
byte at[ATTEMPTS];                      /* the node that holds its reply */
bool ran_before[ATTEMPTS];              /* an earlier attempt had run for good when this one was sent */

byte leader = OLD;
byte believes = BIT(OLD);               /* the nodes that take themselves for the primary */
byte token;                             /* the nodes that have it */
byte runs[2];                           /* how often the command has run in each primary's data */
bool confirmed;

hidden byte never_called_not_run, runs_once;

inline send(a) { d_step { state[a] == Unsent; state[a] = Sent; ran_before[a] = confirmed } }

inline end(a) { state[a] = Over; at[a] = 0; ran_before[a] = false }
inline call_not_run(a) {
  printf("> attempt %d is told that the request did not run\n", a);
  CHECK(never_called_not_run, !ran_before[a]);
  end(a)
}

#ifdef BREAK_S23_SOURCE         /* a standby goes by its own copy */
#define IS_SOURCE(n) (IN(n, believes) || n == STANDBY)
#else
#define IS_SOURCE(n) IN(n, believes)
#endif
#ifdef BREAK_S23_TOKEN          /* some refusal, such as the null for a watch, does not look */
#define LACKS(n) true
#else
#define LACKS(n) !IN(n, token)
#endif
#ifdef DRAFT_S23_ROUND          /* a refusal leaves at once */
#define NEEDS_ROUND(n) false
#else                           /* FIX: it waits for a round, as a read does */
#define NEEDS_ROUND(n) (n != STANDBY)
#endif

inline run_at(a, n) {
  d_step {
    state[a] == Sent && IN(n, believes);
    if :: !IN(n, token) -> token = token | BIT(n); runs[n]++ :: else fi;
    CHECK(runs_once, runs[n] == 1);
    state[a] = HeldReply; at[a] = n
  }
}
inline run_at_old(a) { run_at(a, OLD) }
inline run_at_new(a) { run_at(a, NEW) }

inline refuse_at(a, n) {
  d_step {
    state[a] == Sent;
    printf("> node %d refuses attempt %d\n", n, a);
    if
    :: IS_SOURCE(n) && LACKS(n) && NEEDS_ROUND(n) -> state[a] = HeldRefusal; at[a] = n
    :: IS_SOURCE(n) && LACKS(n) && !NEEDS_ROUND(n) -> call_not_run(a)
    :: else -> end(a)
    fi
  }
}
inline refuse_at_old(a) { refuse_at(a, OLD) }
inline refuse_at_new(a) { refuse_at(a, NEW) }
inline refuse_at_standby(a) { refuse_at(a, STANDBY) }

inline refuse_at_gateway(a) {
  d_step {
    state[a] == Sent;
#ifdef BREAK_S23_GATEWAY        /* a gateway's own error speaks only of this attempt */
    call_not_run(a)
#else
    end(a)
#endif
  }
}

inline confirm(a) {
  d_step {
    (state[a] == HeldReply || state[a] == HeldRefusal) && at[a] == leader;
    if :: state[a] == HeldReply -> confirmed = true; end(a) :: else -> call_not_run(a) fi
  }
}

inline abandon(a) {
  d_step {
    state[a] == HeldReply || state[a] == HeldRefusal;
#ifdef DRAFT_S23_ABANDON        /* what changed nothing is abandoned as a read is, with TRYAGAIN */
    if :: state[a] == HeldRefusal -> call_not_run(a) :: else -> end(a) fi
#else                           /* FIX: with INDOUBT */
    end(a)
#endif
  }
}

inline take_over(inherits) {
  d_step {
    leader == OLD && (inherits -> IN(OLD, token) : !confirmed);
    printf("> the new primary takes over\n");
    leader = NEW; believes = believes | BIT(NEW);
    if :: inherits -> token = token | BIT(NEW); runs[NEW] = runs[OLD] :: else fi
  }
}

init {
  do
  :: take_over(true)
  :: take_over(false)
  :: d_step { leader == NEW; believes = BIT(NEW) }
  :: d_step { confirmed; token = token | BIT(STANDBY) }
  EACH(ATTEMPTS, send)
  EACH(ATTEMPTS, run_at_old)
  EACH(ATTEMPTS, run_at_new)
  EACH(ATTEMPTS, refuse_at_old)
  EACH(ATTEMPTS, refuse_at_new)
  EACH(ATTEMPTS, refuse_at_standby)
  EACH(ATTEMPTS, refuse_at_gateway)
  EACH(ATTEMPTS, confirm)
  EACH(ATTEMPTS, abandon)
  od
}
