/* A primary that is left below the minimum of two copies: rule N10.
 *
 * Two copies, each of whose logs is a prefix of one stream, so it is a length. Either may lead, with or without the
 * other in sync. A lone primary refuses writes, but commits what it has, since it must serve reads and bring in a new
 * copy. It may restart at any time, and then knows only what its log says.
 *
 * BREAK_* breaks the rule. DRAFT_* is a looser reading that fails; FIX marks what the code does. */
#include "common.h"

#ifndef WRITES
#define WRITES 3
#endif
#define NONE 255

byte has[2];                    /* the length of each log */
byte logged_commit[2];          /* the commit mark in it */
bool wrote_last[2];             /* the last tenure in it is that node's own */
byte primary, commit;
byte received;                  /* what the primary has from the other copy, as far as this run knows */
byte lone_from = NONE;          /* only the primary may hold the writes past this */
bool alone;                     /* the record names the primary only */
byte key_of[WRITES + 1];        /* two keys */
byte reached_two;               /* the longest prefix that both copies have held */
byte acknowledged;
bool mark_is_old;               /* a restart found a mark that falls short of what had been acknowledged */
hidden byte i, seen, refused, rests_on_two, others_are_served;

#define OTHER (1 - primary)

inline log_commit() {
#ifdef DRAFT_N10_LOGGED
  logged_commit[primary] = commit
#else                           /* FIX: a restart must find the lone writes again */
  logged_commit[primary] = MAX(logged_commit[primary], (lone_from < commit -> lone_from : commit))
#endif
}

inline note_lone_writes() {
#ifdef DRAFT_N10_INHERITED
  seen = commit;
#else                           /* FIX: what came from the other copy has reached two */
  seen = MAX(commit, received);
#endif
  if :: alone && lone_from == NONE && seen < has[primary] -> lone_from = seen :: else fi
}

inline write(key) {
  d_step {
    !alone && has[primary] < WRITES;
    has[primary]++; key_of[has[primary]] = key;
    printf("> write %d, of key %d\n", has[primary], key)
  }
}

/* A repeat under ONCE is a read of its token. The reply waits until what it has seen is committed. */
inline read(key) {
  d_step {
    commit == has[primary];
    seen = 0;
    for (i : 1 .. WRITES) { if :: i <= has[primary] && key_of[i] == key -> seen = i :: else fi }
#ifdef BREAK_N10_SEEN
    refused = false;
#else
    refused = lone_from != NONE && seen > lone_from;
#endif
    printf("> a read of key %d sees write %d; refused: %d\n", key, seen, refused);
    CHECK(rests_on_two, refused || seen <= reached_two);
    CHECK(others_are_served, !refused || seen > acknowledged || mark_is_old)
  }
}

inline lead(node) {
  primary = node; commit = logged_commit[primary]; lone_from = NONE; alone = true;
  received = (wrote_last[primary] -> 0 : has[primary]);
  wrote_last[primary] = true;
  note_lone_writes()
}

active proctype Shard() {
  wrote_last[0] = true;
  do
  EACH(2, write)
  EACH(2, read)
  :: d_step {
       has[OTHER] < has[primary] || has[OTHER] == has[primary] && wrote_last[OTHER];
       has[OTHER] = has[primary]; wrote_last[OTHER] = false; reached_two = has[OTHER];
       printf("> the other copy has %d writes\n", has[OTHER])
     }
  :: d_step {
       commit < has[primary] && (alone || commit < has[OTHER]);
       commit = (alone -> has[primary] : has[OTHER]);
#ifndef DRAFT_N10_LATE_MARK      /* FIX: the mark is in the ring before the reply leaves */
       log_commit();
#endif
       if :: !alone -> acknowledged = commit :: else fi;
       printf("> %d writes are committed\n", commit)
     }
  :: d_step { !alone; alone = true; printf("> the primary is left alone\n"); note_lone_writes() }
  :: d_step {
       alone && has[OTHER] == has[primary] && !wrote_last[OTHER];
       alone = false; lone_from = NONE; log_commit();
       printf("> the other copy is admitted\n")
     }
  :: d_step {
       printf("> the primary restarts, and leads alone\n");
       mark_is_old = mark_is_old || commit < acknowledged;      /* only before its tenure's first commit */
       lead(primary)
     }
  :: d_step {
       logged_commit[primary] > 0;
       printf("> it loses power, and with it the last mark\n");
       logged_commit[primary]--; mark_is_old = true; lead(primary)
     }
  :: d_step {
       !alone;
       printf("> the other copy takes over alone\n");
       has[primary] = has[OTHER]; lead(OTHER)
     }
  od
}
