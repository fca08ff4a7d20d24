# A failover of a migration's target hid a stray deletion

**Found by** a model tester.

**How it showed.** A key was due to expire at a Valkey target. A client deleted another key there, and the primary died. The migration put that key back, and did not fail.

**Cause.** A replica counts expiries as deletions, so the audit excused every deletion once any key was within a minute of its deadline.

**Fix.** No deletion is excused. A first attempt excused only the command that the server uses for expiries, but that still hid a client's `UNLINK` at Valkey and `DEL` at Redis.

**Cost.** A Redis or Valkey target that fails over while keys are expiring usually fails the migration, which must then start again. The source is unharmed.

**Test.** The `expiring` cases of `test_a_failover_of_the_target_hides_no_stray_write`.

**Still open.** A write of the migration's own that is lost with the primary still counts as made, so it hides one stray write of the same command (`migrate_own_lost_write_hides_a_stray_one`). Counts cannot tell which writes reached the replica. No fix was tried, since leaving such writes uncounted would fail any failover under load.
