# Snapshots outvoted an intact copy that had joined after them

A model tester found it. A spare replaced a replica, the power failed, and the shard's first three disks were put back. The former spare was slow to boot, and the shard served an old value.

**Cause.** A shard awaited only the nodes that its record and map knew as its own. `models/sealed.pml` had always awaited every node.

**Fix.** Rule F5: after a cold renewal, every silent node is awaited by some shard. `BREAK_F5_SPARES` in the model and the switch `F5_spares` in the simulator lose a write. `test_older_folders_wait_for_a_spare_that_may_have_joined` runs real nodes.

**Cost.** After a power cut or a stop, one silent spare keeps all shards down until it starts or is forgotten. So does a dead node that was replaced and never forgotten. `restart-without-silent yes` does without that wait.

**What no rule can close.** Take two histories. In one, the power fails and a replica of shard 1 stays dead. In the other, that replica is later lent to shard 0, and all other disks are put back. The nodes that answer have the same bytes in both.
Promise 4 needs shard 0 to serve in the first, and promise 1 needs it to wait in the second. The same holds for a node that joined the cluster after the snapshots. [The shard stops](../replication/exposed-shard-goes-on-serving.md) once such a node returns.
