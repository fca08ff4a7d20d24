/* One lane of classic messages: rules P1 to P4.
 *
 * One publisher sends its messages to whichever hub it believes in, and one listener resumes at whichever hub
 * it believes in. Each tenure has a hub, which goes on running after it has been deposed. An heir has all that
 * was committed, and any part of the rest. With SCRIPT, the messages are confirmed by their own shard, whose
 * primary may fail at any moment.
 *
 * BREAK_* breaks a rule. DRAFT_NUMBERS_ALONE looks for gaps only between the messages that arrive. */
#include "common.h"

#ifndef MESSAGES
#define MESSAGES 3
#endif
#ifndef HUBS
#define HUBS 3
#endif
#define ROOM (MESSAGES + 1)     /* for one repeat */
#define AT(h, i) entry[(h) * ROOM + (i)]

byte tenure;                    /* the hub that can still commit */
byte entry[HUBS * ROOM], end[HUBS], committed[HUBS], trimmed[HUBS];
bool whole[HUBS];               /* it has had a round, and so knows what is committed */

byte made, confirmed;           /* messages count from 1, and are confirmed in order */
byte released;                  /* the publisher no longer keeps those up to here */
byte outlet, sent;              /* its hub, and how far it has sent on this link */

byte source, cursor;            /* the listener's hub, and how far that has got on this link */
bool started, closed;
byte position, heard;           /* its place in the log, and the last message that its subscriber has had */

hidden byte in_order, never_lost, heard_or_closed, i;

#ifdef BREAK_P1_ROUND
#define SAFE(h) end[h]
#else
#define SAFE(h) committed[h]
#endif
#ifdef BREAK_P2_SHOWN
#define SHOWN(h) end[h]
#else
#define SHOWN(h) committed[h]
#endif
#define LAST(h, n) ((n) == 0 -> 0 : AT(h, (n) - 1))

/* A confirmed message is in the log of the hub that can commit, or its publisher still keeps it. */
#define CHECK_KEPT \
  CHECK(never_lost, confirmed <= LAST(tenure, end[tenure]) || (KEEPS && released <= LAST(tenure, end[tenure])))
#ifdef SCRIPT
#define KEEPS true
#else
#define KEEPS false
#endif

inline publish() {
  d_step {
    made < MESSAGES; made++;
#ifdef SCRIPT
    confirmed = made
#endif
  }
}

inline turn_to(h) { d_step { h <= tenure; outlet = h; sent = released } }

inline append() {
  d_step {
    sent < made && end[outlet] < ROOM; sent++;
#ifndef BREAK_P4_REPEAT
    if
    :: sent <= LAST(outlet, end[outlet])
    :: else -> AT(outlet, end[outlet]) = sent; end[outlet]++
    fi
#else
    AT(outlet, end[outlet]) = sent; end[outlet]++
#endif
  }
}

inline acknowledge() {
  d_step {
    released < sent && released < LAST(outlet, SAFE(outlet)); released++;
    printf("> hub %d acknowledges %d\n", outlet, released);
    confirmed = MAX(confirmed, released);
    CHECK_KEPT
  }
}

/* The heir of the publishing primary finds its messages in the shard's stream. */
inline replace_publisher() {
  d_step {
    KEEPS;
#ifdef BREAK_P3_OUTBOX
    released = made;
#endif
    sent = released;
    CHECK_KEPT
  }
}

inline round() { d_step { committed[tenure] = end[tenure]; whole[tenure] = true } }
inline trim(h) { d_step { whole[h] && trimmed[h] < committed[h]; trimmed[h]++ } }

/* An heir holds all that any hub has committed. */
inline take_over(n) {
  d_step {
    tenure + 1 < HUBS && n <= end[tenure] && n >= committed[tenure] && (tenure == 0 || n >= committed[tenure - 1]);
    printf("> hub %d takes over with %d entries\n", tenure + 1, n);
    for (i : 0 .. ROOM - 1) { AT(tenure + 1, i) = (i < n -> AT(tenure, i) : 0) }
    end[tenure + 1] = n; trimmed[tenure + 1] = trimmed[tenure];
    tenure++;
    CHECK_KEPT
  }
}

inline lose_link(h) { d_step { h <= tenure; source = h; started = false; cursor = 0 } }

/* A hub answers after a round of its own, so a deposed one answers nobody. */
inline start() {
  d_step {
    !started && !closed && source == tenure;
    committed[tenure] = end[tenure]; whole[tenure] = true; started = true;
    cursor = (position >= trimmed[source] && position <= end[source] -> position : committed[source]);
    printf("> hub %d starts at %d for position %d\n", source, cursor, position);
#if defined BREAK_P2_RESUME
    position = cursor
#elif !defined DRAFT_NUMBERS_ALONE
    closed = cursor != position
#endif
  }
}

inline deliver() {
  d_step {
    started && !closed && cursor < SHOWN(source); cursor++;
    closed = cursor != position + 1;
    if
    :: closed
    :: else ->
       printf("> the subscriber hears %d\n", AT(source, cursor - 1));
       CHECK(in_order, AT(source, cursor - 1) == heard + 1);
       heard = AT(source, cursor - 1); position = cursor
    fi
  }
}

/* Once all has settled, the subscriber has every message that the hub has. */
inline settle() {
  d_step {
    started && !closed && source == tenure && cursor == end[tenure];
    CHECK(heard_or_closed, heard == LAST(tenure, end[tenure]))
  }
}

active proctype lane() {
  do
  :: publish()
  :: append()
  :: acknowledge()
  :: replace_publisher()
  :: round()
  :: start()
  :: deliver()
  :: settle()
  EACH(HUBS, turn_to)
  EACH(HUBS, trim)
  EACH(HUBS, lose_link)
  EACH(5, take_over)
  od
}
