# WAITSTANDBY gave 0 for good after a resharding

A model tester found it. Clients wrote at a node, the cluster grew, and it later got its first standby. Those connections never got 1.

## Cause

The node awaited receipts for the slots that had left, but the standby had copied them from their new owner.

## Fix

The node reads the standby's cursors for those slots. It counts them once the cursor is at their present owner, is later than their departure, and has been seen to rise. The time alone would trust the owner's clock. A node also gave 0 for good after 64 departures with no receipt, and now merges the oldest.

## Tests

See `test_waitstandby_confirms_writes_whose_slots_left_before_the_standby_came` and `StandbyReceipts`.
