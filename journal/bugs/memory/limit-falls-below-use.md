# A limit fell below what was in use

A model tester filled a shard to 86% with `maxmemory auto`, and started another node on its machine, as the alert advises. Writes then got `OOM`. So they did after `quorate set ... maxmemory 24`, typed with no unit.

**Cause.** Neither looked at the node's data.

**Fix.** A node keeps the limit that it had with fewer neighbours until its data fills 80% of the new one at most, and status warns meanwhile. After a restart or a full copy it does not know that limit.
It takes the lowest one that its data does not pass by over 5%, from those for each number of neighbours. An unlanded draft passed the limit on through the cluster's map, which is more exact, and needs the agent to save it.
`quorate set` asks every node first, and needs `--force` to go below a use.

**Cost.** Until the shard is split, the machine's limits add up to more than half of its memory. A full shard that one large write took over 5% past its limit gets the next higher one at a failover.

**Tests.** `tests/cluster/test_memory_limits.py`.
