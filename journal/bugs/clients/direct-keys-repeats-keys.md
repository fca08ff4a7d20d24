# A direct KEYS listed keys twice

**How it showed.** After a resharding from one shard to two, stock clients with a current map got about 1,500 names for 1,000 keys.

**Cause.** A node also listed the slots that had left it, so that a client with an old map would miss no key. `SCAN` may repeat keys, but `KEYS` may not, and a node cannot see the age of a client's map.

**Fix.** A node refuses a `KEYS` whose pattern reaches a slot that has left it, or a slot of another shard that was led from its address. The error names `SCAN` and the gateway. The code that joined several shards' keys is gone.

The second condition covers a case that the first misses. A shard is merged into another, and its primary later becomes a replica of that other shard. An old map then names two copies of one shard.

**Cost.** The refusal lasts for as long as the node keeps its address, since no map can be known to be gone.

**Tests.** `tests/cluster/test_moved_scans.py` now demands that no two nodes list one key. It failed on 0.3.1.
