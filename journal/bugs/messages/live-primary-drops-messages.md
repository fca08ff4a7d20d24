# A live primary dropped messages in silence

A model tester found these on running clusters.

**How it showed.** Both replicas of a shard paused for a second, or a primary gave way for its slow disk. A gateway confirmed a `PUBLISH`, an `SPUBLISH` or a write with a notification. The message never came, and its subscribers stayed open.

**Cause.** A primary that leaves its held writes in doubt drops their messages, and told nobody. The writes stayed in the log with their stored replies, so the gateway turned the doubt into a success.

**Fix.** The node closes each dropped message's subscribers, and has the hub do so at other nodes. One that was paused and replaced still tells no other node, as for its unconfirmed messages.
A gateway often hears of the new primary first, so the old one answers its last question only when its held messages have left or been dropped.

To keep the messages while the tenure lasts would not have helped the primary that gives way.

**What failed on the way.** Closing the gateway's link was not enough for shard channels and notifications. A slow primary leaves the gateway's map, so the link's end passed for its failure. The node now pushes `lost` first.

The model tester also saw a stopping node take with it the messages that it held for a new hub. A node now waits up to a second for its hubs after it has closed its clients.

**Cost.** Subscribers are also closed when the write turns out not to have run, and runs again. A gateway's `SUNSUBSCRIBE` can wait for a round, and a node's stop for a second.

**Tests.** `tests/cluster/test_dropped_messages.py`. The model tester's two scripts pass.
