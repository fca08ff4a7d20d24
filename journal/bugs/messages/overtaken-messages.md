# A timer decided a publisher's order, and dropped other clients' messages

Model testers found these, the first two by reading. The last two were regressions of [the wait for delivery](messages-change-order.md).

| How it showed | Cause |
| --- | --- |
| A client published from two shards while the hub stalled for over a second, and a subscriber heard the later message first | The wait gave up on a message that already lay in the hub's socket |
| The same, behind 8 MiB of other clients' messages | A message that was pushed out of its lane passed for one that had arrived |
| A hub's failover took 1.5 s, and a direct publisher's kept messages were dropped | To give up meant to drop all of the lane's messages, since the node did not know whose they were |
| A transaction at a healthy shard waited 10 s | The question about the earlier shard's messages had a client's patience, because the order rested on it |

**Fix.** The order no longer rests on the wait. Each message of a gateway's client names that client and its turn, which is its request's place among that client's. A node or gateway that gets a message after one of a later turn on the same channel drops it and
closes that channel's subscribers. So the wait only spares them that, drops nothing, and ends after a second, or at once if the earlier shard refuses the dial. The gateway checks too, since it merges two nodes' streams.

A turn for each change of node, or of epoch, was not enough. The simulator showed a node that restarted and led again, whose old run's message came last.

**Cost.** Each `PUBLISH` through a gateway carries an expectation, and each message 16 more bytes. A node keeps up to 3 MB of turns.

**Not a bug.** A reader thought that `FCALL_RO` could publish twice when a link breaks. A read-only script cannot publish at all.

**Tests.** In `tests/cluster/test_message_order.py`: `test_a_stalled_hub_changes_no_publishers_order`, `test_one_publishers_wait_for_a_hub_drops_no_message_of_another` and `test_a_publisher_does_not_wait_long_for_a_shard_that_it_has_left`.
The gateway's simulator now checks each client's order.
