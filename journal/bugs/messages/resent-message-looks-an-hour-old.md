# A message that was sent again looked an hour old

`test_no_message_is_lost_while_hubs_move_with_their_slots` found it, in one run under ThreadSanitizer on a busy machine.

**How it showed.** During a healthy resharding, a subscriber missed messages and stayed open. With the publisher's node paused for 30 ms at a time, that happened in 4 runs of 68, each time about half a second after a hub had moved.

**Cause.** That is when a node turns to the new hub, and sends its unconfirmed messages again with their age. The turn's time had been read before a message of the same turn was stamped, so the age was negative, and wrapped round to 71 minutes.
If that copy arrived first, the subscriber's node held it back as older than the subscription, and took the other copy for a repeat.

**Fix.** An age is never below zero. It costs nothing.

**Test.** `test_a_message_that_is_sent_again_in_its_own_turn_arrives` in `tests/cluster/test_hubs.py` failed in 4 runs of 4 without the fix. With it, 46 of 48 runs with the paused publisher passed. One failed, and its output was lost.
On a quicker machine, where hubs moved under half a second apart, that load then lost messages in 16 runs of 60, and in 7 of 40. Each move had put off the turn to the new hub, until no node listened at the old one.
Once that was mended too, 48 runs of 48 passed.

**What failed on the way.** The first guesses were a hub that had joined another shard, and a slot with no owner. The times of the losses ruled both out.
The other of those two runs hung in the harness, which waited for a node to stop that was running with no signal pending. The harness now repeats its SIGSTOP. How the kernel lost the first was not traced.
