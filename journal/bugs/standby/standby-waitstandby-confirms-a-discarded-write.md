# WAITSTANDBY confirmed a write that was set aside

A model tester found it. A client wrote while the standby was down, and kept its connection through a forced promotion, a turning round and a planned promotion back. `WAITSTANDBY` then gave 1 at a node and at a gateway, though neither cluster had the write.

## Cause

A receipt names a place in a shard's stream, and the stream goes on when the data is replaced. So a later receipt passed the place of the discarded write.

## Fix

Rule B13. The pairing records each replacement of the data. A node gives `INDOUBT` for writes from before it, and then 0 until the next write. A gateway learns the number from the map, notes it with each send, and names the oldest in its request, so the node decides there too. That needs protocol level 4, and a gateway of 0.3.0 keeps the bug.

A plain 0 was rejected. A client cannot tell it from a timeout, and would take the 1 of its next write to cover the lost one. Voiding writes at every new generation was rejected too, since a planned swap and its return lose nothing.

Reading showed a second case. A gateway forgot about recoveries once `WAITAOF` had confirmed a write, so a shard that was recovered empty could still give 1. It now keeps a separate epoch for the standby.

One lead was wrong. A receipt does not count a write that one copy alone has, since `ShardCopy::committed` leaves lone writes out.

## Tests

See `test_waitstandby_confirms_no_write_that_was_set_aside`, the story `B13_replaced`, and `BREAK_B13_REPLACED` in `models/roles.pml`.
