# One shard that could not write stopped all the others

A model tester found it twice. A planned promotion stopped a source's healthy shards, failed at one that had too few copies, and could not be undone. A forced promotion took no shard if one of the standby's had too few.

## Cause

Both needed a write at every shard, and met the refusal halfway.

## Fix

A planned promotion first sends the source a step that changes nothing, but needs every shard to take writes. A forced one takes the shards that have promised, which `models/standby.pml` now allows, and fails for the rest. A shard that falls short between that check and the stop still leaves the others stopped, until one side is forced. A shard with no primary still blocks both kinds, since its generation is unknown.

## Tests

See `test_a_shard_that_cannot_write_leaves_the_others_a_source`.
