# A failover took up to 14 s when the replicas' zones were cut apart

**Found by** a model tester. Two zones lost their link, both still reached the third, and a primary in the third crashed.

**Cause.** The heir waited 3 s for the other replica, and gave way to it. The rebalancer then counted the first heir as the shard's joiner, and tried no spare until that node said that it had stalled.

**Fix.** While a shard refuses writes, a former primary that gave way for lack of answers counts as stalled at once. On 18 real nodes the outage fell from 9.4 s to 3.1 s. Larger clusters were not tried.

**Cost.** A spare or a lent replica may begin a full copy that proves needless.

**Test.** `Zones.AShardFailsOverThoughItsReplicasZonesAreCutApart`, which took 6.6 to 8.7 s before.
