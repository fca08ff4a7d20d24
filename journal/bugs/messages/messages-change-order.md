# Messages from two nodes changed order, or were missed in silence

Bugs: hub-crash-reorders-messages, the rest of 14, and J28. Model testers found them, some by reading.

| How it showed | Cause | Rule now |
| --- | --- | --- |
| One client published from transactions on two shards while the hub failed, and a subscriber heard `4 6 8 5 7 9`. A slow path could do the same | A reply does not show that its message has arrived, and each node sends on its own | Before a client publishes at another shard, the gateway asks the earlier one to answer once its messages are confirmed. The node says whether a script has published, so other scripts do not wait |
| A paused or cut-off primary's message came after its heir's | It had already left the process, and lay in a socket | A message names its primary's epoch. A node drops one from a primary that has been replaced after a failure, if the channel has had a newer one since, and closes its subscribers |
| A node that was cut off heard late of a new hub, and its subscribers missed messages and stayed open | Only a pause of the process, or a redial of the same hub, closed them | A hub knows which slots' channels it has served, and tells a node that resumes its interest too late. This replaces the greeting that named the hub's run |
| `PUBLISH` through a gateway gave 0 for a message that was delivered | It counted one node | Nodes tell the hub how many subscribers they have. The gateway asks it beside each `PUBLISH` |

Holding a reply until its message had arrived would have stalled every client of a shared link. Numbering each publisher's messages keeps the order only by dropping them.
Dropping every message of a failed primary would lose one that is merely slow, in any quick failover.

A model tester then found that the wait for a hub that stays silent, as when the voters have no majority, made every such transaction on healthy shards take 5 s.
It now ends once the lane's oldest message has waited for a second. Those messages are not sent again, and their subscribers are closed if a hub returns within 5 s.
Messages that already lie in the socket of a hub which stalls for longer than that second, and is not replaced, can still change order.

The question first waited on a private link, and took 10 s when blocked clients held them all. It is now repeated on the shared link.

A message too large to be kept passed for one that had arrived. A lane now remembers the last such message. One that other clients' later messages push out can still be overtaken.

**Cost.** A client that publishes from scripts or transactions on several shards pays a round trip to the hub for each change of shard. While the hub fails over, it waits for that too.
A `PUBLISH` through a gateway is two requests, and its reply waits up to 0.3 s for a silent hub. It then counts only one node, as it does while the hub's shard is not serving. Subscribers at replicas are not counted.

**Tests.** `tests/cluster/test_message_order.py`.
