# redis-py's change of functions stopped half way after a growth

**Found by** a model tester. It came with [the refusal of old connections](../clients/changes-by-an-old-map.md), and was in no release.

**How it showed.** After a growth from three shards to four, `function_load()` got "Library already exists", and two shards had the library.

**Cause.** Each old connection gets one `CLUSTERDOWN`, and redis-py then begins again with the first primary. That one had the library by then. `FUNCTION DELETE` and `RESTORE` had the same fault.

**Fix.** A node that has seen a shard added lets redis-py repeat the latest change of functions for 30 s, if the shard is already as that change would leave it. The node remembers the change, since a pool may bring the repeat on another connection.

| Other choice | Verdict |
| --- | --- |
| Refuse at one shard only | The client's connection to that shard may be new while its map is old, which would give a false OK |
| Always accept a load of the same code | Redis refuses it, and clusters that never grew have no need of it |

**Test.** `test_redis_py_7_changes_functions_at_every_shard_though_it_starts_over` in `tests/clients/test_scanning.py`.

**Cost.** A deliberate repeat by redis-py succeeds in that time too. With more old primaries than retries, a call still ends in `ClusterDownError` and must be repeated, since no node can see that the client has fetched the map at another.

**New connections by an old map** were weighed again, by reading only. A node could refuse a flush until the newer shards have had theirs, but clients ask the primaries in turn and stop at an error, so a right client could never flush.
To know clients by their address fails behind a proxy, and for two programs on one machine. `SCAN` at an emptied node could be mended if the cluster recorded the slots that each address has led. That needs a new record, and was not built.
