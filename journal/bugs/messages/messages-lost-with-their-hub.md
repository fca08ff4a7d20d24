# Messages were lost with their hub

Bugs: J16, history-reshard-drops-messages, 14 (across a pause), and the node's half of history-message-follows-failed-write. Model testers found them.

**How it showed.** All of a channel's messages were lost while its hub failed over, a few in a resharding with no fault, and some in a burst. Subscribers stayed open. A `PUBLISH` was delivered although the `SET` before it had got `MOVED`.

**Cause.** A node forgot a message once it had sent it, and closed its link to a hub as soon as the map named another. A gateway kept listening at a node that had failed. A refusal spread only to requests with a slot.

**Fix.** The broadcaster is that of [the draft of 0.3.0](../../prototypes/draft-0.3.0.patch). A node keeps each message until the hub confirms it, and sends it again through the next hub; receivers drop what they have had. It listens at
a former hub for 3 s more. Subscribers who may have missed a message are closed. The draft also numbered each publisher's turns. In place of that, a node that stops being a primary sends nothing again, and
a gateway leaves a failed node at once. That left the message which a paused primary still held with its reply. So one that was held for over 100 ms now waits 200 ms more for news of a new primary, and is dropped if that comes.
A gateway also keeps publishing through the same shard during its election, since two nodes that both wait for a new hub send in any order. A node refuses a `PUBLISH` that was pipelined behind a refused write.

A model tester found that this wait also followed a slow script. Replies overtook all of the node's messages, and a planned hand-over dropped them. Now it follows only a stuck data thread, or a
pause of the bus thread for half of `node-timeout`. After such a pause that replaced nobody, a publisher's messages through two nodes can still change order for 200 ms. A primary that was cut off but kept running drops a held message only if it has already heard of its successor.
A write that gets `OOM` now stops the `PUBLISH` behind it too.

A subscriber at a hub that was paused and replaced missed messages and stayed open. A node that hears of a new hub within a second of such a pause now closes that lane's subscribers.
Still open: when a hub fails, each node sends its kept messages on its own, so those that one client published from transactions or scripts on different shards can change order.
Holding the replies would stall a gateway's shared links for the whole failover, and not keeping the messages would lose them again.

**Cost.** It needs protocol level 2. Each lane keeps up to 8 MB of unconfirmed messages. A pipeline that meets a redirect must send its `PUBLISH` again too.

**Tests.** `tests/cluster/test_hubs.py`.
