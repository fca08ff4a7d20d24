# A standby's resharding mislaid a restore's hold

A model tester found it. A restore began at a source while its standby was resharded. Slots that moved arrived with no hold, and gave nil for half-restored keys. The shard that they left kept the hold for good, and refused `KEYS` after a promotion.

## Cause

A restore's slots were assumed never to move, but a standby's slots can get a hold from the feed during their move.

## Fix

Every hold now moves with its slots, and counts only for slots that the shard owns. Deleting the stale hold by a write was rejected, since a feed could then lift it from slots that still need it.

## Tests

See `Holds.ARestoresHoldMovesWithAStandbysSlots`.
