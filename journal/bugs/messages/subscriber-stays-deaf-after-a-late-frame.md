# A subscriber stayed open and deaf for over 8 s

**Found by** the simulator.

**How it showed.** Seed 1000413 of the messages' simulator paused a hub while a subscriber's node was cut off.

**Cause.** The listener counted its 6 s from the arrival of the hub's last frame, which the cut had delayed. That is inferred from the trace's times and from the fix.

**Fix.** `Listener::deaf_at` also counts from the oldest unanswered question. A late frame then buys only a second.

**Test.** That seed, and `ALateFrameDoesNotExcuseAHubThatAnswersNothing` in `tests/unit/messaging/exchange_test.cpp`.
