/* A gateway's client that publishes from several shards: rules P6 and P7.
 *
 * Each shard keeps its messages until the hub has them, and offers them in order. The client's reply may be
 * lost, and is then given again at any later time. The hub gives up waiting whenever it likes.
 *
 * BREAK_* breaks a rule. */
#include "common.h"

#define MESSAGES 4
#define SHARDS 3

byte home[MESSAGES], after[MESSAGES];   /* a message's shard, and the set that it must follow */
byte kept[SHARDS], had;                 /* sets of messages */
byte down;                              /* a set of shards */
byte made, trail, heard;
bool unanswered, closed;

hidden byte in_order, heard_or_closed;

inline publish(s) {
  d_step {
    made < MESSAGES && !unanswered && !IN(s, down);
    home[made] = s; kept[s] = kept[s] | BIT(made);
#ifndef BREAK_P6_AFTER
    after[made] = trail;
#endif
    made++; unanswered = true
  }
}

#define LATEST_HOME home[made - 1]
inline answer() { d_step { unanswered && !IN(LATEST_HOME, down); trail = BIT(made - 1); unanswered = false } }
inline answer_again() {
  d_step {
    unanswered && !IN(LATEST_HOME, down); unanswered = false;
#ifndef BREAK_P6_REPEAT
    trail = trail | kept[LATEST_HOME]
#endif
  }
}

inline append(m) {
  d_step {
    m < made && !IN(m, had) && !IN(home[m], down) && SUB(kept[home[m]] & (BIT(m) - 1), had);
#ifndef BREAK_P6_NOTICE
    closed = closed || !SUB(after[m], had);
#endif
    had = had | BIT(m);
    CHECK(in_order, closed || m == heard);
    heard++
  }
}
inline forget(m) { d_step { IN(m, had); kept[home[m]] = kept[home[m]] & ~BIT(m) } }

inline go_down(s) { d_step { down = down | BIT(s) } }
inline hear_of(s) {
  d_step {
    IN(s, down);
#ifndef BREAK_P7_DOWN
    closed = true;
#endif
    CHECK(heard_or_closed, closed || SUB(kept[s], had))
  }
}

active proctype lane() {
  do
  :: answer()
  :: answer_again()
  EACH(SHARDS, publish)
  EACH(SHARDS, go_down)
  EACH(SHARDS, hear_of)
  EACH(MESSAGES, append)
  EACH(MESSAGES, forget)
  od
}
