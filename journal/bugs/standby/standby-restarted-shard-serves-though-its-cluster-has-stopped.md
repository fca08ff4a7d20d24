# A restarted shard served though its cluster had stopped

A model tester found it. A shard restarted while the regions were cut apart, and took writes after 20 s, though its cluster's other shards had heard of the promotion.

## Cause

Only a recovered shard read the role that the cluster shares.

## Fix

Every shard that awaits an answer now makes the promise of its stopped neighbours.

## Tests

See the story `B11_siblings`.
