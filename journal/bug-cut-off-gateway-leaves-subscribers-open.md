# A gateway's subscribers missed messages in a cut, and stayed open

Bug: gate2-cut-off-gateway-leaves-subscribers-open. A model tester found it.

**How it showed.** A gateway lost its network for 20 s while every node went on. Its subscribers missed 101 of 135 messages, and later ones came on the same connections.

**Cause.** A subscriber was closed only if the very next dial reached the node of its broken link. Any failed dial passed for the node's death. It also forgot that node when the subscription moved elsewhere.

**Fix.** A link asks its node for a number that changes with each restart. After a break that no other link covers, the subscriber dials that node until it answers or is failed, and is closed if the number is the same.
Links that are given up in a move without having answered since the new one began count as broken.

**Still open.** If the node also fails or restarts during the cut, the gateway cannot tell how long it went on, and the subscriber stays open.

**Tests.** `test_a_subscriber_is_closed_although_its_gateways_next_dials_fail`. The simulator used to excuse a closed subscriber after any broken link or crash in the whole run.
Now only a subscriber's link that broke while its node went on, or stalled for a second, excuses it, and only once.
