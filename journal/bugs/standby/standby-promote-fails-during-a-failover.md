# A promotion failed at once during a failover

The drill `region-faults` found it, with the seed 1, when a model added it to the tests. `quorate promote` said that the node knew of no primary.

## Cause

A map leaves out a shard that is failing over, and the tool gave up on a map with no shard.

## Fix

The tool asks the same node again, with its usual patience.

## Tests

See `test_a_promotion_waits_for_a_primary`.
