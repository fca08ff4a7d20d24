# A restart of a Valkey target hid stray writes

**How it showed.** A model tester who attacked the audit wrote 501 keys at the target, and restarted it with its data. The migration undid them all.

**Cause.** The audit counted a restarted server from zero, and so knew nothing of the writes that it had loaded.

**Fix.** A primary that has restarted with keys fails the audit. An empty one has nothing to lose, and is copied again.

**Cost.** Such a restart now ends the migration, even if nobody else wrote.

**Tests.** `test_a_target_that_restarts_with_its_keys_is_left_alone`.
