# Messages through a gateway overtook writes, or vanished

Bugs: 13, 14 (scripts on several shards), 15, and the gateway's half of history-message-follows-failed-write. Model testers found them.

**How it showed.** A subscriber read the old value after a message about the new one, or heard of a write that had got `INDOUBT`. Pipelined scripts' messages changed order. Events were lost as the
cluster grew, and a burst was lost with the subscriber left open.

**Cause.** Only a `PUBLISH` with no hash tag waited for its connection's earlier commands, and it never looked at how they had ended. A subscriber to events listened only at shards that had slots.
A subscriber's link that broke was dialled again in silence.

**Fix.** Whatever publishes waits for the connection's earlier commands, and fails if a write that was sent before it has failed. A script counts if its text or an argument has the word; one whose text
is unknown keeps the order without sharing the failure. A subscriber to events listens at every node. One whose link breaks while its node goes on is closed, unless an older link covered the gap.
When a shard's epoch changes, a blank line finds out the links that a power cut has left dead.

The first version withdrew a key's subscription while its slot had no owner in the map, and lost that key's events in 7 runs of 16.

A model tester then got a message through behind 40 KB of other writes. The failure now covers all input that has reached the machine by the time that its error leaves.

**Cost.** A write and its message take two round trips. Pipelined `FCALL`s for different slots run one after another. A subscriber to one key's events takes a link to every node.

**Tests.** `tests/cluster/test_gateway_messages.py`. The simulator's subscriber now connects again when it is closed, which is a violation unless a link has broken.
