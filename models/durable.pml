/* Replies that wait for no disk, and a shard whose rule for syncing changes: rules N1 and N2.
 *
 * Three copies stay in sync, and each log is a prefix of one stream, so it is a length. A follower takes the
 * latest round, skipping any before it, and its disk syncs whenever it likes. A take-over keeps all the copies
 * and cuts no log: shard.pml has the rest. Power may fail in any state, so what restarted copies would then
 * conclude (S14, second proof) is checked in every one.
 *
 * BREAK_* breaks a rule. DRAFT_* is a looser reading that fails; FIX marks what the code does. */
#include "common.h"

#ifndef WRITES
#define WRITES 2
#endif
#ifndef ROUNDS
#define ROUNDS 3
#endif
#ifndef SWITCHES
#define SWITCHES 0      /* changes of the record's ack-after, which starts as disk */
#endif
#ifndef TAKE_OVERS
#define TAKE_OVERS 1
#endif
#define COPIES 3        /* the first stands for the primary of each tenure */

typedef Copy {
  byte has, synced;     /* the length of its log, in the ring and on the disk */
  byte took, acked;     /* rounds */
  bool marked;          /* its log's last word is that it syncs */
  bool marked_on_disk
}
typedef Sealed { byte end; bool needs_sync }

Copy   copy[COPIES];
Sealed round[ROUNDS + 1];
bool   disk = true;             /* the record's rule */
byte   sealed, committed, durable;
byte   key_of[WRITES + 1];      /* two keys */
byte   last_write[2];           /* the primary's table of recent writes */
byte   waits_round, waits_durable, shows;       /* the one reply that is held, if its round is not 0 */
byte   promised;                /* the last write that a reply has shown */
byte   switches, take_overs;
hidden byte i, latest, marks, survives_power_loss;

#define CONFIRMED(r) (copy[1].acked >= r && copy[2].acked >= r)
#define ALL_SYNCED(n) (copy[0].synced >= n && copy[1].synced >= n && copy[2].synced >= n)
#ifdef BREAK_N2_UNMARK
#define MAY_ACK(c) true
#else                           /* a mark that it has cleared is clear on its disk too */
#define MAY_ACK(c) (copy[c].marked || !copy[c].marked_on_disk)
#endif

/* The latest marked log takes over, if there are two. */
inline lose_power() {
  latest = 0; marks = 0;
  for (i : 0 .. COPIES - 1) {
    if :: copy[i].marked_on_disk -> marks++; latest = MAX(latest, copy[i].synced) :: else fi
  }
  CHECK(survives_power_loss, marks < 2 && switches > 0 || marks >= 2 && latest >= promised)
}

inline hold(seen, needed) { waits_round = sealed + 1; waits_durable = needed; shows = seen }

inline write(key) {
  d_step {
    copy[0].has < WRITES;
    copy[0].has++; key_of[copy[0].has] = key; last_write[key] = copy[0].has;
    printf("> write %d, of key %d\n", copy[0].has, key)
  }
}

/* A write's own reply is that of a read of its key, straight after it. */
inline read(key) {
  d_step {
    waits_round == 0 && sealed < ROUNDS;
    latest = 0;
    for (i : 1 .. WRITES) { if :: i <= copy[0].has && key_of[i] == key -> latest = i :: else fi }
    printf("> a read of key %d sees write %d\n", key, latest);
#ifdef BREAK_N1_SEEN
    hold(latest, 0)
#else
    hold(latest, last_write[key])
#endif
  }
}

inline take(c) {
  d_step {
    c > 0 && copy[c].took < sealed;
    printf("> copy %d takes round %d\n", c, sealed);
    copy[c].took = sealed; copy[c].has = round[sealed].end; copy[c].marked = disk
  }
}

inline acknowledge(c) {
  d_step { c > 0 && copy[c].acked < copy[c].took && MAY_ACK(c); copy[c].acked = copy[c].took }
}

inline sync(c) {
  d_step {
    copy[c].synced < copy[c].has || copy[c].marked_on_disk != copy[c].marked;
    printf("> copy %d syncs\n", c);
    copy[c].synced = copy[c].has; copy[c].marked_on_disk = copy[c].marked
  }
}

active proctype Shard() {
  d_step { for (i : 0 .. COPIES - 1) { copy[i].marked = true; copy[i].marked_on_disk = true } }
  do
  EACH(2, write)
  EACH(2, read)
  EACH(3, take)
  EACH(3, acknowledge)
  EACH(3, sync)
  :: d_step {
       sealed < ROUNDS;
       sealed++; round[sealed].end = copy[0].has; round[sealed].needs_sync = disk;
       printf("> round %d is sealed\n", sealed)
     }
  :: d_step {
       committed < sealed && CONFIRMED(committed + 1) &&
       (round[committed + 1].needs_sync -> ALL_SYNCED(round[committed + 1].end) : MAY_ACK(0));
       committed++; durable = round[committed].end
     }
  :: d_step {
       waits_round != 0 && CONFIRMED(waits_round) && waits_durable <= durable;
       printf("> the reply leaves\n");
       promised = MAX(promised, shows); waits_round = 0; waits_durable = 0; shows = 0
     }
  :: d_step {
       switches < SWITCHES;
       switches++; disk = !disk; copy[0].marked = disk;
       printf("> the record says disk: %d\n", disk);
#ifndef DRAFT_N2_AS_SEALED      /* FIX: the rounds in flight must now be synced too */
       for (i : 1 .. ROUNDS) { round[i].needs_sync = round[i].needs_sync || disk && i <= sealed }
#endif
     }
  :: d_step {
       take_overs < TAKE_OVERS;
       printf("> a new tenure begins\n");
       take_overs++; committed = sealed; waits_round = 0; waits_durable = 0; shows = 0;
#ifdef BREAK_N1_INHERITED
       last_write[0] = 0; last_write[1] = 0
#else                           /* it does not know which keys its predecessor wrote last */
       last_write[0] = copy[0].has; last_write[1] = copy[0].has
#endif
     }
  :: d_step { lose_power() }
  od
}
