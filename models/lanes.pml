/* Which lane a classic message takes: rule P8. messages.pml shows that one lane keeps its order through
 * failovers, so here a lane is only a log.
 *
 * Publisher 0 sends two messages to any channels, and publisher 1 sends one. Each message is confirmed before
 * the next is sent. Two listeners read all lanes, each at its own pace.
 *
 * BREAK_P8 lets the channel choose the lane. DRAFT_BY_PUBLISHER lets the publisher choose. */
#include "common.h"

#define MESSAGES 3
#if defined BREAK_P8
#define LANE(p, c) (c)
#elif defined DRAFT_BY_PUBLISHER
#define LANE(p, c) (p)
#else
#define LANE(p, c) 0
#endif

byte made, sent[2];             /* messages count from 0 */
byte author[MESSAGES], channel[MESSAGES];
byte entry[2 * MESSAGES], end[2];
byte cursor[4], heard[2];       /* by listener and lane, and each listener's set of messages */

hidden byte publishers_order, channels_order, m, i;

inline publish(p, c) {
  d_step {
    sent[p] < 2 - p; sent[p]++;
    author[made] = p; channel[made] = c;
    entry[LANE(p, c) * MESSAGES + end[LANE(p, c)]] = made; end[LANE(p, c)]++; made++
  }
}

inline hear(listener, lane) {
  d_step {
    cursor[2 * listener + lane] < end[lane];
    m = entry[lane * MESSAGES + cursor[2 * listener + lane]]; cursor[2 * listener + lane]++;
    printf("> listener %d hears %d\n", listener, m);
    for (i : 0 .. MESSAGES - 1) {
      CHECK(publishers_order, i >= m || IN(i, heard[listener]) || author[i] != author[m]);
      CHECK(channels_order, i >= m || IN(i, heard[listener]) || channel[i] != channel[m])
    }
    heard[listener] = heard[listener] | BIT(m)
  }
}

active proctype lanes() {
  do
  :: publish(0, 0) :: publish(0, 1) :: publish(1, 0) :: publish(1, 1)
  :: hear(0, 0) :: hear(0, 1) :: hear(1, 0) :: hear(1, 1)
  od
}
