# A migration's lost write hides a stray one

**Found by** a model. [A lock on the target](../../decisions/lock-on-a-redis-target.md) has since fixed the rest.

**How it showed.** A client set a key at a Valkey target, whose failover lost a `SET` of the migration. The counts agreed, and the migration undid the client's write.

**Cause.** The audit allows a server as many calls of a command as the migration has sent, and cannot know which of those arrived.

**Fix.** The migration no longer sends `SET`, so a client's is always seen. It still sends `RESTORE`, `UNLINK`, and the source's own commands for keys of over 16 KiB. These ways to close the rest were weighed, and not built:

| Option | Verdict |
| --- | --- |
| Allow only the writes that are known to have arrived | Some are in flight at nearly every failover under load, and migrations promise to outlast those |
| Pair each write with a marker | In a cluster, only a write that changes a key reaches the replicas, so markers would leave keys of their own |
| Read the new primary's backlog | It is exact, but the default backlog holds only milliseconds of a copy |

**Test.** `test_a_copy_that_a_failover_lost_excuses_no_stray_write`. The expected failure `migrate_own_lost_write_hides_a_stray_one` shows the rest with `UNLINK`.

**Cost.** Short strings are copied by `RESTORE`, which is slower.
