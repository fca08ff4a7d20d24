# A dead shard of the source held up the copy of other slots

**Found by** a model, by reading.

**How it showed.** A former source that was being turned round copied nothing, and `WAITSTANDBY` gave 0 for healthy shards.

**Cause.** One copy is staged at a time, and it was always of the lowest slots.

**Fix.** A copy that no node begins in six tries is put off, and the next starts at later slots.

**Test.** `test_a_dead_shard_of_the_source_holds_up_the_copy_of_no_other`.
