# A recovered standby followed slots whose keys it lacked

A model tester found it. A standby's shard gave slots away, a replica died, and the slots moved back. The shard was then recovered from that replica. A planned promotion kept only 499 of 1,000 confirmed keys.

## Cause

The replica had deleted the slots' keys, but kept their cursors, so the shard followed on with no copy. Where the cursors were gone, the shard halted and blamed a recovery of the source, since it had keys in other slots.

## Fix

Every recovered slot of a standby is copied again, and keeps its old state meanwhile. Deleting cursors together with their keys would be cheaper, but would not mend folders that 0.3.0 wrote. The cost is a full copy after any recovery of a standby, also one of its voters alone.

The first attempt passed its story, but not the tester's script. A lone copy began to follow before it could store the mark.

## Tests

See `test_a_recovered_standby_copies_the_slots_that_its_copy_had_given_away` and the story `B12_behind`.
