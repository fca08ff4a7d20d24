/* One client's pipeline for one slot, through a gateway: N5 to N8.
 *
 * The shard is one atomic object (shard.pml, move.pml), in which a stored reply lasts as long as the effects
 * beside it. It may refuse any send, and forget the session at any time. Sends arrive in any order and
 * however late. The gateway may stop waiting for any send, and may give a request up. Its clock is arbitrary.
 *
 * A read whose reply is stored is sent as a write, and so is one of `writes` here.
 *
 * BREAK_* breaks a rule. DRAFT_* is a looser reading that fails; FIX marks what the code does. */
#include "common.h"

#ifndef REQUESTS
#define REQUESTS 2      /* request i has the sequence number i + 1 */
#endif
#ifndef SENDS
#define SENDS 4
#endif

mtype = { Unused, Flying, Final, NotRun, Forgotten, Over };
typedef Send {
  mtype state = Unused;
  bool awaited;         /* the gateway will read its answer */
  byte request, floor, after, stamp;
  byte reply            /* the set of writes that had run; for Forgotten, the horizon */
}
Send send[SENDS];
byte sends;

byte writes;                            /* the requests that write */
byte answered, refused, doubted;        /* sets of requests; the first includes the other two */
byte waiting;                           /* those with an awaited send */
byte may_have_run;                      /* those with a send whose fate is unknown */
byte stamp[REQUESTS], answer[REQUESTS];

byte ran, saw[REQUESTS];                /* the shard's data, and what each write found there */
byte stored, floor, latest, horizon;    /* its session */

hidden byte runs_once, true_reply, in_order, refused_never_runs, i, k;

#define S           send[s]
#define R           send[s].request
#define BEFORE(r)   (BIT(r) - 1)
#define OPEN(set)   ((set) & ~answered)
#define READS       (BEFORE(REQUESTS) & ~writes)

/* ---- The shard ---- */

#ifdef BREAK_N6_FLOOR           /* replies go when the floor passes them, and the floor is not kept */
#define KNOWN_FLOOR S.floor
#else
#define KNOWN_FLOOR MAX(S.floor, floor)
#endif
#ifdef BREAK_N5_REPEAT
#define REPEAT false
#else
#define REPEAT IN(R, stored)
#endif
#ifdef BREAK_N6_HORIZON
#define TOO_OLD false
#else
#define TOO_OLD (S.stamp <= horizon)
#endif
#ifdef BREAK_N7_AFTER
#define IN_TURN true
#else
#define IN_TURN (S.after == 0 || S.after < KNOWN_FLOOR || IN(S.after - 1, stored))
#endif

inline respond(s, what, value) {
  if
  :: S.awaited -> S.state = what; S.reply = value
  :: else -> S.state = Over; S.request = 0
  fi;
  S.floor = 0; S.after = 0; S.stamp = 0
}

inline arrive(s) {
  d_step {
    S.state == Flying;
    k = 0;
    for (i : 0 .. SENDS - 1) {  /* a read goes on the link of the sends ahead of it, and so arrives after them */
      k = k || (i < s && send[i].state == Flying && send[i].awaited)
    }
    if
    :: !IN(R, writes) && k -> skip
    :: !IN(R, writes) && !k -> respond(s, Final, ran)
    :: IN(R, writes) && R + 1 >= KNOWN_FLOOR && REPEAT -> respond(s, Final, saw[R])
    :: IN(R, writes) && R + 1 >= KNOWN_FLOOR && !REPEAT && TOO_OLD -> respond(s, Forgotten, horizon)
    :: IN(R, writes) && R + 1 >= KNOWN_FLOOR && !REPEAT && !TOO_OLD && IN_TURN ->
       printf("> write %d runs\n", R);
       CHECK(runs_once, !IN(R, ran));
       CHECK(refused_never_runs, !IN(R, refused));
       CHECK(in_order, IN(R, doubted) || ran < BIT(R + 1));
       saw[R] = ran; ran = ran | BIT(R);
       floor = MAX(floor, S.floor); latest = MAX(latest, S.stamp);
       stored = (stored | BIT(R)) & ~BEFORE(floor - 1);
       respond(s, Final, saw[R])
    :: else -> respond(s, NotRun, 0)
    fi
  }
}

inline turn_away(s) { d_step { S.state == Flying; respond(s, NotRun, 0) } }

/* ---- The gateway ---- */

