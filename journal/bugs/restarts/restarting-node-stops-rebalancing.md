# One node that kept restarting stopped all rebalancing

**Found by** a model tester. A spare restarted every 6 s, and `primary-zone` moved no primary.

**Cause.** The rebalancer waits for 10 s in which no node fails or returns.

**Fix.** One node's run of troubles counts only for its first 10 s, and that node is given no primary or copy meanwhile. A cap on the whole wait was not used, since it would rebalance in the middle of a rolling update.

**Test.** `Zones.PrimariesGatherThoughOneNodeKeepsRestarting`, with a spare and with a replica.
