# Slots went on moving to a shard that had lost a copy

**Found by** a model tester.

**How it showed.** A new shard's only replica died after the first range. The other ranges followed, onto one copy.

**Cause.** [The earlier fix](reshard-grows-onto-a-single-copy.md) held only for a shard with no slots.

**Fix.** Each range waits until its target has as many copies in sync as its source. A retiring source is exempt, or a cluster that had lost a machine could never shrink to regain its copies.

**Cost.** A growth waits for a spare, and status says so. A range that has begun still ends.

**Tests.** `Moves.SlotsStopMovingToAShardThatHasLostACopy` and `Moves.AShardThatLacksACopyGetsOneFromTheShardThatItAbsorbs`.