inline stop_awaiting(s) {
  S.awaited = false; waiting = waiting & ~BIT(R);
  if :: S.state != Flying -> S.state = Over; S.request = 0; S.reply = 0 :: else fi
}

#ifdef BREAK_N7_HOLD            /* a write follows an unanswered read down the link */
#define MAY_SEND(r) true
#else
#define MAY_SEND(r) (!IN(r, writes) || OPEN(READS & BEFORE(r)) == 0)
#endif

inline send_at(r, now) {
  d_step {
    sends < SENDS && !IN(r, answered | waiting) && SUB(BEFORE(r), answered | waiting) && MAY_SEND(r);
    printf("> the gateway sends %d\n", r);
    stamp[r] = (stamp[r] == 0 && IN(r, writes) -> now : stamp[r]);
    send[sends].state = Flying; send[sends].awaited = true; send[sends].request = r;
    send[sends].stamp = stamp[r];
    send[sends].floor = REQUESTS + 1;
    for (i : 0 .. REQUESTS - 1) {
      if
      :: IN(i, OPEN(writes)) ->
         send[sends].floor = (send[sends].floor > i -> i + 1 : send[sends].floor);
         send[sends].after = (i < r -> i + 1 : send[sends].after)
      :: else
      fi
    }
    waiting = waiting | BIT(r); sends++
  }
}
inline send_early(r) { send_at(r, 1) }
inline send_late(r)  { send_at(r, 2) }

inline take_back(s) {
#ifndef DRAFT_N7_READS          /* FIX: when a request must go again, so must the reads behind it */
  for (i : 0 .. SENDS - 1) {
    if
    :: send[i].awaited && send[i].request > R && !IN(send[i].request, writes) -> stop_awaiting(i)
    :: else
    fi
  }
#endif
  stop_awaiting(s)
}

inline lose(s) { d_step { S.awaited; may_have_run = may_have_run | (BIT(R) & writes); take_back(s) } }

inline take_reply(s) {
  d_step {
    S.awaited && S.state == Final && (IN(R, writes) || SUB(BEFORE(R), answered));
    printf("> the client gets %d for %d\n", S.reply, R);
    answered = answered | BIT(R); answer[R] = S.reply;
    CHECK(true_reply, !IN(R, writes) || (IN(R, ran) && S.reply == saw[R]));
    CHECK(in_order, S.reply < BIT(R) && SUB(writes & BEFORE(R) & ~doubted & ran, S.reply));
    for (i : 0 .. REQUESTS - 1) { CHECK(in_order, i >= R || IN(i, writes) || SUB(answer[i], S.reply)) }
    stop_awaiting(s)
  }
}

#ifdef DRAFT_N6_RESTAMP         /* any request that is too old gets a new stamp */
#define MAY_RESTAMP true
#else                           /* FIX: only one that is known never to have run */
#define MAY_RESTAMP (!IN(R, may_have_run))
#endif

inline take_refusal(s) {
  d_step {
    S.awaited && (S.state == NotRun || S.state == Forgotten);
    if
    :: S.state == Forgotten && MAY_RESTAMP -> stamp[R] = S.reply + 1
    :: S.state == Forgotten && !MAY_RESTAMP -> answered = answered | BIT(R); doubted = doubted | BIT(R)
    :: else
    fi;
    take_back(s)
  }
}

#ifdef BREAK_N8_REFUSE          /* the answer to the last send decides */
#define NEVER_RAN(r) true
#else
#define NEVER_RAN(r) !IN(r, may_have_run)
#endif

inline give_up(r) {
  d_step {
    !IN(r, answered | waiting);
    printf("> the gateway gives %d up\n", r);
    answered = answered | BIT(r);
    if :: NEVER_RAN(r) -> refused = refused | BIT(r) :: else -> doubted = doubted | BIT(r) fi;
    CHECK(refused_never_runs, (refused & ran) == 0)
  }
}

init {
  select(writes : 0 .. BEFORE(REQUESTS));
  do
  :: d_step {
       latest != 0; printf("> the shard forgets the session\n");
       horizon = MAX(horizon, latest); latest = 0; stored = 0; floor = 0
     }
  EACH(REQUESTS, send_early)
  EACH(REQUESTS, send_late)
  EACH(REQUESTS, give_up)
  EACH(SENDS, arrive)
  EACH(SENDS, turn_away)
  EACH(SENDS, lose)
  EACH(SENDS, take_reply)
  EACH(SENDS, take_refusal)
  od
}
