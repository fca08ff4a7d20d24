# A migration deleted the only copy when its source restarted empty

**How it showed.** A model tester killed a Valkey source that had no files, and started it again. The migration deleted all 1,000 keys at the target, and said that it was ready. A restart from an old snapshot did the like, and so did `quorate recover` at a Quorate source.

**Cause.** Any feed that could not resume led to a sweep.

**Fix.** Rule M3. `SourceHistory` checks each new connection to the source before anything is read from it, also without `--follow`.

**Cost.** A restart from an append-only file also stops the migration, since the server then has a new replication id and cannot show that it lost nothing.

**Tests.** The first three of `test_sound_source.py`. `test_a_source_does_not_wait_for_the_migration_when_it_shuts_down` expected the deletion, so its source now saves as it stops.
