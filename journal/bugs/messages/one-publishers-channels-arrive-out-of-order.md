# One publisher's channels arrive out of order

**Found by** a model tester.

**How it showed.** One connection published to four channels. About 300 of 3,000 pipelined messages came behind a later one.

**Cause.** The channels are in different lanes, and nothing orders two lanes.

**What does not work.** The tester proposed that a message should wait until its connection's previous one is confirmed. A client that does just that published 0 to 9 on two hubs' channels while the subscriber's node was briefly paused. The subscriber heard 0, 2, 4, 6, 8, 1, 3, 5, 7, 9, since the node reads one link after the other.

**What is left to try.** Only the second of these has a prototype.

- A message names the place of its connection's previous one, and listeners and gateways hold it until they have passed that place. [A small model](../../prototypes/stand-in-lanes.pml) holds with that rule, and fails without it. The rule needs a new protocol level, and a listener would have to follow lanes in which it has no subscription. A connection that changes lane would then publish one message in each round trip, and a hub that is down would hold up its other lanes.
- All channels share one lane. One hub would then carry all classic messages, and its outage would stop them all.

**Way round.** Channels with the same hash tag share a lane.

**Test.** `tests/known/bugs/messages_one_publishers_channels_arrive_out_of_order.py`, which is expected to fail.

**An attempt.** [A prototype](../../prototypes/common-lane.patch) has the one lane, and gateways that sort messages across subscriptions. The script then found no message out of order. One lane by itself would let one shard stop all publishing, and [the part that moves the lane](publish-fails-while-one-shard-is-down.md) is not sound yet.

**Fix.** All channels now share [one log and its roster](../../decisions/one-log-for-messages.md). `test_one_connections_messages_keep_their_order_across_channels` has replaced the script, and fails on 0.3.1.
