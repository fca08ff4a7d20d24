/* The last segment of a log, which may be written over a spare: rules N2 and F4.
 *
 * The file is a row of cells, and a physical sector is two of them. A block takes one cell or three, and is
 * padded to the sector's end. A power cut leaves each sector that was being written old, new or garbled. The
 * disk may also lose one synced sector, which then has the spare's old contents again.
 *
 * BREAK_* breaks a rule. */
#include "common.h"

#define CELLS 10
#define START 10            /* the segment's place in the log, in blocks; the spare's blocks lie before it */
#define BLANK 0
#define PADDING 254
#define GARBAGE 255

/* A block's cell has its place in the log, and a head also has the block's length. A block calls all before it synced. */
byte place[CELLS], length[CELLS], old_place[CELLS], old_length[CELLS];
byte at, synced = START, size, from, to, i, j, loaded, called;
bool alone, torn, lost, sound;
byte witness;               /* the latest block that is surely whole */

hidden byte nothing_stale, never_lost, gap_is_seen, no_false_gap, no_false_fray;

inline fill(c) {
  if
  :: c < at -> skip
  :: c == at -> place[c] = synced; length[c] = size
  :: c > at -> place[c] = (c < at + size -> synced : PADDING); length[c] = 0
  fi
}
inline garble(c) { place[c] = GARBAGE; length[c] = 0 }
inline revert(c) { place[c] = old_place[c]; length[c] = old_length[c] }
inline examine(c) {
  sound = length[c] > 0 && c + length[c] <= CELLS;
  for (j : 1 .. length[c] - 1) { sound = sound && place[c + j] == place[c] && length[c + j] == 0 }
}

active proctype node() {
  if :: alone = true :: skip fi;
  if
  :: skip
#ifdef BREAK_F4_BLANK_END
  :: true ->
#else
  :: !alone ->
#endif
     j = 1;
#ifdef BREAK_N2_LIVE_SPARE
     j = START - 1;
#endif
     do
     :: i < CELLS -> place[i] = j; length[i] = 1; place[i + 1] = PADDING; i = i + 2; j++
     :: i + 4 <= CELLS -> place[i] = j; length[i] = 3; place[i + 1] = j; place[i + 2] = j; place[i + 3] = PADDING;
        i = i + 4; j++
     :: i == CELLS -> break
     od
  fi;
  for (i : 0 .. CELLS - 1) { old_place[i] = place[i]; old_length[i] = length[i] }

  do
  :: break
  :: at + 4 <= CELLS ->
     if :: size = 1 :: size = 3 fi;
     if :: torn = true :: skip fi;
     from = at / 2; to = (at + size - 1) / 2;
     for (i : from .. to) {
       if
       :: fill(2 * i); fill(2 * i + 1)
       :: torn -> garble(2 * i); garble(2 * i + 1)
       :: torn
       fi
     }
     if :: torn -> break :: else fi;
#ifdef BREAK_N2_SHARED_SECTOR
     at = at + size;
#else
     at = 2 * to + 2;
#endif
     witness = synced; synced++
  od;

  for (i : 0 .. at / 2 - 1) {
    if
    :: !lost -> lost = true; witness = (place[2 * i] == witness -> 0 : witness); revert(2 * i); revert(2 * i + 1)
    :: skip
    fi
  }

  atomic {
    at = 0; loaded = START;
    do
    :: at == CELLS -> break
    :: at < CELLS && place[at] == PADDING -> at++
    :: else ->
       examine(at);
#ifndef BREAK_N2_STALE_BLOCK
       sound = sound && place[at] == loaded;
#endif
       if :: !sound -> break :: else fi;
       CHECK(nothing_stale, place[at] >= START);
       loaded++; at = at + length[at]
    od;
    for (i : at .. CELLS - 1) { examine(i); called = (sound && place[i] > called -> place[i] : called) }
    CHECK(never_lost, lost || loaded >= synced);
    CHECK(gap_is_seen, loaded >= witness || called > loaded);
    CHECK(no_false_gap, lost || called <= loaded);
    CHECK(no_false_fray, !alone || lost || torn || at == CELLS || place[at] == BLANK)
  }
}
