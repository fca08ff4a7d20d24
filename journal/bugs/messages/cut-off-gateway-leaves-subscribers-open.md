# A gateway's subscribers missed messages, and stayed open

Bugs: cut-off-gateway-leaves-subscribers-open and burst-leaves-gaps-in-open-subscribers. A model tester found them.

**How it showed.** A gateway lost its network for 20 s while every node went on. Its subscribers missed 101 of 135 messages, and later ones came on the same connections. A burst that the gateway could not keep up with left gaps of hundreds.

**Cause.** A subscriber was closed only if the very next dial reached the node of its broken link. Any failed dial passed for the node's death. It also forgot that node when the subscription moved elsewhere.
In the burst, a link that was dialled again passed as cover for the other, although it had joined after that one's backlog.

**Fix.** A link asks its node for a number that changes with each restart. After a break that no other link covers, the subscriber dials that node until it answers or is failed, and is closed if the number is the same.
A link that joins covers for the others only once an older one has answered a later question, behind its backlog. If it leads before that, or outlasts them, they count as broken.
That still left one subscriber of forty with a gap, because the older link's node was itself far behind its hub. So for each origin, the gateway also notes the first message of a new link.
The older links stay until they have got that far. The subscriber is closed if one breaks before, or brings a message that the client has already been taken past.

If the node failed during the cut, or only the gateway was paused, the subscriber came to the new primary long after its messages had begun. That node now says whether it has served the slot for 5 s, and the subscriber is then closed.

A model tester found two more ways for a channel that one primary serves. A hand-over during a short cut dropped the old link with its backlog.
That link now stays until its node has confirmed the end of the subscription. Its last messages are delivered, or close the subscriber if the new primary's have come first.
And after a cut, publishers resumed before a subscriber's dial was answered. They now wait for such a link, for up to 5 s.
`tests/cluster/test_message_order.py` has both. The second test failed once in twenty runs at first. By reading, a message that came in the same turn as the new map did not wait at all, and now it does.

The same model tester found the other half of each: the old link's backlog from another node, and a new link that was open already. Both rules now cover those.

[A later fix](moving-subscribers-miss-messages.md) replaced the rule of 5 s, and covers the failure of both nodes.

**Tests.** `test_a_subscriber_is_closed_although_its_gateways_next_dials_fail` and `test_a_link_that_joined_after_a_gap_does_not_cover_it`. The simulator used to excuse a closed subscriber after any broken link or crash in the whole run.
Now only a subscriber's link that broke while its node went on, or stalled for a second, excuses it, and only once, as does a message that it has really skipped.
The simulator's nodes now get each other's messages in order, as real ones do, with the same delays. `test_a_new_link_does_not_pass_an_older_one_whose_node_lags` checks the rule for a node that lags, and `test_a_subscriber_is_closed_if_its_gateway_hears_late_of_a_failover` the last one.
