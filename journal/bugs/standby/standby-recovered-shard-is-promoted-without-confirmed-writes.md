# A forced promotion hid the loss of confirmed writes

A model tester found it. The source died, and the standby was recovered from a replica that lacked a confirmed write. The promotion's question spoke only of unconfirmed writes.

## Cause

Only slots that a recovery had emptied were marked.

## Fix

Every recovered slot of a standby is marked as behind until it has been copied again. A planned promotion waits for that. A forced one names the slots, and asks about confirmed writes. No copy has the write, so nothing can bring it back.

## Tests

See `test_a_forced_promotion_names_a_recovery_that_may_have_taken_confirmed_writes` and the story `B12_behind`.
