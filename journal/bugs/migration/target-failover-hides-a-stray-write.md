# A failover of a Valkey target hid a stray write

**How it showed.** A model tester wrote two keys at the target, which then failed over. The migration undid both, and exited with 0.

**Cause.** It kept one total for each primary, and dropped that total at a failover. The sweep then erased the evidence.

**Fix.** `WriteAudit` keeps each server's count of each command, replicas too, since a replica counts what its primary sends it.

| Option | Verdict |
| --- | --- |
| Stop at every failover of the target | Sound, but migrations are tested to outlast one |
| Read the old primary's last count | It may be dead |
| Compare before the sweep | A difference may be a write that the failover lost |

Counts cannot close two cases, each between the last audit and the failover. A replica counts an expiry as a deletion, so a stray deletion is excused while keys expire. And each own write that the break lost excuses one stray of the same command.

**Cost.** Each inspection also reads the target's replicas.

**Tests.** `test_a_failover_of_the_target_hides_no_stray_write`.
