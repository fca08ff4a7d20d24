# After a restart of the cluster, a gateway gave up on a shard that had almost loaded

A model tester found it.

**How it showed.** Every node was killed and restarted 2 s later. A client had pipelined writes to two shards. The first got `TRYAGAIN` 0.3 s before its shard served.

**Cause.** A request waits only 2 s for a shard that is down if other shards' replies wait behind it. Those 2 s had passed while no shard served, and so nothing was held up.

**Fix.** For a shard that is loading, they count from when it first keeps back another's reply. That time is noted for the shard and not for each request, or every pipeline would wait anew during a long load.

**Cost.** Other shards' replies on that connection wait up to 2 s longer, once for each load.

**Test.** `test_the_wait_for_a_loading_shard_counts_from_when_others_wait_behind_it` in `tests/cluster/test_gateway_bystanders.py`.
