# A flush, a count or a load of functions by an old map left a shard out

Bugs: flush-by-an-older-map-leaves-keys and functions-load-by-an-older-map-leaves-old-code. A model tester found them.

**How they showed.** Clients were idle through a resharding from one shard to two. The second `FLUSHALL` of ioredis and node-redis gave OK and left 502 of 1,000 keys. `DBSIZE` gave 498. redis-py's `FUNCTION LOAD REPLACE` succeeded, and 502 keys still got the old code.

**Cause.** A node refused a flush once and then took the map for fetched, though those two libraries fetch none. It never refused the other commands, nor a flush in `MULTI` or a script.

**The rule.** A command for every shard runs only on a connection that was opened, or has fetched the map, since the latest shard got its first slot and since the node last led another shard.
The flag `kForEveryShard` marks those commands. `Checks::check_coverage` refuses them, so that no pipeline overtakes. `require_own_shard` catches a script's flush and a transaction that was open meanwhile.

| Choice | Verdict |
| --- | --- |
| Repeat `CLUSTERDOWN` | Glide [hung on that](scans-by-an-old-map.md). So the later refusals are `ERR`, and name the way out |
| Close the connection | A client that reconnects by its old map would be trusted. It was not tried |
| Refuse wherever slots have ever left | No direct client could flush or load functions after a resharding |
| Pass the command on | A flush of one shard would destroy another's keys, and a second `FUNCTION LOAD` would fail |
| Treat redis-py like the rest | It fetches the map after `CLUSTERDOWN`, but at one node, so the others would refuse a right client for good. It is known by its `lib-name`, and is refused once |

**Cost.** After a shard is added, any other client must reconnect before it sends these commands, even if it has fetched the map on another connection. That includes redis-py 4.3.4, which sends no `lib-name`, and a monitor that polls `DBSIZE`.
redis-py uses one retry for each old primary, so with many shards its first calls can fail. No format or protocol changed.

**What remains.** A client that keeps an old map and opens a new connection sends the same bytes as one with a new map, and is trusted. So is a program that takes redis-py's connections to single nodes, and repeats the command by its own old list.

**The lead about a low `DBSIZE` by a fresh map.** This is from reading. A client asks the primaries at different moments, so a range that moves in between is counted twice or not at all, and no node can see that. A gateway's count is whole. Nothing was changed.

**Tests.** `test_a_command_for_every_shard_is_refused_until_the_connection_has_seen_the_new_shard` in `tests/cluster/test_all_keys.py`, and `test_redis_py_7_reaches_a_shard_that_was_added_while_it_was_idle` in `tests/clients/test_scanning.py`.

## Why no fix is possible for a new connection

Shard A has given half of its slots to B. Three programs connect to A and send `FLUSHALL`. The first has the old map, and means all keys. The second has the new map, and will ask B once A has answered. The third means only A's keys, as Redis Cluster defines the command.
Until A answers, all nodes have seen the same bytes from each, so A must treat them alike.

| A's choice | Who is wronged |
| --- | --- |
| Flush A | The first keeps B's keys |
| Flush both | The third loses acknowledged writes, and so does the second if one falls between B's two flushes |
| Refuse, or wait for B's flush | The second and third can never flush again |

The same holds for a change of functions, and for `DBSIZE`, where the sum would count B twice. Only the address that is dialled could carry a map's age, which would take a new client port on every node for every growth. Programs that were given a node's port would then be refused for good.
