# Clusters on one machine each took half of its memory

**Found by** a model tester. Three clusters with `maxmemory auto` had limits that added up to 150% of the machine, so the kernel would have killed nodes before any refused a write.

**Cause.** A node counted its neighbours in its own cluster's map alone.

**Fix.** A node with `maxmemory auto` also counts the locked rings in its ring folder, and shares among the larger number. This had been [rejected](../../decisions/sharing-a-machine.md) because clusters would lower each other's limits at random.
A limit [no longer falls below its data](../memory/limit-falls-below-use.md), which answers the worst of that. The test harness gives each cluster a ring folder of its own.

**Cost.** A short-lived cluster lowers the automatic limits of its neighbours while it runs. Status does not compare nodes' `maxmemory` where one of them counts strangers, since they notice them at different times.

**What it cannot see.** Nodes of another user, or with another ring folder, such as in another container. Counting other users' files would let anyone lower a node's limit.

**A regression.** A model tester put 300,000 other files in `/dev/shm`, and each count stalled the data thread for 0.4 s. A count now reads 1,000 names a second, so among that many files it takes five minutes to notice a neighbour.

**Tests.** `StoreTest.NodesAreCountedInShortStepsAmongManyOtherFiles` and `test_clusters_on_one_machine_share_its_memory`.
