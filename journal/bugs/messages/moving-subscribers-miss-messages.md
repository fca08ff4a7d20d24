# A gateway's subscribers missed messages as they moved, and stayed open

Model testers found these, some by reading. The last was a regression of [the old link that drains](cut-off-gateway-leaves-subscribers-open.md).

| How it showed | Cause | Rule now |
| --- | --- | --- |
| A hand-over lost a direct publisher's messages to a channel with a hash tag | It was heard at one node, as if all publishers waited for the move | It is heard at two, like any classic channel |
| The same for a shard channel, or when the gateway was paused, or after a young primary's short cut | A subscriber that came within 5 s counted as in time | The new primary keeps its first messages, and sends them to a subscription that resumes. If it has dropped any, or is not the direct successor, the subscriber is closed |
| Both nodes of a pattern failed while the gateway was away | A failed node's link was forgiven, and the oldest remaining link counted as whole | A subscription with no whole link is closed |
| Notifications were missed at a node that the gateway reached just after its take-over | The same 5 s | The subscriber is closed if that node serves already |
| With the path to a former primary blocked, its links were never freed, and other subscribers got none | Nothing bounded the wait for its answer, or for a link | Either closes the subscriber after 2 s |

To close every subscriber whose channel had had a message at the new primary would have been simpler, but a busy channel would then lose all of its subscribers at each planned hand-over.

**Cost.** A subscriber to a channel with a hash tag takes two links. They are given back when three quarters of the links are in use, so as many subscribers fit as before.
`SUBSCRIBE` waits for the replica too, for 50 ms at most. A subscriber with only one link, as in a shard with no replica, is closed when its node fails. A primary keeps up to 8 MiB of shard messages for 5 s.

**Tests.** `tests/cluster/test_moving_subscribers.py`. Three older tests expected a subscriber to be closed, or to dial first, where it now has its message or is closed at once. They now ask for the message.
The simulator now demands every message that left after the subscription's confirmation. It excuses a closed subscriber after a crash only if no other node had had the subscription as long, or for a second.

A model tester then found three faults of shard channels, each of which has a test there.

| How it showed | Cause | Rule now |
| --- | --- | --- |
| A shard went from A to B and back to A, which had restarted, and B's messages were missed | A's history began with B, which it took for the subscriber's primary | That primary's tenure must have begun by the subscriber's epoch |
| A subscriber was closed when its primary restarted and led again | The history knew primaries, and not tenures | Each tenure is another primary |
| A primary got SIGTERM while the gateway lagged it, and its last messages were missed | Any node that left the map passed for a failed one | If the old link ends early, the new primary says whether that was a hand-over |

Keyspace notifications had the last fault too. Their links have no end of a subscription to wait for, so the gateway asks a former primary one more question.

**Closed for nothing.** The same model tester's rolling restart closed 1,843 of 2,000 subscribers that had missed nothing. They had no spare link, or an unproven one, and their primary left the map and exited before they had moved.
A link at a node that has left the map now stays while no other is whole, and a node that is stopping waits while gateways ask it for that proof. So SIGTERM takes 0.4 s longer at a node that feeds a gateway, and up to 5 s.
The first version of the question about a hand-over also closed shard subscribers in a rolling restart, since their old link was dropped as its node left the map. That link now has a second to answer.
A subscriber to notifications that has no spare links is still closed at each change of primary, whether or not it has missed one.

Another model tester then cut such a node off from the cluster. By its old map it was still a hub, so it caught up with itself and vouched for a gap. And a subscriber that found no free link stayed with it, deaf, for good.
`GATEWAY HEARD` now demands a map as recent as the gateway's, and a node outside the map counts for 5 s at most. With every link in use, no subscriber can move, so all are closed then.
