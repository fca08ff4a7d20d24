/* One connection's messages on two lanes, as with two channels, or with a stand-in for a hub that is down.
 * Each message is confirmed before the next is sent. Hubs' failovers are left to models/messages.pml.
 *
 * With no switch, a message names the place of the one before it, and the listener waits until it has passed that.
 * DRAFT_UNLINKED does without that name. In DRAFT_LATE, the listener joins the stand-in only when it hears of an outage.
 *
 * spin -run stand-in-lanes.pml, or spin -DDRAFT_LATE -run stand-in-lanes.pml */
#define MESSAGES 4
#define AT(lane, i) entry[(lane) * MESSAGES + (i)]

byte entry[2 * MESSAGES], end[2], cursor[2];
byte lane_of[MESSAGES + 1], place_of[MESSAGES + 1];
byte confirmed, heard;
bool down, closed;
#ifdef DRAFT_LATE
bool joined;
#define MAY_SWITCH down
#else
bool joined = true;
#define MAY_SWITCH true
#endif

#ifdef DRAFT_UNLINKED
#define IS_DUE(m) true
#else
#define IS_DUE(m) (cursor[lane_of[(m) - 1]] >= place_of[(m) - 1])
#endif
#define HAS_NEXT(lane) (cursor[lane] < end[lane] && IS_DUE(AT(lane, cursor[lane])))

inline publish(lane) {
  confirmed++; AT(lane, end[lane]) = confirmed; end[lane]++;
  lane_of[confirmed] = lane; place_of[confirmed] = end[lane]
}

inline hear(lane) { heard++; assert(AT(lane, cursor[lane]) == heard); cursor[lane]++ }

active proctype world() {
  byte outages;
  do
  :: atomic { confirmed < MESSAGES && !down -> publish(0) }
  :: atomic { confirmed < MESSAGES && MAY_SWITCH -> publish(1) }
  :: atomic { !down && outages < 2 -> down = true; outages++ }
  :: atomic { down -> down = false }
  :: atomic { down && !joined -> joined = true; cursor[1] = end[1] }
  :: atomic { !closed && !down && HAS_NEXT(0) -> hear(0) }
  :: atomic { !closed && joined && HAS_NEXT(1) -> hear(1) }
  :: atomic { !closed && joined && down && cursor[1] < end[1] && !HAS_NEXT(1) -> closed = true }
  :: else -> break
  od;
  assert(closed || heard == confirmed)
}
