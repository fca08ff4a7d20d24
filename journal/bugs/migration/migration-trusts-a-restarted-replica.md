# A migration deleted the only copy when a restarted replica took over

**Found by** a model tester.

**How it showed.** A Valkey replica restarted from an old snapshot, and took over during its full copy. The migration deleted 900 of 1,000 keys and said that it was ready.

**Cause.** One byte of an unfinished copy made a server count as a replica that had failed over, which may lack the last writes.

**Fix.** Only a server whose backlog holds some of its parent's stream, and whose process is older than the migration's last connection to that parent, may lack writes that were read.

**Cost.** A failover to a replica that restarted during the migration stops the migration if it loses even one write that was read. A replica that never restarted is still followed, however far it lagged.

**Test.** `test_a_restarted_replica_with_an_unfinished_copy_is_no_failover`.
