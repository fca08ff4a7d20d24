# `restore --match` reported success across a recovery

**How it showed.** A model tester recovered a shard from an old replica during the restore. It exited with 0, with 456 of 1,000 keys not put back.

**Cause.** Only `LOAD` and `END` looked for a recovery.

**Fix.** The check of a claim does, so every step does. The tool also repeats its claims at its end, for a shard that was done early. The first try looked only at the shard's latest recovery, and the tester's case still showed. A recovery of the roll can lose writes too, and changes only the cluster's id, so a run's number now holds that id.

**Tests.** `test_a_recovery_ends_the_claim_of_a_restore_of_some_keys`.
