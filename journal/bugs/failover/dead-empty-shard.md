# A dead shard that held nothing stopped a resharding

**Found by** a model tester (`votes-move-dead-new-shard`). A new shard died during its first copy, and the resharding waited for a person beside two spares.

**Cause.** Only a shard's own primary takes a finished move out of its record, and a record with a move counted as one with data. The same held for a shard that died after its last drop.

**Fix.** `holds_nothing` also looks at the other shard's record. Such a shard is formed again on any node. It costs nothing.

**Tests.** `Moves.ANewShardThatDiesDuringItsFirstCopyIsFormedAgain` and `Moves.AShardThatDiesAfterItsLastDropStillRetires`.
